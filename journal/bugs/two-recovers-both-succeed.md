# two-recovers-both-succeed: two runs of `recover` both reported success

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** Two survivors reached the keepers, but not each other. Both runs exited 0, and the first left a leader that gave no timestamps.

**Cause.** The keepers' promises were checked only before the wait for the horizon, during which they promised the later run.

**Fix.** A run asks the keepers again after that wait, and succeeds only once its generation has settled a roll.

**Cost.** One more survey. A run that is overtaken in the moment after that survey fails, but its member leads without serving until it hears the later generation.

**Test.** `TestARecoveryThatIsOvertakenWhileItWaitsFails`.
