# regroup-beside-cut-link: after a power cut, one cut link keeps three running members from electing a leader

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. The link m1-m2 is cut, which a running group rides out. Then all three members reboot.

**How it showed.** They never regrouped. Timestamps returned after 39 s, through a needless recovery that left m1 without a vote. Without storage nodes, there was none in 101 s. `status` said "start m2", which ran. With m2-m3 cut instead, they regroup at once. 2 of 2 runs; control passed.

**Cause.** Only the first participant by name proposes a regrouping, and it needs every other's log. Members' messages had only the direct path.

**Fix.** A third member that hears both ends passes their messages on, by one hop ([detours-between-members](../detours-between-members.md)). The rules of regrouping are unchanged.
In the script, timestamps were then back after 1 s. Founding a cluster beside a cut link now works too.

**Cost.** The detour begins after 1 s of silence. It needs this release at both ends and in the middle.

**Tests.** `TestOneCutLinkKeepsNoMemberFromItsVote` and `TestAGroupIsFoundedBesideACutLink`, in groupsim.
