# memory-rolled-back: a member that is put back with its memory loses commits

**Status:** open. No fix can reach all of it, and one for a part is left to try.

**How it showed.** In the simulator, c was cut off while a and b committed IDs. Then a died, and b was
put back to before that commit, with its rollback marker, which is kept in memory. b and c elected a
leader that gave the IDs again.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Every trace of the commit is on a, which is dead, or was erased from b.

**Why no fix can reach all of it.** Take a second history, in which b was only paused at the moment of the
snapshot, and a died without committing anything. b and c hold the same bytes and get the same messages
in both histories. P8 demands that they serve in the second, so they serve in the first. A hypervisor
that tells its guest of a rollback would part the two, but that is outside the protocol. IDs that are
derived from the time would lessen the harm, but would not bring back the other lost entries.

**What is left to try.** An audit of the open bugs found a gap in that argument. P8 assumes that the monotonic clocks run. If the snapshot puts
b's back, then the second history is one in which it stood still, and P8 demands nothing. c could see that b's clock has lost time since they
last spoke, and have b treat its disk as unverified. A member that was only suspended beside a dead one would then need `recover`.
It would not help if the hypervisor moves that clock on, if c has restarted, or if the snapshot is very young. Nor would it pass the marked test,
whose clock runs on. It changes the members' messages and the rejoining protocol, and was not built.

**Tests.** `TestAMemberThatIsPutBackWithItsMemoryLosesNoCommit` in
`internal/lab/sim/groupsim/undetectable_test.go` is marked as expected to fail.
