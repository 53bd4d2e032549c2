# removed-member-warning: a removed member is reported as a lost relay

**Status:** open.

**How it showed.** A running member was removed from a cluster that had never had a relay. `status`
called the cluster degraded, said that the leader got no more reports from a relay at that address, and
advised starting it again. That breaks P9.

**Cause.** The member sends a few more reports before it learns of its removal. It is no longer in the
list of members, so those pass for a relay's (`internal/tso/frontend/report.go`).

**What may fix it.** Drop a report that comes on a member's session from an address that is no longer a
member's.

**Tests.** `TestRemovedMemberIsNotReportedAsALostRelay` in
`internal/lab/checks/drill/removed_member_test.go` is marked as expected to fail.
