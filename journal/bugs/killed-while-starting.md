# killed-while-starting: a node that was killed as it started then waited for a dead peer

**Status:** fixed.

**How it showed.** One node of a range was dead. Another was killed while it started, and was started
again, with no reboot. It then waited for the dead node to verify its disk, so the range served nothing
with two of three nodes up. The simulator's strained runs met it in one seed of 2,200.

**Found by** the storage simulator.

**Cause.** A start needs no verification if the coordinator's previous grant went to the run that the
rollback marker or a clean shutdown vouches for. A process that died between its grant and its first marker
broke that chain, though it had promised nothing. Its grant had also consumed the record of a clean shutdown.

**Fix.** Before it asks for a grant, a process leaves a start marker in the machine's memory, and it blanks
that before it uses the grant (`store/startmarker.go`). A successor that finds one which is final and not
blank knows that this run died unused. It asks for that run's grant again, which the coordinator repeats,
and so learns whether that start continued the one before. The marker carries the verdict on, so any number
of starts may be cut short in a row. A node's very first start is not covered, nor is a request that the
coordinator grants only after the successor has looked. The next start is then unverified, which is safe.

**What failed.** Taking over the dead process's run was rejected. Two copies of one machine could then share
an incarnation, and neither could be fenced. The simulator was at first kept from killing a node that starts,
which hid the bug. That is undone.

**Second reader.** Old disks, clones, restores and a rollback to 0.1.0 were followed through the code. One
gap was found and closed. A machine that was put back with its memory to the moment of a start passed as
verified, even though that run had gone on and shut down cleanly. If it did not shut down, only the stamps
expose such a machine, as with a rollback marker. The tests' kill could also lose a race with the grant.

**Cost.** One more small file in the machine's memory, and one more call to the coordinator after a start
that was cut short. No format or protocol changes, and release 0.1.0 ignores the file.

**Tests.** `TestNodeThatWasKilledWhileStartingWaitsForNobody` and
`TestStartThatWasCutShortVouchesForNothingElse` in `internal/store`, with four mutants. The simulator kills
nodes as they start. The Spin model does not have the start marker.
