# kept-logs: a node's return makes the others load all that it missed

**Status:** fixed.

**How it showed.** A node was away while each of 128 ranges took 12 MiB of writes. When it returned,
another node's memory rose by 1.0 to 1.3 GB. A real node has thousands of ranges.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Each range keeps up to 16 MiB of log for a node that is away, and loads all of it when it
wakes (`loadLog` in `internal/store/disk.go`). The bound in `internal/store/backlog.go` covers only logs
that are longer than that.

**Fix.** A replica that wakes keeps in memory only the entries that it has yet to apply. Older ones are read
from the disk as they are sent, at most 32 MiB in a tick (`internal/store/keptlog.go`). A budget for waking
would not have been enough, because clients and leaders wake replicas too.

**Cost.** A leader reads those entries twice: once on waking, for their terms and sizes, and once to send
them. A range that stays awake still has in memory what it has written since it woke, up to 16 MiB.

**Tests.** `TestANodesReturnDoesNotFillTheOtherNodesMemory` in `internal/store/catch_up_test.go` counts the
bytes that are loaded. `internal/store/keptlog_test.go` has the log itself, and a voter that catches up from it.

**Second reader.** No lost or wrong entry was found. Every reader of the log but Raft's sending
begins after the applied index, and Raft allows a short answer there. The storage simulator passed
800 fresh seeds (400 each from 7710000 and 7720000). Real nodes lost nothing under kills and power
cuts with values of 100 KB, nor during an upgrade from 0.1.0 under faults. By reading, all followers
share the bound for each tick, so a false one that keeps rejecting can slow the others' catching up.
That proved true: [kept-log-hog](kept-log-hog.md).
