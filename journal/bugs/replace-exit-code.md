# replace-exit-code: `member replace` removed a member, and then said that nothing was changed

**Status:** fixed.

**How it showed.** The successor's name was in use. The command removed the old member, failed to add the new one,
and exited with 4.

**Found by** a tester, on real processes.

**Cause.** The second step's refusal gave the exit code, and the successor was not looked at before the first.

**Fix.** A name or address that another member has is refused before anything is done. Any failure after the first
step exits with 1, and says what has been done. A former member's name at a new address is still found out only
after the removal. `member remove` of the leader hands over first, since only the next leader can judge
the removal. If that refuses, the command exits with 1, and says that the lead has moved.

**Second reader.** On real processes, an address in use is refused with the group unchanged. Both orders of
the two steps were read, and nothing more was found.

**Tests.** `TestARefusedReplacementHasChangedNothing` and `TestARefusedRemovalSaysWhetherItHasMovedTheLead` in `internal/cli`.
