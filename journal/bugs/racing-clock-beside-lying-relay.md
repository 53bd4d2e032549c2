# racing-clock-beside-lying-relay: a gateway accepted a proof that a racing clock and a late poll had made

**Status:** fixed. The fix is in the client, so each gateway must be upgraded.

**Found by** the model that fixed [the same fault for frontends](racing-clock-beside-late-messages.md). It was shown only in the simulator, with the gateway's comparison of clocks in place of a whole proof.

**How it showed.** A deposed leader that still has its lease grants a batch. Within 0.4 s, a voter that helped to depose it is put back by just over 2 s with its memory, and its clock races through 0.25 s. Then it answers the poll.
An honest relay refuses that reply. A relay that lies can pass it on, and the gateway accepts the proof.

**Cause.** A gateway let the two clocks be 1.5 s apart for the first 0.4 s of a check, where a frontend takes the whole age off. With the 0.5 s for which support can outlast a snapshot, that comes to 2.4 s.
So snapshots older than that are safe, by arithmetic. Without late messages between members, it is 2.2 s, and the poll must be over 0.2 s late.

**Fix.** Gateways take the whole age off too, so there is one tolerance, and `timestamp.PromptAge` is gone. `proof.Verify` counts the supporters twice. If they are too few at an age of zero, no honest relay
would have sent the proof, and the relay is banned. If they are too few only at the proof's real age, it returns `ErrLate`. The answer is then dropped without blame, and the batch is asked for again.

**A wrong guess.** The fix was first put off because a gateway with the frontends' tolerance would blame an honest relay for a voter that lags by 1.4 s. But the client already dropped late proofs without blame, and only the line between the two had to move.

**Cost.** A proof is dropped once it is 1.5 s old, where that was 1.9 s. While a voter's clock lags, the limit is lower by that lag. Each supporter's clock is compared twice, which is a subtraction.

**Test.** `TestARacingClockHidesNoRollbackBesideALyingRelay` in `groupsim` shows the scene, and `TestALateProofIsDroppedWithoutBlamingTheRelay` in `client` the whole proof. The mutant "a prompt proof has slack" puts the bug back.
