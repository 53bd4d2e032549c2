# own-nodes-get-no-first-range: after an unattended recovery, a cluster's first `nodekit` nodes never get a range

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A cluster gives only timestamps, with three keepers. Two members lose power, one is back first, and the group recovers by itself, as it should. All is HEALTHY again. Any time later the first storage nodes join, with the example engine. They never get a range: no key can be stored in this cluster, ever. The nodes and `status` say to run `meridian range recover --accept-total-loss`. That is refused, since such a node "gave no survey", and tells the operator to bring back or give up a node that is running. The only way on is to found another cluster. A `recover` or a `restore` at any time before the first node should do the same.

**What it breaks.** With nodes of one's own, "routes, splits, balancing and repair" work, and `recover` is safe with three keepers (docs/writing-a-node.md). An unattended recovery "loses nothing" (docs/recovery.md#reboots). A reboot may cost only time. Neither page says that such nodes must join before the first recovery.

**Cause** (read; the control agrees). coord.Leader.OfferFirstRange and placement.Leader.Bootstrap take no first range in a generation above 1, in case that the log has forgotten nodes with data. Here the roll shows that there never was a storage node. The only other way to a first range is a rebuild, which needs meridian-store's own calls.

**Fix.** None has been tried in the product. One idea is to take a first range if every recovery so far had a roll that names no storage node. Otherwise let the operator allow the next Bootstrap. A first range without the roll's proof or an operator's word would serve forgotten keys as empty.

**Test.** `TestOwnNodesGetNoFirstRange`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
