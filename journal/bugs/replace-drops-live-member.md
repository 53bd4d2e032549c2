# replace-drops-live-member: `member replace` removed a running member at once, if its link to the leader was cut

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** The link between the leader and one follower was cut, and that follower was replaced. The command
removed it before its successor had started, and did not say so. The leader's crash then stopped timestamps.

**Cause.** The command took a member for dead if the leader did not hear it.

**Fix.** It then asks every member, the old one too, and removes that one first only if none of them hears it. It also
says when it has done so.

**Cost.** Replacing a silent member takes up to a second longer.

**Test.** `TestAMemberThatAnotherHearsIsNotRemovedBeforeItsSuccessorIsAdded` in `internal/cli`.
