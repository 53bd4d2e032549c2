# short-peers-again: a founder with its old disk and its old `--peers` leads a second group

**Status:** open. No fix is possible, for the reason below.

**How it showed.** In the simulator. A group grew from one member to three, and the founder was restarted with all
three in `--peers`. It was then cut off, and rebooted with both its first disk and its first `--peers`, as from an old
image of its machine. It served beside the others until one of them reached it.

**Found by** the review of 0.1.0. It is what remains of [outgrown-peers](outgrown-peers.md), and two tests used to
erase it from their record.

**Why no fix can reach it.** That process has the same disk, the same command line and the same messages as after a
reboot of a group of one, which must serve. Nothing on its machine names another member. The same goes for two
founders of a group that has grown from three to five, if the third is cut off with them, or had no vote on their disks.
The floors keep it from repeating a timestamp or an ID while
the clocks are right, but the two groups' timestamps are out of order.

**Second reader.** The argument holds while a group may grow, and a group of one serves after a reboot without an
operator. Only giving up one of those would close it. Storage nodes and gateways that have seen the true group cannot
help, since the founder need not reach any of them.

**What avoids it.** Destroy the images of a member's machine from before the group grew, or start the group at its full
size.

**Tests.** `TestAFounderWithItsOldDiskAndItsOldPeersLeadsNoSecondGroup` in `internal/lab/sim/groupsim` is marked as
expected to fail. `TestAnOnlyVoterStopsWhenAMemberThatItNeverKnewCalls` shows that the harm ends within a second of contact.
