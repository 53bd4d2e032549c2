# cut-link-keeps-merge-frozen: one cut link during a merge stops the source range until the link is back

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault. The link between the two ranges' leaders fails within the merge's 0.2 s.

**How it showed.** The source served no read or write for the whole cut, 34 s. The promise is about 2 s. Both ranges had a connected majority, and the target took writes. Service resumed 3 s after the link did. 2 of 2 runs, each at its first merge; control passed.

**Cause.** `driveMerge` in internal/store/merge.go (read). The target's leader commits Abandon with the third node. Only the source's leader proposes Thaw, and only once its own replica of the target has applied Abandon. That replica is cut off from its leader. The third node knows of Abandon, but does not lead the source. Neither leader steps down.

**Fix.** Every replica of an abandoned merge tells the leader whose turn it is how far it has come (`tellOfUndoing`). One that has applied Abandon tells the source's leader, which thaws. One whose source has thawed tells the target's leader, which releases. Each says only what it has applied, and would have acted on if it led. The second message is needed too: without it the target served, but could never again be split, moved or repaired during the cut.

**Not taken.** Thawing on a timer lets the source serve keys that the target has absorbed, as `merge/thaw-on-a-timer` in the model shows.

**Cost.** Two new kinds of message, which older nodes ignore. So the fix needs both the teller and the leader to be upgraded. A stolen certificate of one of the ranges' nodes can send them falsely, but could already pose as either range's leader.

**Tests.** `TestSimulatorBesideACutLink` cuts one link amid merges, and judges the run while it is still cut. On the old code, of its first 20 failing seeds, three had a key that could not be written, and three a merge that did not end. `spec/merge.pml` fails without either message.
