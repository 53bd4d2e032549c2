# outgrown-peers: a founder on an old disk leads a second group

**Status:** fixed.

**How it showed.** A group was grown from one member to three, as
[the recovery guide](../../docs/recovery.md) describes. The founder's `--peers` still listed only itself.
It was cut off, and rebooted onto a disk from when it was alone. It gave ID 1 again, and 936 of 3,419
timestamps were out of order. Only one member of three was damaged. Two founders of a group that has
grown from three to five can do the same.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The old disk and the old `--peers` agree that the founder is the whole group, so it sees an
ordinary reboot. The group lets new members vote without checking that the founder's `--peers` has been
brought up to date.

**Fix.** Members tell each other how long their `--peers` is. The leader gives no vote that would make a majority
of an earlier list a minority of the voters, until each remaining member of that list runs with a `--peers` that
is long enough to make it ask the others (`outgrownBy`). So the third vote of a group of one waits for a restart
of the founder, and the fifth of a group of three for a restart of all three. Until then the new members cannot
serve without the old ones, so there is no second group. `member add` and `status` name the members to restart.

Until that restart, the group is no safer than before it grew. Old disks can lose it commits, but repeat no
timestamp or ID ([members-rolled-back](members-rolled-back.md)).

**What failed.** On paper, three ways to spare the restart. Whatever the group writes is undone with the disk.
To refuse a lone member's regrouping would stop a group of one at every reboot. And to wait until all three
founders have stored the growth misses disks from a time when one of them was demoted.

The assumption that remains is that nobody starts a member with its short `--peers` again, or starts a removed
founder on an old disk. That cannot be told from a reboot of the small group ([short-peers-again](short-peers-again.md)). A group that grew under 0.1.0 keeps
its votes, and its `status` is degraded until the restarts are done.

**Second reader.** Real groups grew from one to three to five as the guide says, under TLS and from a founder of
0.1.0, and `torture` passed its faults that change members. Two things were mended. A group of two has one voter
just after a `recover`, but never had a list of one. It could grow to three without a restart, and that disk then
led a second group. That state now counts as an earlier list, as below
(`TestARecoveredMemberWhosePeersAreOutgrownLeadsNoSecondGroup`). And `member add` could name the wrong member
for a restart (`TestMemberAddNamesOnlyTheMembersThatMustRestart`).

**The same gap in every even group.** The simulator then showed a second group in three more ways: a group of two
or of four lost a voter to `member remove` while a new member had yet to vote, or a member of four had merely
rebooted. In each, an even group lacked a vote, and so could regroup with a smaller majority than any of its lists
suggested. Whenever such a state ends, its voters are now recorded as an earlier list (`listsWithVoters`). That
took the place of the special case for a recovery. Release 0.1.0 records none, so a group that was even under that
release is safe only once its members run with the full `--peers`.

**Second reader of that.** Nothing was found. Only an even group can lack a vote in this way, and the new lists are plain
text to 0.1.0. A real group of four was founded under 0.1.0, upgraded with reboots in between, taken back to 0.1.0 through
a power cut, and upgraded again. Its fifth vote then waited for the restarts, as it should.

**Cost.** Growing from one to three, or from three to five, now takes a rolling restart. So does the last vote
after a `recover`, if the restart was never made. In a group that has grown, an old member that is down, or runs
0.1.0, holds such a vote back until it is heard, upgraded or removed. Replacing a member of a group of three, or
of one that began as five, needs nothing. A group of two or four that has lacked a vote needs the restart before it
grows. Messages between members and the status have one new optional key each.

**Tests.** `TestAFounderOnAnOldDiskDoesNotLeadASecondGroup` in `internal/lab/checks/safety`. In
`internal/lab/sim/groupsim`, `TestFoundersWhosePeersAreOutgrownLeadNoSecondGroup`,
`TestTheLastVoteIsGivenOnceEveryOutgrownMemberHasRestarted`, `TestAnEvenGroupThatLackedAVoteLeadsNoSecondGroup`,
`TestAGroupOfFourThatReplacedAVoterIDLeadsNoSecondGroup` and three mutants. The rule
only withholds a promotion, which the model already lets a leader do.
