# displaced-notary: an old disk at its notary's address was accepted, and served old data

**Status:** fixed.

**How it showed.** On real processes, nodes 1 and 2 confirmed a write while node 3 was down. The coordinator was restored, and heard node 2, which then rebooted.
Node 1 came back with an old disk at node 2's address. Node 2 was listed as lost, and nodes 1 and 3 served the old value. That breaks P4 with one old disk.
At its own address, node 1 rightly waited.

**Found by** a second reader of [the swapping of addresses](swapped-address-advice.md).

**Cause.** A node that the new generation had yet to hear took any newer node at its address for [a stand-in](unmounted-newcomer.md), and displaced it.
A start waits for no notary that is lost. Three more ways displaced a sound node, even without a restore. A unit test showed these:

- A node came back to a past address, at which a newer node had been founded.
- A displaced node came back to its address, which a third node had taken from the stand-in.
- A former stand-in came to the new address of the node that it had once replaced.

**Fix.** Only a stand-in and its original displace each other, at the address that they share. In all other cases the silent node just gives up the address.

**Cost.** An empty node that no record shows to be a stand-in is now silent, and not lost, once the right disk is back. So its replicas wait for `repair_wait`, or for `node remove`.

**Tests.** `TestAnOldDiskAtItsNotarysAddressGivesNoOldValue` in `internal/lab/checks/safety`, and `TestOnlyAStandInAndItsOriginalDisplaceEachOther` in `internal/placement`, with two mutants.
