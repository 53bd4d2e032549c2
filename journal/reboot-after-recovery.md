# A storage node's first reboot after a recovery

From format level 2, [notaries](notaries.md) take the place of the wait for peers.

**Summary.** A storage node that had been running since before a `recover` or `restore` could not
reboot beside a dead node, however long ago the recovery was. Its peers now verify its disk for its
next start in advance, as soon as it learns of the new generation, and they fence out every other
process of the old generations. The node keeps serving meanwhile, and can afterwards reboot without
the dead node, although nothing that was recorded before the recovery counts.

This extends [incarnations](storage-node-incarnations.md), and `internal/incarnation/doc.go` has the
rule.

## The problem, and how we knew

The default torture with seed 7 drew a restore, a recovery, and later the fault
`store-reboot-while-down`. The rebooted node's ranges waited 60 s for the dead node, and the run
then gave up.

The wait had a reason. Normally the coordinator's log shows that a node's last incarnation shut down
cleanly, so its disk needs no peer to verify it. But a recovered log may have forgotten that it
granted an incarnation to a clone. So it cannot say that the clean shutdown was that of the last
incarnation.

## The options

Only the last was built.

| option | why not, or why |
|---|---|
| Start a new incarnation right after a recovery. | Each node's ranges would wait for every dead peer, just after a disaster. |
| The same, once all peers are up. | It needs no new rule. But every node stops serving once, and stays stopped if a peer or the coordinator fails in that second. One dead node also keeps all its peers from renewing. |
| The coordinator adopts the running incarnation, once no peer knows of a later one. | It is unsafe. A clone whose grant was forgotten can wake after the peers have answered, have its disk verified, and commit a write. The original then shuts down cleanly, is trusted, and forms a majority with the peer that missed that write. |
| Peers verify the disk in advance, and each stores a *bar*, which fences out every other incarnation of the earlier generations. | The bar stops that clone. The next start has an unverified disk as usual, but some peers have already verified it. So the rule of who must verify it is unchanged, and it works one peer at a time. |

A shutdown from before the recovery stays void, because that disk cannot have been verified for the
new generation.

## What the model says

These are configurations of [the storage node's Spin model](../spec/storage.md). `three-restored`
holds in 784,968 states, and `three-restored-twice` in 4,314,716. In `no-barrier`, peers answer without
storing a bar, as in the third option, and a write is lost. So it is in `no-first-grant-check` and
`no-advance-generation`. `serves-after-restore` shows that the reboot no longer needs the dead node.

## What still waits

- A peer that has been dead since before the recovery has verified nothing. It may be the only one
  that met a forgotten clone, so the ranges that are shared with it wait until it returns or is
  removed.
- The disk still starts as unverified. So a range of five replicas asks every voter for its term and
  the length of its log (`store/logrecovery.go`).

Both concern only a node's first start after the recovery.
