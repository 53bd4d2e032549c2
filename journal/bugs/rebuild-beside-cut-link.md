# rebuild-beside-cut-link: one cut link between the leader and any storage node stops `range recover`

**Status:** fixed.

**Found by** an independent check of the operator's tools, by a model.

**What it takes.** Two lost disks, and one cut link between the leading member and a third storage node, even an empty one. That node reaches the leader through another member, is `ready`, and is listed as up, heard "now".

**How it showed.** Every run exits 4: "node 15 may hold a better replica, and gave no survey: bring it back or, if its disk is lost, wait 10s and run the command again, adding it". The node was never away, and `status` has no warning about it or its link. The dead keys stayed stopped for the 60 s watched. After `member handover`, the same command succeeded. 2 of 2 runs; control passed (the same cut, at a follower). The advice points the operator at giving up a sound node for good, which may be a range's only survivor.

**Cause.** Read, and the control agrees. `adminserver.recoverRanges` gives `rebuild.Attempt` a direct dialer. Heartbeats go round a cut link, but surveys and orders do not.

**Fix.** internal/placement/rebuild/detour.go. If the leader has not connected to a node within a second, it asks the other members in turn to pass the call on, and goes on dialling meanwhile. A member does that only for another member, for the three calls of a rebuild, and to a registered node. No call is delivered twice, because the answer to a repeated survey would hide what the first had sealed.

**Not taken.** Handing the lead over would stall timestamps, and the next leader may be cut off from another node.

**Cost.** A second for each call to such a node. Members have three new internal paths. An older member lacks them, and is passed over.

**Tests.** `TestASurveyGoesRoundACutLinkAndArrivesOnce` and `TestAMemberPassesCallsOnlyToStorageNodes`.
