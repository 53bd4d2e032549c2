# copy-goes-on-to-full-node: the planner kept a copy going to a node that had filled up

**Status:** fixed.

**Found by** a check of the whole cluster, by a model. It was only a lead until a test of the planner repeated it.

**How it showed.** A new leader of the members kept an adopted copy going to a full node for over 30 s, twice. The ranges were served, and had three voters.

**Cause.** A target's disk was looked at only when it was chosen. A copy to a node that filled up later, adopted or not, went on until its deadline, although the node refused it.

**Fix.** `superviseCopy` gives a copy up once its target reports over 95%, which is the most that a repair may use. That takes up to 8 s. The runs in which it first showed were not repeated.

**Cost.** What the copy had sent is lost.

**Test.** `TestACopyIsGivenUpOnceItsTargetIsFull`.
