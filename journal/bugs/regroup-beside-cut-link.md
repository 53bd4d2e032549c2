# regroup-beside-cut-link: after a power cut, one cut link keeps three running members from electing a leader

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. The link m1-m2 is cut, which a running group rides out. Then all three members reboot.

**How it showed.** They never regrouped. Timestamps returned after 39 s, through a needless recovery that left m1 without a vote. Without storage nodes, there was none in 101 s. `status` said "start m2", which ran. With m2-m3 cut instead, they regroup at once. 2 of 2 runs; control passed.

**Cause.** `propose` in internal/consensus/leadership/regroup.go lets only the first participant by name propose. That member needs every other's log directly (`evidenceSuffices`). m3 has all three logs, but never gets a turn. Read; the control agrees.

**A fix, not yet tried.** Any participant that hears all the others must get a turn, after a delay by its place. `followProposal` already settles rival proposals. Regrouping without the unheard voter is unsafe, since only its disk may be current.

**Test.** `TestRegroupBesideCutLink`, which is marked as expected to fail.
