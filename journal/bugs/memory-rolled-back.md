# memory-rolled-back: a member that is put back with its memory loses commits, and time goes back

**Status:** fixed. What no server can prevent is an assumption in
[the promises](../../docs/promises.md#what-cannot-be-detected).

**How it showed.** In the simulator, c was cut off while a and b committed IDs. Then a died, and b was
put back to before that commit, with its rollback marker, which is kept in memory. b and c elected a
leader that gave the IDs again. That test restarted b with running clocks, and so missed the worse harm. With its
clocks put back too, timestamps went back by seconds in 40 seeds of 40, whether b had led or followed.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside, and a later study of old disks.

**Cause.** Every trace of the commit is on a, which is dead, or was erased from b.

**Fix.** Three parts, which [members-time-floor](../members-time-floor.md) explains.

- A process exits if the hypervisor's generation counter changes, and starts as after a reboot. That loses nothing.
- A member rejoins as stale if a peer answers a message that it has yet to send. That loses nothing either.
- Otherwise the commits are lost, but c has kept the time. It confirms no grant of a leader whose clock is behind, and the next
  leader starts above floors for timestamps, IDs and terms.

**Why no fix can reach the rest.** Take a second history, in which b was only suspended at the moment of the
snapshot, and a died without committing anything. b and c hold the same bytes and get the same messages
in both histories. They must serve in the second, so they serve in the first.

**Tests.** `internal/lab/sim/groupsim/timekeeping_test.go`, with thirteen mutants, and
`TestAProcessWhoseVMIsPutBackExitsAndStartsAsAfterAReboot` in `internal/lab/checks/safety`.
