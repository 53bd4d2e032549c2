# pause-beside-lost-rack: beside a lost rack that `status` called losable, a pause of 3 s stops timestamps until an operator acts

**Status:** fixed.

**Found by** an independent check of the fixes of recovery, by a model.

**What it takes.** Four storage nodes in racks of 2+1+1. The large rack, with one member, loses power. Another member then pauses for 3 s. No disk is damaged, and no process restarts.

**How it showed.** No timestamp for the minute that was waited. Only the rack's return, or `node remove` of its nodes, which gives them up for good, can end it. `status` does not name `node remove` as that warning's remedy, and ends with "no member leads" below a table that shows the leader. The control and 92fad4cc give timestamps and take a write within 2 s. 2 of 2 runs; control passed.
With `CUT=1`, a plain power cut from which those two nodes do not return does the same. 92fad4cc takes a write 2 s after it.

**Cause.** Any election among voters in doubt marks the log as unproven (`takeFloors`), and `askKeepers` then needs over half of the keepers. But `outlastingAnyPlace` (roll/keepers.go) still gives a rack, or one of two zones, exactly half. Silent keepers are not replaced while the log is unproven. The journal admits this cost for an even number of keepers, but the chooser and `status` were not changed to match.

**Fix.** The chooser and `status` both demand that over half of the keepers are left ([four-quorums](../four-quorums.md)). The warning's remedy names `node remove`.
[Asking the keepers](regroup-ignores-later-roll.md), which brought this bug, stays as it is.

**Cost.** This cluster has three keepers in place of four. Two zones that hold about as many replicas still get half each, and `status` calls neither losable.

**Test.** `TestServiceOutlastsWhateverTheReplicasDoInEveryLayout` demands enough keepers for an unproven log. The scene passed on real processes.
