# replaced-group-returns-with-routes: members that a `restore` had replaced gave old routes

**Status:** fixed.

**Found by** [a model's attempt to break the recoveries](../runs/breaking-lookups-and-refusals.md), on the real programs. The same code is in 34cd99f6.

**How it showed.** All three members were stopped, and `restore --switched-off` ran on another machine. It heard every keeper, so it asked for nothing more. The new group split a range.
The old members then started on their disks, without a reboot and cut off from the rest. They gave no timestamps, but gave gateways 1,436 routes with an old epoch in 38 s.
A storage node refuses such a route, so no data was wrong.

**Cause.** A group that hears all its members takes that to show that none has begun a recovery. But a restore needs no member. Timestamps were safe because a group
that has been without a leader marks its log as unproven, and [the check for routes](replaced-majority-gives-routes.md) did not read that mark. A reboot hid the bug, since it changes the voter IDs.

**Fix.** Hearing all members counts for nothing while the log is unproven.

**Cost.** After all members have restarted, gateways' lookups wait for over half of the keepers, as their timestamps already did.

**Tests.** `TestMembersThatWereAllOffGiveNoRoutesWithoutTheKeepers` in `groupsim`, with a mutant in `internal/roll`. No model covers this: `spec/roll.pml` has no restore.
