# cut-link-keeps-merge-frozen: one cut link during a merge stops the source range until the link is back

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault. The link between the two ranges' leaders fails within the merge's 0.2 s.

**How it showed.** The source served no read or write for the whole cut, 34 s. The promise is about 2 s. Both ranges had a connected majority, and the target took writes. Service resumed 3 s after the link did. 2 of 2 runs, each at its first merge; control passed.

**Cause.** `driveMerge` in internal/store/merge.go (read). The target's leader commits Abandon with the third node. Only the source's leader proposes Thaw, and only once its own replica of the target has applied Abandon. That replica is cut off from its leader. The third node knows of Abandon, but does not lead the source. Neither leader steps down.

**A fix, not yet tried.** A frozen source must thaw while a majority knows of Abandon. Let such a replica tell the source's leader, or take the lead. Thawing on a timer is unsafe: the target may have committed Absorb. Release likewise waits for the source's replica on the target leader's node.

**Test.** `TestCutLinkKeepsMergeFrozen`, which is marked as expected to fail.
