# removed-member-warning: a removed member is reported as a lost relay

**Status:** fixed.

**How it showed.** A running member was removed from a cluster that had never had a relay. `status`
called the cluster degraded, said that the leader got no more reports from a relay at that address, and
advised starting it again. That breaks P9.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The member sends a few more reports before it learns of its removal. It is no longer in the
list of members, so those pass for a relay's (`internal/tso/frontend/report.go`).

**Fix.** A member's reports say that they are a member's, and such a report is dropped unless its address is in
the group. The session could not tell, since without TLS every frontend passes for a member. This also covers a
removed member that is started again, and one that starts before it is added.

**Second reader.** After a live and a dead member had been removed from real groups, with and without TLS, `status`
was healthy. Nothing was found.

**Cost.** Reports have one new optional key. A removed member of release 0.1.0 can still pass for a relay.

**Tests.** `TestRemovedMemberIsNotReportedAsALostRelay` in `internal/lab/checks/drill`.
