# only-replica-gets-no-route: a range that has shrunk unseen to one replica keeps its old route

**Status:** open.

**Found by** a model, by reading. It has been shown against the coordinator's code, and not on real processes.

**What it takes.** A rule shrinks a range from three replicas to one. One of the removed replicas misses its removal. The members lose both newer routes, although they save routes at once.

**How it showed.** The remaining replica's reports were never accepted.

**Cause.** `givesWay` in internal/placement/corroborate.go. No other replica can confirm the report, and only one of the two other voters has let go. The other keeps its replica until a second source, normally the route, tells of its removal.

**A fix that was not taken.** The route could give way once all other voters but one have let go. But that is also what the coordinator sees if a thief leads a range, and one honest voter has missed the split that made it. One stolen certificate could then take the route from the honest replica. A safe fix needs a new verdict, by which a node says that it has applied its own removal.

**Way out,** by reading. Purge the old route. A report of keys without a route is accepted after 5 s.

**Test.** `TestARangeThatShrankUnseenToOneReplicaGetsIn`, which is marked as expected to fail.
