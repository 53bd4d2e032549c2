# learners-replace-suspended-voter: learners recovered by themselves beside suspended voters

**Status:** fixed.

**Found by** a model's [second reading](../runs/second-reading-of-the-refusals.md), as what [the fix for `recover`](suspended-only-voter.md) had left.

**How it showed.** In the simulator, the only voter of three members was suspended with its clocks just after its learners had caught up. They recovered by themselves.
When it woke, it needed nobody's confirmation, and gave timestamps two minutes behind theirs. So did two voters of five members.

**Cause.** An unattended recovery was exempt from counting votes, so that no power cut would need an operator. Only the old group's monotonic clocks then stopped it.

**Fix.** The exemption is gone. Votes are also counted in the last list that the best log knows to be committed, since a leader can send a promotion, lose it in a crash,
and go on with the earlier voters. That second gap was found by reading, and applied to `recover` too.

We looked for evidence that separates a power cut from a suspension, and found none:

| evidence | why it does not do |
|---|---|
| The survivors have rebooted. | That says nothing of another machine. A host's failure can reboot some VMs and suspend others. |
| The keepers have promised. | The voter learns of that only at its next roll, which its stopped clock puts off. |
| A longer wait | A suspension can outlast any. |
| The silent address refuses connections. | A firewall or a reused address does the same, and a machine without power refuses nothing. |

**Cost.** If the members that stay down have most votes, an operator must run `recover --switched-off`. That is the only voter of three members, or two of up to three voters of
five. A group is in that state for a moment while it grows, and five members are for as long as two have lost their votes. With every member voting, nothing changes.

**Tests.** `TestLearnersDoNotRecoverByThemselvesBesideSuspendedVoters` in `groupsim`, and `TestAPromotionThatMayNotBeCommittedGivesNoVote`, each with a mutant.
No model covers this rule: `spec/resume.pml` has neither learners nor time.
