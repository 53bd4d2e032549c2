# rebuild-beside-cut-link: one cut link between the leader and any storage node stops `range recover`

**Status:** open.

**Found by** an independent check of the operator's tools, by a model.

**What it takes.** Two lost disks, and one cut link between the leading member and a third storage node, even an empty one. That node reaches the leader through another member, is `ready`, and is listed as up, heard "now".

**How it showed.** Every run exits 4: "node 15 may hold a better replica, and gave no survey: bring it back or, if its disk is lost, wait 10s and run the command again, adding it". The node was never away, and `status` has no warning about it or its link. The dead keys stayed stopped for the 60 s watched. After `member handover`, the same command succeeded. 2 of 2 runs; control passed (the same cut, at a follower). The advice points the operator at giving up a sound node for good, which may be a range's only survivor.

**Cause.** Read, and the control agrees. `adminserver.recoverRanges` gives `rebuild.Attempt` a direct dialer. Heartbeats go round a cut link, but surveys and orders do not.

**A fix, not yet tried.** Send them through another member, or hand the lead over. At least, `noSurveyError` should say that the node runs, that this leader cannot call it, and name `member handover`.

**Test.** `TestRebuildBesideCutLink`, which is marked as expected to fail.
