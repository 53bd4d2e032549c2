# overtaken-restore-succeeds: a `restore` that a later run had voided still reported success

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A second run was started and stopped while the first waited. The first exited 0, and its group gave no timestamp.

**Cause.** As in [`recover`](two-recovers-both-succeed.md), the promises were checked only before the wait.

**Fix.** It asks the keepers again afterwards, and writes nothing if they have promised a later generation.

**Cost.** One more survey.

**Test.** `TestARestoreThatIsOvertakenWhileItWaitsFails`.
