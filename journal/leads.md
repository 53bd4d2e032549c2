# Suspected holes, and what became of each

The review of 0.1.0 left suspicions of lost data or wrong answers that had no test. We tried to reproduce
them, worst first. Two more bugs were fixed, three are open, and the rest are below with what was tried.

**The advice after a mistaken `init`,** and **a boot directory on a disk,** were fixed earlier:
[foreign-cluster-advice](bugs/foreign-cluster-advice.md) and [boot-dir-on-disk](bugs/boot-dir-on-disk.md).

**A lost node that is taken back stays gone for its running peers.** Reproduced as a stale read, with a fake
coordinator, and fixed: [lost-node-returned](bugs/lost-node-returned.md).

**An empty node at a witness's address ends the wait.** Reproduced as a stale read, on real processes, and
fixed: [unmounted-witness](bugs/unmounted-witness.md).

**A storage node that is restored with its memory elects a lagging peer.** Reproduced as a stale read, with
the restored memory imitated. It is fixed where the coordinator has a later stamp:
[node-memory-rolled-back](bugs/node-memory-rolled-back.md).

**A rebuild takes the worse side of a merge, or deletes a sealed replica that is needed.** Both were mended
with [rebuild-old-route](bugs/rebuild-old-route.md). We read the plan again, and its tests of both cases
pass. Neither has been staged on real processes.

**Going back to a disk whose node was removed sets it aside.** It does, as documented. On real processes we
did that on two of a range's three machines at once. The range stopped, gave no wrong answer, and served its
last write once the stand-ins' directories were back. Nothing was changed.

**Old copies of nodes that are started by mistake join as real nodes.** This was only read. Such a copy is
exposed, logs a warning, and joins empty under a new ID, as every old disk does. Its new replicas are then
as good as any. To switch two such nodes off stops ranges, as with any two nodes, and loses nothing while
their disks are kept. Drain them first. `status` still does not point them out.

**A thief's timestamp makes `recover` blame an honest node.** Reproduced on real processes, with `restore`,
and through a range's log, so a check of copies alone would not help. The message is mended, and the refusal
is open: [planted-write](bugs/planted-write.md). Planted IDs were only read. They cause no refusal: an absurd
one is left out with a caveat, and any other raises the floor.

**Two `store` certificates can have a last copy deleted.** This was only read, and holds by design: the sweep
believes two certificates. [The threat model](../docs/threat-model.md#what-is-not-defended) covers one stolen
certificate, and lists this case.

**The secret for proofs outlasts a member's revocation.** Reproduced on real processes as a repeated timestamp. The
thief needs a relay's certificate too. It is open: [stolen-secret](bugs/stolen-secret.md).

**A restore forgets later revocations.** Reproduced on real processes, for members but not for storage nodes.
`recover` from a stale member had the same hole. Both are fixed: [restore-revocations](bugs/restore-revocations.md).

**An open connection outlasts its certificate's expiry.** Reproduced on real processes, in both directions, and
fixed: [expired-connection](bugs/expired-connection.md).

**The Router gets no list of revocations.** Reproduced as a false route from a revoked member, and fixed:
[revoked-router](bugs/revoked-router.md).

## Leads from the readers of the fixes

These were only read, and have not been tried.

- All followers share a node's limit on [reads of kept logs](bugs/kept-logs.md), so a false one could slow the rest.
- A gateway with TLS opens a new connection about every 22 s to each relay that it was given, to ask for revocations.
