# nodes-blamed-for-slow-member: `status` blamed the storage nodes for a member's slow syncs

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** The majority needed a member whose syncs took 5 to 9 s. Timestamps stopped, and `status` said that they waited for the storage nodes, and to start those.

**Cause.** A renewal of the roll needs both the members' log and the keepers. `status` saw that the roll was late, and always named the keepers.

**Fix.** If the leader's disk is slow, or no majority can do without a member whose disk is, the summary, the warning and its remedy name that disk first. The codes are unchanged.

**Cost.** Timestamps still stop. If keepers are down too, their own warnings come later in the list.

**Test.** `TestStorageNodesAreNotBlamedForAMembersSlowDisk`. A simulated cluster with one member dead and another syncing in 7 s named that disk, too.
