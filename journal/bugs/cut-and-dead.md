# cut-and-dead: a range with one dead node and one that is cut off is never repaired

**Status:** open.

**How it showed.** One of a range's nodes was dead, and another reached its peers but not the
coordinator. The third became the range's leader. Its reports were rejected, and the dead replica was
never replaced, although there were nodes to spare. That breaks P6.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A new leader's report needs the word of a second replica
(`internal/placement/corroborate.go`), and the coordinator can reach none. The planner's simulator does
not model that.

**What may fix it.** Pass the word of the node that is cut off through its peer. Believing the leader
alone would trust one certificate.

**Tests.** `TestRangeIsRepairedBesideANodeThatIsCutOffFromTheCoordinator` in
`internal/lab/checks/safety/repair_cut_off_test.go` is marked as expected to fail.
