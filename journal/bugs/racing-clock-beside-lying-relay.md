# racing-clock-beside-lying-relay: a gateway accepts a proof that a racing clock and a late poll have made

**Status:** open.

**Found by** the model that fixed [the same fault for frontends](racing-clock-beside-late-messages.md). It was shown only in the simulator, with the gateway's comparison of clocks in place of a whole proof.

**How it showed.** A deposed leader that still has its lease grants a batch. Within 0.4 s, a voter that helped to depose it is put back by just over 2 s with its memory, and its clock races through 0.25 s. Then it answers the poll.
An honest relay refuses that reply. A relay that lies can pass it on, and the gateway accepts the proof.

**Cause.** A gateway lets the two clocks be 1.5 s apart for the first 0.4 s of a check, where a frontend takes the whole age off. With the 0.5 s for which support can outlast a snapshot, that comes to 2.4 s.
So snapshots older than that are safe, by arithmetic. Without late messages between members, it is 2.2 s, and the poll must be over 0.2 s late.

**Tries.** The frontends' tolerance mends the scene. But a gateway that has it refuses the proof of an honest relay from a voter that lags by 1.4 s, which `client/lateproof_test.go` demands that it accept.
Relays of 0.2.0-dev make such proofs. Dropping them without blame was not tried.

**Cost.** Timestamps can go back if all three faults meet. No hypervisor was tried, so it is not known whether one lets a clock catch up so fast.

**Test.** `TestARacingClockHidesNoRollbackBesideALyingRelay` in `groupsim` is marked as expected to fail. `TestARacingClockHidesNoRollbackIfNothingIsLate` is its control.
