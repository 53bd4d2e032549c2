# declared-size: one copy to each node stops every range for good

**Status:** open.

**How it showed.** A thief sent each node an empty copy that declared 2^62 bytes. With the thief revoked
and all nodes restarted, 36 of 36 ranges served nothing.

**Cause.** A node adds the `Declared` sizes of its replicas to the disk use in its heartbeats
(`internal/store/session.go`). The coordinator refuses a heartbeat whose sizes are absurd, so the node's
lease runs out, and the node does not log why. Any node takes a copy from the thief, as
[false-merge](false-merge.md) explains.

**What may fix it.** Ignore declared sizes outside a cluster that was laid out for a benchmark, and log a
refused heartbeat.

**Tests.** `TestOneStoreCertificateCannotCutEveryOtherNodeOffFromTheCoordinator` in
`internal/lab/checks/safety/forged_messages_test.go` is marked as expected to fail.
