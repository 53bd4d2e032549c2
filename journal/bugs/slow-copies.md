# slow-copies: repair never finishes over slow links

**Status:** fixed.

**How it showed.** In the simulator, both survivors of a range of 240 MB sent at 2 MB/s, as between two
sites. 170 GB were copied in 24 hours, and the range still lacked a replica. That breaks P6.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A copy's deadline comes from an assumed rate, and is the same at each retry
(`internal/placement/planner/supervise.go`). The planner can choose a faster sender, but here there is
none.

**Fix.** Each heartbeat lists the ranges whose learner is gaining: its copy is running, or it lacks fewer
entries of the log than ever before (`internal/store/gain.go`). The planner then puts the deadline off, and
lets a split wait. A learner stops gaining once its copy has begun for the fifth time. A sender that lists
nothing, as in release 0.1.0, gets 16 times as long at a retry.

A copy that advances is still replaced if other nodes seem faster, but at most twice for one range. If all
nodes are slow, they would otherwise take turns at seeming faster. That includes a copy which has taken 16
times its first deadline, since one copy alone never shows which end is slow.

**Cost.** A heartbeat has a new field, `advancing_copies`. A slow copy keeps its budget for longer, and a
thief can claim progress for ever ([thief-holds-repair](thief-holds-repair.md)). A range that passes
`split_bytes` during a slow copy is split only afterwards, or once it has grown by 1 GB.

**Tests.** `TestRepairFinishesOverSlowLinks` and the four after it in
`internal/lab/sim/placesim/unfinished_repair_test.go`, and `internal/store/gain_test.go`.

**Second reader.** Reading found no way for an honest sender to list progress for ever, but for the
endless pause in [copy-grants](copy-grants.md). A copy that is refused at the outset lists none. No
slow link was tried on real processes.
