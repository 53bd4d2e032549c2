# init-takes-over-meridian-nodes: `init --cluster-id` took over nodes that needed `restore`

**Status:** fixed. That is for `init` without a floor. With `--timestamps-above` such nodes still get in, which the README lists as a known issue without a test.

**Found by** a model's [second reading](../runs/second-reading-of-the-refusals.md), on real processes.

**How it showed.** A new group with an old Meridian cluster's ID served that cluster's data, without its rules, holds and revocations. The nodes stored none of its rolls,
so the timestamps' time stood still within 40 s.

**Cause.** Vetting looked only at timestamps, and those were in the past.

**Fix.** Such a group refuses a node that has had an incarnation which it did not grant, and names `restore`. It checks heartbeats too, since a bootstrap tells of no incarnation.

**A wrong guess.** The first version refused such nodes whatever the floor. But our node numbers its own incarnations under PD, and a cluster grants one before it turns a node away.
So that would have shut out a true move from PD, and the remedy of founding again with a higher floor. To tell these apart, a node would have to say that Meridian has served it.

**Tests.** `TestANodeOfAnEarlierMeridianClusterIsSentToRestore`, with two mutants, and `TestOurNodeMovesInFromPDWithAFloor`.
