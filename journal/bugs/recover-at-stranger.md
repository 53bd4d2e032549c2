# recover-at-stranger: `recover` could ask a member that had never been added, and was refused

**Status:** fixed.

**How it showed.** On real processes. Two members of three were lost, and a fourth had been started but never added. `recover` was given
all four addresses, and said that the fourth "has been removed from the group". Nothing was changed, and a second try worked.

**Found by** a tester.

**Cause.** If no member knows a leader, a command goes to the first that answers.

**Fix.** It prefers one that knows of a group which lists it. The refusal now says that the other "is not a member of the group".

**Cost.** None. A survivor that answers over 0.3 s after the other is still passed over, and the refusal names the addresses to use.

**Tests.** `TestWithoutALeaderAMemberOfTheGroupIsPreferred` in `internal/api/adminclient`.

**Second reader.** Read, and its test was run 25 times. It was not run on real processes. The fix changes only whom the command asks, and that
member makes every check as before. A member that was removed while it was cut off still lists itself, so it may still be asked, and refuse.
