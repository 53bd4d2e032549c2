# cut-members-throw-time-ahead: members that were cut off bring back a lead that was shed

**Status:** open.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Five members moved in 9 s ahead, with right clocks. Two were cut off while the leader shed the lead, and returned as two others died. Time jumped ahead by 5 s. The order is kept, and time gets no further ahead than it once was. Release 0.3.0 does not do this.

**Cause.** A member that is cut off keeps the time by its wall clock and the lead that it last noted. It then seems to be ahead of a leader that was put back, so `judgeClocks` takes its time.

**Why it is open.** That member cannot know whether the leader has shed anything. If it assumed so, a leader that was put back by less than the lead [would go unnoticed again](lead-hides-put-back-member.md), and repeat timestamps. No fix was tried.

**Test.** `TestMembersThatWereCutOffBringNoLeadBack` in `groupsim` is marked as expected to fail.
