# restore-slow-clocks: timestamps go back if every machine has a slow clock at a restore

**Status:** fixed. From format level 2 the storage nodes keep a horizon that no timestamp passes, and a recovery starts above it
([the roll](../roll.md)). Without the latest roll, it [asks for the time](../asking-the-operator.md#the-time). The rest of this entry is from before that.

**How it showed.** In the simulator, a group served for a minute after its backup, and then lost every
disk. The machines came back with wall clocks an hour behind, and the restored group gave timestamps
below those that clients had received.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A timestamp that only a reader used is stored nowhere but in the members' log. Without that
log, only the wall clocks bound it.

**Fix.** This entry used to say that no fix was possible. An audit of the open bugs found that its own case was plain to see: the clocks
read a time before the backup was taken, as they do after a reset. `restore` now refuses if the median wall clock is over a minute behind
the backup, unless a storage node has read the oracle since it started (`internal/recovery/slowclocks.go`).

**Cost.** The operator must then set the clocks, or add `--accept-slow-clocks`. So must one whose old group's time was over a minute ahead
of clocks that are right.

**Clocks behind a stored write.** Without TLS, clocks that were past the backup but 20 minutes behind a write were still believed, and on real
processes timestamps went back by 20 minutes. The check now goes by the latest write that the plan believes, if that is later than the backup
or the log. So a client's invented timestamp can cause a refusal too, once no node that answers has read the oracle. A write that is over a year
ahead of all else is still left out, with a caveat. One drill required such a restore to go on, and [now gives the flag](../replaced-tests.md).

**Why no fix can reach the rest.** If the clocks are past all that is stored, every disk and clock reads just as it would if the group had
been lost right after the last thing that was stored. The group may in truth have served for any length
of time after that, so no fixed margin is enough. Having storage nodes store each ceiling would only move
the problem to the loss of those nodes, and would make timestamps depend on them. Check the clocks before
a restore. [restore-floor](restore-floor.md) is the part that can be fixed.

**Second reader.** The same cause had two other ways, and both are mended:

- `recover` made no check. On real processes, with a survivor that had been down for an hour and a slow clock, timestamps went back by an hour.
  It now makes the same check before it ends the old group, and takes the same flag. That also stops one whose log happens to be current,
  since nothing shows that it is. A member of release 0.1.0 makes no check, and refuses the flag.
- Any reading of the oracle waived the check, even that of a node which had been cut off since long before the backup. A reading now
  counts only if the node's time is within that minute too. This was shown by a unit test only.

Earlier recoveries put the group's time at most 20 s ahead, so they cause no refusal. Right clocks are refused only after most clocks had
carried that time over a minute ahead, and then they do bound nothing. A backup that is older than that lead is not refused, and the bug is open
there too. A thief's node can waive the check, which leaves what there was before. The check's `slow-clocks`, `restore` and `recover` pass.
Its `slow-reboot`, whose clocks are 50 s slow, still shows the bug.

**Third reader.** By reading, `recover` checks only before the promise, so a refusal leaves nothing half done. Two runs of torture with
`clock-step`, `clock-leap`, `recover` and `restore` (seed 41, and seed 44 without storage nodes) had no violation. Also by reading: if
only two clocks answer and one is over a year slow, that one is believed, so the command can refuse until it is set.

**Fourth reader, on stored writes.** Right clocks are newly refused only if a write is over a minute ahead of them, and its holders have
all restarted in the outage or are of release 0.1.0, which reports no reading. A node that holds the write waives the check with any reading,
even one from long before that write. So by reading, the bug is also open if such a node was cut off from the old group but still took writes.
The remedy for the warning `writes-ahead` rests on that waiver: `TestStatusWarnsOfWritesThatARestoreDidNotHearOf` gives no flag, and passed
60 runs of 60. Torture allows no timestamp to be a minute from the true time, so right clocks are not refused in a sound run.

**Tests.** `TestARestoreUnderSlowClocksEverywhereKeepsTheOrder` and `TestRollStorms` in `internal/lab/sim/groupsim`. For a cluster without a roll, the three in
`internal/lab/checks/safety/slow_clocks_test.go`, and those in `internal/recovery/slowclocks_test.go`.
