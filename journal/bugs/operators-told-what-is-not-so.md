# operators-told-what-is-not-so: commands and the manual misled an operator during recoveries and changes of members

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** The manual was followed on real clusters.

- After an interrupted `range recover`, `status` advised bringing back nodes that were given up for good, and the command's JSON said `"gave_up": false`.
- A repeated `member replace` advised starting a running voter on an empty directory. A first one waited for a member "to start" that ran.
- `status` said that a member waited for itself, ended with "no member leads" under a leader, and advised starting nodes that only lacked a new `--addr`.
- `restore` was silent while it waited, said only "context canceled" if interrupted, and spoke of a theft with exit code 1 if another had overtaken it. It and `recover` printed a line of log.
- A member logged a gateway's request for a tunnel as an unknown protocol.

**Cause.** Each text was written for the usual way into its state, and there were others.

**Fix.** Each now depends on the fact that tells the cases apart. Sentences of the manual that only described were corrected.

**Cost.** None is known. That `gc hold` accepted a collected snapshot after a restore has [its own entry](hold-of-collected-snapshot.md).

**Test.** `TestNobodyIsToldToBringBackANodeThatWasGivenUp`, `TestAMemberWithAnEmptyDiskIsNotSaidToWaitForItself`, `TestARepeatedReplacementDoesNotAdviseEmptyingAVoter`, `TestAReplacementNamesTheRestartThatItWaitsFor`, `TestAStatusThatShowsALeaderDoesNotDenyIt`, `TestAnUnfinishedRebuildListsItsKeys` and `TestAnInterruptedRestoreBlamesNobody`.
