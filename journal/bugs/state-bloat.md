# state-bloat: one store certificate swells the members' state until a reboot stops timestamps

**Status:** fixed in part. A member now rejoins, but the state can still be swollen for good.

**How it showed.** A thief registered 1,100 nodes with long labels, within every limit, and was revoked.
When one member later rebooted, it could not rejoin, timestamps stopped, and a member grew to 18 GB.

**Cause.** JSON makes the labels of one node 49 kB, one certificate may have 2,000 nodes, and records are
never shrunk (`internal/placement/nodes.go`). The whole state of 72 MB was then encoded on the healthy
members' loops, for each ping to the one that was rejoining.

**Fix.** A large state is now sent in pieces, and not with each ping.
[regroup-large-log](regroup-large-log.md) describes that change and its cost.

**What may fix the rest.** Bound a node's record as it is encoded, and shrink the record of a removed
node.

**Tests.** Both are in `internal/lab/checks/safety/node_flood_test.go`.
`TestOneStoreCertificateCannotKeepARebootedMemberFromRejoining` passes.
`TestOneStoreCertificateCannotSwellTheMembersState` is marked as expected to fail: 300 nodes make a
backup of 19 MB.
