# suspended-range: a range that was suspended whole wakes with its lease

**Status:** open.

**How it showed.** All three nodes of a range were suspended with their clocks, as a hypervisor does, and
the range was rebuilt elsewhere. They woke where gateways could reach them and the coordinator could not.
They acknowledged a write that the rebuilt range does not have, and a new snapshot read a balance that
had since been overwritten.

**Cause.** A node's lease runs on its own monotonic clock (`internal/store/bancheck.go`). If that stops
on all of a range's nodes, none of them knows that time has passed.

**What may fix it.** A transaction's timestamp carries the oracle's time, so reads could be checked
against it as writes are. Raw requests carry no time, and would need the coordinator's word each time.

**Tests.** `TestARangeThatWasSuspendedWholeDoesNotServeBesideTheRebuiltOne` in
`internal/lab/checks/safety/rebuild_assumptions_test.go` is marked as expected to fail.
