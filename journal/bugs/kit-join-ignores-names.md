# kit-join-ignores-names: a new node on nodekit never joined beside a dead member that it knew by name

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A new node was given two members by their names in DNS, and one was dead. A `meridian-store` joined after a second, and
the example engine never.

**Cause.** The fix of [lone-address-picks-other-cluster](lone-address-picks-other-cluster.md) caused it. The kit compared addresses only as
they were spelled.

**Fix.** The kit resolves its silent addresses before it looks for them among the members.

**Cost.** One lookup for each silent address, at a node's first join. The members' own names are not resolved, since [they may be a
namesake's](namesake-members-pick-other-cluster.md).

**Test.** `TestANewNodeJoinsOnlyAClusterThatHasMostOfItsAddresses`.
