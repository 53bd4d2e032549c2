# client-go-status-after-rebuild: `client-go` is told that a lost commit was rolled back

**Status:** open.

This is what is left of [status-after-rebuild](status-after-rebuild.md). It takes the setting that admits `client-go`, and a `range recover` from a survivor that has missed a primary key's commit.
`GetTxnStatus` then says "rolled back", though other ranges may have kept their half of the transaction.

**Why it is open.** That call sends the same request as a reader that must remove an expired lock, which needs a verdict. A node could refuse both, and remove such locks itself. That has not been tried.

**Test.** `TestClientGoIsNotToldThatALostCommitWasRolledBack` is marked as expected to fail.
