# only-replica-gets-no-route: a range that has shrunk unseen to one replica keeps its old route

**Status:** fixed.

**Found by** a model, by reading. It has been shown against the coordinator's code, and not on real processes.

**What it takes.** A rule shrinks a range from three replicas to one. One of the removed replicas misses its removal. The members lose both newer routes, although they save routes at once.

**How it showed.** The remaining replica's reports were never accepted.

**Cause.** `givesWay` in internal/placement/corroborate.go. No other replica can confirm the report, and only one of the two other voters has let go. The other keeps its replica until a second source, normally the route, tells of its removal.

**Fix.** A node whose tombstone shows that it was removed from the range now answers `Left`. Such voters do not count, so the rule for a route of two voters applies: it gives way after 5 s of silence.
The node answers `Unaffected` as well, so an older coordinator decides as before, and no format level is needed.

**Not taken.** The route could give way once all other voters but one have let go. But that is also what the coordinator sees if a thief leads a range, and one honest voter has missed the split that made it. One stolen certificate could then take the route from the honest replica.

**Cost.** A thief that leads a range, and has really removed a voter without reporting it, can claim to be alone. It could do so before by reporting that removal first.

**What is left.** If two of four removed voters miss their removal, the route still stays. Purge it: a report of keys without a route is accepted after 5 s. That was read, and not run.

**Tests.** `TestARangeThatShrankUnseenToOneReplicaGetsIn`, `TestOneEmptyVoterDoesNotLetAnotherClaimToBeAlone` and `TestOnlyANodeThatWasRemovedFromARangeSaysThatItLeft`. It has not been run on real processes.
