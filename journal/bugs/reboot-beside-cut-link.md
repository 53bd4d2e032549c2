# reboot-beside-cut-link: a rebooted member gets no vote while its link to the leader is cut

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. A follower of three reboots, and its link to the leader is cut. The third member hears both.

**How it showed.** It had no vote after 45 s, and the lead had not moved. Timestamps flowed, but the group could lose no member. The reason in `status` told the operator to start the leader, which ran, or to run `recover`. 2 of 2 runs; control passed.

**Cause.** `nextEntry` in internal/consensus/leadership/membership.go admits only a process that the leader hears itself. Nothing passes the request on, or moves the lead for it. Read; the control agrees.

**A fix, not yet tried.** Hand over to a voter that hears every member, or pass the fresh voter ID on. `admissionFor` already lets any member deliver the admission. Letting the member vote under its old ID is unsafe. See also regroup-beside-cut-link.

**Test.** `TestRebootBesideCutLink`, which is marked as expected to fail.
