# false-leader-stall: two changes of membership made a node apply everything in one turn

**Status:** fixed.

**How it showed.** A thief sent each node of another range one message. It held a lock of 8 MB, 100,000
heartbeats that read it, and two changes of membership. That other range answered no read for over 30 s.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A node defers costly entries. But a replica may be at most one change of membership behind its
log, so a second change made it apply all entries up to the first in one turn
(`internal/store/deferral.go`).

**Fix.** A follower takes no entries from a change on, while its log has an earlier one that is not
applied. It applies at most 8 entries out of turn to get there. The read above now takes under 0.5 s.

Two siblings were seen in the code, and mended. A false leader could leave both changes uncommitted, and
the replica applied everything when it next woke. And a notice of removal could have it apply its whole log
up to a split. It now does that one time slice at a time.

**Cost.** A follower that is behind in applying has the second change sent to it again, after a heartbeat.

**Tests.** `TestOneStoreCertificateCannotStallARangeThatItHasNoReplicaOf` in `internal/store` and, on real
processes, in `internal/lab/checks/safety`. `TestSecondChangeOfMembersWaitsUntilTheFirstIsApplied` and
`TestApplyingItsOwnLogTakesAReplicaOneSliceAtATime` in `internal/store`.

**Second reader.** A replica whose log has two changes, as 0.1.0 could leave it, may now need several tries
to wake. A copy that came meanwhile took it to lack the copy's entry, and could replace later entries that it
had acknowledged. The entry is now looked up on the disk. That was shown on one node, and not on real processes
(`TestACopyDoesNotReplaceALongerLogThatIsStillWaking`).
