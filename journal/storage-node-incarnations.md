# A storage node's incarnations

From format level 2, [notaries](notaries.md) take the place of the wait for peers.

**Summary.** A hung storage node and a clone of its volume could each form a majority, and one
mistaken process or one stolen certificate could evict or erase healthy nodes. Each start of a node
is now an incarnation, which the coordinator grants and by which peers fence out earlier processes,
and a disk counts as old only on proof that the node itself signed. The eight tests below now pass,
and a clean reboot beside a dead node takes a write again within 416 ms.

A clean shutdown is recorded once in the coordinator's log, so an ordinary reboot waits for nobody.
This replaces the detection in [old disks](storage-node-old-disks.md).

## The problem, and how we knew

Each of these fails on a3ea655, in `internal/lab/checks/safety/identity_test.go`.

| test | what happened | the guess behind it |
|---|---|---|
| `TestHungNodeAndItsCloneAreNotBothMajorities` | Two compare-and-swaps from the same value both succeeded. | A matching rollback marker means that the last process is dead. |
| `TestHungNodeWakesUnderLoadAfterItsCloneHasStarted` | A counter held 159 after 160 was acknowledged. | The same. |
| `TestStorageNodeMovedAndMovedBack` | A read returned the old value. | A matching rollback marker means that the disk was used nowhere else. |
| `TestRolledBackNodeIsGivenItsOldVoteByACopy` | A read returned the old value. | The ranges on the disk are all that the node ever had. |
| `TestLiveStorageNodeIsNotEvictedByAnotherProcess` | The original exited, in all three variants. | Whoever claims an address has it. |
| `TestOneStoreCertificateErasesEveryOtherNode` | Nodes set their disks aside. | A peer's count of writes is true. |
| `TestOneStorageNodeIsDeadAndAnotherRebootsCleanly` | No write for two minutes, when the test gave up. | |
| `TestPowerCutWithTwoNodesGone` | `node remove` was refused. | |

## The choices

`internal/incarnation/doc.go` has the protocol. These options were weighed by argument, and none of
the rejected ones was built.

**Proof.** A node puts a *stamp*, its incarnation and its count of synced writes, on everything that
it sends. A stamp is signed by HMAC with a secret on the node's own disk, which every copy shares.
The node's TLS key would not do: it is rotated, and some clusters have none. The signature is made
once for each synced write, and adds 16 bytes to a frame.

**A history, not a count.** A count alone cannot order two disks that have both been written to. We
had patched that by also tracking each period in which the disk was unverified. The disk now stores
the count at which each incarnation ended, with one key for each start, and that patch is gone. A
process that has promised nothing signs no write, so a failed copy cannot make the original look
old.

**Whom to ask.** A node whose disk is unverified must ask every peer that an earlier process may
have made a promise to. The coordinator could log every pair of nodes that talk, but then the data
path would wait for it, and there are up to a million pairs. Its routes may be stale. So the rule is
applied to each list of replicas that a replica meets: its own, a sender's, and a copy's. Every
message now lists its range's replicas for that reason.

**Young replicas.** If every replica waited for all its peers, no node that had ever lost power
could replace a dead voter. A node that starts with an unverified disk therefore takes a fresh ID
from the coordinator. A replica with a higher ID than that is *young*: it was created afterwards, so
the disk cannot have forgotten it. An earlier process could still be given one, so a node makes a
replica from a copy only after the coordinator confirms its incarnation.

**Refusal by dialling.** The coordinator refuses a new incarnation while the present one is alive.
Waiting for its heartbeats to stop would add 2 s to every restart after a crash. A node that dials
its own address is fooled by a host name that resolves to itself. So the coordinator dials. If the
asker itself answers at the holder's address, the holder is gone, and the grant is immediate.

**Restore and recover** may forget grants. Incarnations are ordered by generation first, and a grant
says nothing about a predecessor of another generation. That voids both the records of clean
shutdowns and the rollback markers. The price was that each node's first start after a recovery
waited for its peers, until they learned to [verify its disk in advance](reboot-after-recovery.md).

**Stand-ins stay.** A stand-in is a node that starts empty at another node's address. They could go
only if an empty node waited until its predecessor was removed, as under PD. A cluster of three
would then need an operator after every lost disk, where torture demands that it heals by itself.
What went is the part that evicted: an address must be proved, its occupant must be silent, and a
displaced process is told to register again, never that it was removed. The planner's rule remains,
since stand-ins still fail together.

**An empty node still ends the wait for its predecessor.** We first meant to wait for the operator.
But a power cut that also destroys one disk is within P4, and torture makes that fault. Ending the
wait gives up the stamps that the lost disk remembered, and the coordinator's own memory of stamps
now covers most of those.

**`node remove` with two nodes gone.** Giving both up for good would throw away the only hope of the
ranges that they share. So they count as lost, which ends the wait and starts repair, and may
return.

## Measured

With one node dead, another was stopped, rebooted and started three times in a row, on loopback on a
busy machine. A write was acknowledged 1,876 ms, 236 ms and 275 ms after the start. The first was
slow because the dead node had led, and a process that had just started did not know that it was
dead. It now takes a refused connection, or the coordinator's list, as that news. Nine more starts
then took from 241 ms to 416 ms.

## What we got wrong

- We first exempted young replicas from every rule. The Spin model let an earlier process get the
  same replica by a split, or by a copy to a voter, and commit beside its successor.
- We thought it enough that the peers which have not yet fenced the old process are too few to form
  a majority with it. With five voters, the model loses a write with only one such peer. That peer
  leads, and counts the old process's acknowledgements, while the followers that have fenced it
  cannot see whose acknowledgements their leader counts.
- Stamps alone did not keep a range of five safe with two bad disks. Only the leader hears a
  follower acknowledge, so losing the leader's disk hides the follower's rollback. Having the leader
  pass stamps on would put another round trip into every commit. Instead the follower recovers as in
  Viewstamped Replication, from the terms and logs of the others (`store/logrecovery.go`).
- Torture moved a node away, started its old disk, and then brought the right disk back. The old
  disk had become a new node at that address, and the right one was refused there for good. A node
  may now take back an address that it has left from a younger node that has fallen silent.
- The first split-brain test passed on a3ea655. The clone's peer kept writing into its connection to
  the frozen original, so the clone never had a majority. That was a bug of its own: a link now
  hangs up when its peer's address or incarnation changes.
