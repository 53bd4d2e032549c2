# recover-beside-live: `recover` starts a second group beside a majority that the operator can reach

**Status:** open.

**How it showed.** One member and one storage node were cut off from the rest, which served on. The
operator took that for a loss, and ran `meridian recover` against that member, from a machine that
reached all of them. 3,978 timestamps were then out of order, and after `meridian range recover` a write
was lost.

**Cause.** Only the member that is asked surveys the others (`internal/cli/recover.go`). What the
operator's own machine can see is not used.

**What may fix it.** The command should also ask every member from its own machine, and refuse if it
finds a leader. A notice of the new generation, signed by a member, could also be carried to the old
group by any node or gateway. `TestAnOldMajorityThatIsStillAliveIsFenced` and the test of
[old-generation-ids](old-generation-ids.md) rely on the recovery being allowed, so they would need the
operator to be cut off too.

**Tests.** `TestRecoverDoesNotStartASecondGroupBesideOneThatTheOperatorCanReach` in
`internal/lab/checks/safety/recover_rivals_test.go` is marked as expected to fail.
