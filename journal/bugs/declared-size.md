# declared-size: one copy to each node stopped every range for good

**Status:** fixed.

**How it showed.** A thief sent each node an empty copy that declared 2^62 bytes. With the thief revoked
and all nodes restarted, 36 of 36 ranges served nothing.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A node added the `Declared` sizes of its replicas to the disk use in its heartbeats
(`internal/store/session.go`). The coordinator refuses a heartbeat whose sizes are absurd, so the node's
lease ran out, and the node did not log why. Any node took a copy from the thief, as
[unordered-copy](unordered-copy.md) explains.

**Fix.** Heartbeats, reports and the charge for a copy all take the size from `node.declared`. Under TLS
that is zero unless the cluster was laid out for a benchmark, and zero for a size above the node's
capacity. The sum in a heartbeat is at most the capacity. The size is ignored where it is used, so a node
that has already stored one recovers. A node logs the first of a run of heartbeats that its leader does
not accept. No other figure by which the coordinator refuses a heartbeat as absurd comes from a peer.

A node that joins later has no layout of its own. It asks whether the node with the lowest ID had one,
and keeps the answer on its disk.

**Cost.** A node's identity has one more optional field, which 0.1.0 ignores. In a laid-out cluster under
TLS, a node that joined empty under 0.1.0 no longer counts declared sizes. In such a cluster a thief can
still make a node look full, but cannot cut it off.

**Tests.** `TestOneStoreCertificateCannotCutEveryOtherNodeOffFromTheCoordinator` in
`internal/lab/checks/safety`, and `TestADeclaredSizeCountsOnlyInALaidOutClusterAndIfItFits` in
`internal/store`.

**Second reader.** No other figure from a peer was found that gets a heartbeat refused. Two are passed on
unchecked, which was seen in the code and not tried: the newest timestamp of a copy, and the IDs in its
descriptor. So `recover` may blame an honest node for a write far in the future that a thief gave it.
