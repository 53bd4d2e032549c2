# reboot-beside-cut-link: a rebooted member gets no vote while its link to the leader is cut

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. A follower of three reboots, and its link to the leader is cut. The third member hears both.

**How it showed.** It had no vote after 45 s, and the lead had not moved. Timestamps flowed, but the group could lose no member. The reason in `status` told the operator to start the leader, which ran, or to run `recover`. 2 of 2 runs; control passed.

**Cause.** A leader admits only a process that it hears, and members' messages had only the direct path. For the same reason, a member that had lost its vote never caught up.
And if the member in the middle rebooted, the other two passed for a majority that could elect a leader.

**Fix.** A third member that hears both ends passes their messages on ([detours-between-members](../detours-between-members.md)). In the script, the member was then admitted after 2 s.

**Cost.** The detour begins after 1 s of silence, and ends once all three have votes. The member then follows no leader until the link is back, like any voter beside a cut link.

**Test.** `TestOneCutLinkKeepsNoMemberFromItsVote`, in groupsim.
