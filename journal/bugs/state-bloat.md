# state-bloat: one store certificate swelled the members' state until a reboot stopped timestamps

**Status:** fixed.

**How it showed.** A thief registered 1,100 nodes with long labels, within every limit, and was revoked.
When one member later rebooted, it could not rejoin, timestamps stopped, and a member grew to 18 GB.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** JSON makes the labels of one node 49 kB, one certificate may have 2,000 nodes, and records are
never shrunk (`internal/placement/nodes.go`). The whole state of 72 MB was then encoded on the healthy
members' loops, for each ping to the one that was rejoining.

**Fix.** A large state is now sent in pieces, and not with each ping.
[regroup-large-log](regroup-large-log.md) describes that change and its cost.

A node's labels and version may now take 2 KiB as JSON, and its address 256 bytes. A node may keep longer
ones that 0.1.0 has recorded, and such labels are dropped when it is removed.

**Cost.** A new node with over 2 KiB of labels is refused. The record of a node that was removed under
0.1.0 is not shrunk.

**Tests.** `TestOneStoreCertificateCannotSwellTheMembersState` and
`TestOneStoreCertificateCannotKeepARebootedMemberFromRejoining` in `internal/lab/checks/safety`, and
`TestANodesRecordIsBoundedAsItIsEncoded` in `internal/placement`. The second no longer gets a large state,
for which see the tests of regroup-large-log.

**Second reader.** The code was read, and the tests of the limit run again. Nothing was found. A node with over 2 KiB of
labels counts as new if a restore has forgotten it, and must then shorten them.
