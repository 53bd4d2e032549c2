# restore-floor: timestamps go back across a restore under slow wall clocks

**Status:** fixed.

**How it showed.** Every wall clock was stepped back by a minute, which the group rode out. Nobody wrote
for 25 s, and the group was then restored while the storage nodes ran on. Timestamps went back by 15 s,
and a snapshot that had read a balance of 100 now read 0.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A restore starts above the wall clocks, and above the timestamps that storage nodes report.
They report only those that they have stored (`internal/store/recoveryreader.go`), though a running node
has taken one from the oracle within the last 10 s.

**Fix.** A running node also reports the oracle's time as it knows it: its last reading, plus the time
since. It counts at most 10 s of that, which is the time between two readings, so that a jump of its
steady clock cannot move the floor far. The figure goes into the field for the highest timestamp, so the
bounds on a lying node apply to it, and `recover` gains from it too. If no node that answers has run, in
touch with the old group, since that group's last seconds, only the wall clocks are left: that is
[restore-slow-clocks](restore-slow-clocks.md).

**Cost.** The floor can be a few seconds higher, by as much as timestamps were ahead of the clock. Under
TLS, wall clocks that are over a minute behind the oracle now make the command stop until they are set,
as a stored write did before. That minute includes the lead of timestamps, of 3 s after a restart and
10 s after a recovery. It stays so, because it is also the bound on a thief.

**Recoveries in quick succession** each added 10 s to that lead: see [restore-lead-adds-up](restore-lead-adds-up.md).

**Second reader.** Torture restored and recovered under TLS with stepped, leaping and stopped
clocks, and up to five times in three minutes. No timestamp went back, and the command never stopped
for the floor. Those runs found [relay-ban-adds-up](relay-ban-adds-up.md), which is older than this
fix.

**Tests.** `TestARestoreStartsAboveATimestampThatStorageNodesHaveServed` in `internal/lab/checks/safety`.
For the lead, `TestRestoresInQuickSuccessionKeepTimestampsNearTheClock` there, which is heavy, and
`TestRestoresInQuickSuccessionDoNotAddUpToARefusal` in `internal/recovery`.
