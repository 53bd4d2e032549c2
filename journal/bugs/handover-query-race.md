# handover-query-race: a new leader that lacked routes rewrote a string while its calls read it

**Status:** fixed.

**Found by** `make race TESTS=faults` before release 0.3.0, run by a model. No release has it.

**How it showed.** The race detector reported it once, in `TestAFileThatIsDamagedGivesNoOlderRoute`. No harm was seen. A torn read of
the string could have crashed the leader.

**Cause.** `askWhoCovers` in `internal/placement/routesyncer/warmup.go` asks each voter, from a goroutine of its own, whether it has the
routes that the leader lacks. After the first yes it looks at its own state again, which rewrote the query that a later goroutine had yet to read.

**Fix.** The goroutines get a copy of the query.

**Cost.** None.

**Test.** Only the race detector can show it, in the tests of `internal/placement/coldstart_test.go`, and only if a yes arrives before another answer.
