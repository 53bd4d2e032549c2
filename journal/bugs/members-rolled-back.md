# members-rolled-back: members that are all put back to one snapshot repeat IDs, and are not obeyed

**Status:** open.

**How it showed.** The volumes of all three members were put back to one snapshot, and the members were
rebooted. Many operators would try that before `meridian restore`. The storage nodes ran throughout. The
group then gave IDs a second time. The nodes refused all of its commands, while `status` said that this
passes within seconds.

**Cause.** To the members this is a power cut, so they regroup at the old log's term and IDs
(`internal/consensus/leadership/regroup.go`). That term is below the fence that the storage nodes have
stored.

**What may fix it.** `meridian recover` derives floors for IDs and terms from the time. If every
regrouping did so, this fault would repeat no ID and be obeyed, without having been detected. The same
would serve [two-old-while-growing](two-old-while-growing.md) and
[only-voter-old-disk](only-voter-old-disk.md).

**Tests.** `TestMembersThatAreRolledBackTogetherRepeatNoIDAndAreObeyed` in
`internal/lab/checks/safety/member_rollback_test.go` is marked as expected to fail.
