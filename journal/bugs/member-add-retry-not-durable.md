# member-add-retry-not-durable: a repeated `member add` succeeded before the change was saved

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** One follower and the storage nodes were cut off. After 30 s the command said that the member
was added. The group then recovered by itself, without that member.

**Cause.** The first try timed out in its wait for the roll. The second found the member listed, and asked the
leader for nothing. Removals had the same shortcut, and PD's route that removes a member never waited.

**Fix.** The command always sends its request. The leader accepts a change that has been made already, and waits
for it as for a new one. A wait that runs out is no longer taken for a change of leader.

**Cost.** Such a repeat is refused while an earlier release leads.

**Tests.** `TestARepeatedChangeOfMembersIsNotConfirmedUntilItIsSaved` in `internal/cli`, and
`TestARepeatedActionIsConfirmedOnlyOnceTheKeepersHaveIt` in `internal/lab/checks/safety`.
