# outgrown-peers: a founder on an old disk leads a second group

**Status:** open.

**How it showed.** A group was grown from one member to three, as
[the recovery guide](../../docs/recovery.md) describes. The founder's `--peers` still listed only itself.
It was cut off, and rebooted onto a disk from when it was alone. It gave ID 1 again, and 936 of 3,419
timestamps were out of order. Only one member of three was damaged. Two founders of a group that has
grown from three to five can do the same.

**Cause.** The old disk and the old `--peers` agree that the founder is the whole group, so it sees an
ordinary reboot. The group lets new members vote without checking that the founder's `--peers` has been
brought up to date.

**What may fix it.** Give a new member no vote until every voter's `--peers` names it. A warning in
`status` would leave the fault as harmful as it is.

**Tests.** `TestAFounderOnAnOldDiskDoesNotLeadASecondGroup` in
`internal/lab/checks/safety/member_rollback_test.go` is marked as expected to fail.
