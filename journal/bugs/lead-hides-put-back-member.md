# lead-hides-put-back-member: in a group that was ahead, no member kept the time

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A cluster without a roll had moved in 10 minutes ahead. One member was cut off, the leader died, and the third was put back with its memory by 20 s. The two elected a leader, and timestamps went back.

**Cause.** A member's kept time was the lower of the group's clock and its wall clock. The wall clock was 10 minutes behind any snapshot, so it gave no floor, and showed no leader to be behind.

**Fix.** A member notes how far the group's clock is ahead of its own wall clock whenever it follows a leader, and adds that. The logged lead [would not have been enough](../the-clocks-lead.md#a-members-own-kept-time).

**Elsewhere.** Such a group dropped every pause, since no wall clock confirmed it. An only voter dropped its outages, and the keepers' clocks gave too low a floor. A recovery took true writes for ones from the future. All add the lead now.

**A wrong guess.** `TestRollbackStorms` with a lead was to be the judge, but 60 seeds passed on the old code. The scripted rollbacks, which end 3 s ahead, failed in 6 cases of 8.

**Cost.** None is known.

**Tests.** `TestALeadHidesNoMemberThatIsPutBack` and `TestAGroupWithALeadMakesUpForAPause` in `groupsim`, with mutants.
