# unnamed-nodes-return: nodes that a rebuild gave up without naming them return after a restore

**Status:** open.

**How it showed.** A range moved to three nodes that were newer than the backup, and those were switched
off. After a restore, `meridian range recover` rebuilt the range, and gave up all nodes that it did not
know. The same backup was restored again, and every survivor answered. The three nodes were then switched
on, and acknowledged a write that the rebuilt range does not have. That breaks P4 even within its
assumptions.

**Cause.** Survivors store the nodes that a rebuild names, and tell a restored coordinator of them.
`GiveUpUnknown` in `internal/placement/givenup.go` is recorded only in the members' log, which a restore
takes back.

**What may fix it.** Survivors must also store and report that the unknown nodes were given up.

**Tests.** `TestNodesThatWereGivenUpUnnamedStayGivenUpAfterARestore` in
`internal/lab/checks/safety/rebuild_assumptions_test.go` is marked as expected to fail.
