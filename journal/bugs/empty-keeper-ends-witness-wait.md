# empty-keeper-ends-witness-wait: an empty keeper had the one witness of a rebuild removed

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** As in [returning-keeper-undoes-rebuild](returning-keeper-undoes-rebuild.md), but the keeper's machine started without its volume. The leader removed the old keeper
within a second, and old data was served. The new scene found a second way to the same end: `meridian drain` of the keeper that was off.

**Cause.** A node that is leaving is removed once it is empty, and a keeper always is. A removed node counts as accounted for. A storage node was spared only by chance, because no
range reports while all wait. It is [unmounted-witness](unmounted-witness.md) again.

**Fix.** `spareNodes` goes by duties: no node is removed unasked while every range waits for it. The roll takes the new keeper meanwhile, and the old disk can still return.

**Cost.** If that disk is really gone, the wait takes one `meridian node remove`, as for a storage node.

**Tests.** `TestAWitnessOfEitherKindKeepsTheNodesOutThatARebuildGaveUp`; `TestADisplacedKeeperIsKeptWhileRangesWaitForIt`, with a mutant; `old-empty-removes` in `spec/keepers.checks`.
