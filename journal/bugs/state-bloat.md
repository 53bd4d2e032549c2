# state-bloat: one store certificate swells the members' state until a reboot stops timestamps

**Status:** open.

**How it showed.** A thief registered 1,100 nodes with long labels, within every limit, and was revoked.
When one member later rebooted, it could not rejoin, timestamps stopped, and a member grew to 18 GB.

**Cause.** JSON makes the labels of one node 49 kB, one certificate may have 2,000 nodes, and records are
never shrunk (`internal/placement/nodes.go`). In that run the whole state of 72 MB was encoded on the
healthy members' loops for each ping to the one that was rejoining
(`internal/consensus/leadership/peer.go`).

**What may fix it.** Bound a node's record as it is encoded, and shrink the record of a removed node.
Raising the limit on messages does not cure it.

**Tests.** `TestOneStoreCertificateCannotKeepARebootedMemberFromRejoining` in
`internal/lab/checks/safety/node_flood_test.go` is marked as expected to fail. It fails as soon as a
backup shows the state above 8 MiB, and reboots members only if it is not.
