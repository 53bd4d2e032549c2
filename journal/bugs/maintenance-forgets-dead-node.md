# maintenance-forgets-dead-node: just after a failover, maintenance is granted beside a dead node, and a range stops

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** One storage node of an idle range has been dead for 20 s, so `maintenance start` rightly refuses a second node of that range. The members' leader then changes, and the same command is given before the range's leader has reached the new one. It is granted, and says "Maintenance has begun". The node is stopped, as the manual says, and the range has no majority. Release 0.2.0 refuses. Here the range's leader is kept from the members for that moment, so that the bug always shows. It needs no such cut: a script that keeps asking while all members restart wins the race in about one restart of four. After a plain failover the nodes were always back first.

**What it breaks.** Maintenance "is refused if a range would have no majority without the nodes" (its help, and docs/operating.md), and P9.

**Cause** (read; the difference from 0.2.0 was run). A dead peer is no longer in any stored range, but only in its neighbours' lists of unheard peers (rangemap/unheard.go). Those are in no file or page, and BeginTerm clears them. And planner.health.update calls a node Silent only after 15 s of the present term, whatever the log says of its silence. So until a range's leader has sent its list, Planner.healthy is true of the dead replica, unless it has missed a write. CheckMaintenancePart (planner/check.go) counts it, although the range is not fresh. CheckDrain and CheckLoss do not count an Unheard node. The command's wait never checks again.

**Fix.** None has been tried in the product. One idea is that CheckMaintenancePart count no replica whose node has not been heard in this term, unless the range is fresh.

**Test.** `TestMaintenanceForgetsDeadNode`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
