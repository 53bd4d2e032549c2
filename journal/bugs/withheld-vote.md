# withheld-vote: a range of five elects nobody, because of a voter that has been removed

**Status:** fixed.

**How it showed.** A voter was being removed, and was the only follower to get the leader's last entry.
The leader's disk was lost, and another voter rebooted. It asked where the others' logs end, and then
voted for no shorter log. The removed voter destroyed its replica, and the three healthy voters that
were left had no leader two minutes later. Nothing would have ended that.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** `mayElect` in `internal/store/logrecovery.go` held each answer against every candidate for
good, unless its node was given up. But an answer may name an entry that was never committed.

**Fix.** A replica that withholds its vote asks that node again, and takes a lower answer in place of
the first. The protocol allows any delay before an answer, so a later one is as good. A node whose voter
was removed now answers with the committed entry that it keeps from the removal, where it used to
answer with nothing.

**What failed.** To ignore a voter as soon as it has left the list is not enough, since the replica that
withholds its vote may never have heard of the removal.

**Cost.** At most one more question to each such voter every half second, while a vote is withheld. If
the removed voter's node is down, the vote waits until it returns or is given up. A range
whose voters have all lost a committed entry that a removed one names now stays without a leader, where
it used to go on without the entry. No format changed.

**Tests.** `TestARemovedVotersLongerLogDoesNotWithholdAVoteForGood` and
`TestARemovedVoterStillNamesACommittedEntry` in `internal/store/logrecovery_test.go`. The first delivers
the leader's last message by hand. In the Spin model, `removal` holds, and `withheld-vote` fails without the second answer.

**Second reader.** A second answer is one that the first could have been, so it opens no new way to lose a
write. The simulator runs this code, and withheld a vote in 191 of 400 fresh seeds with five voters, but it
had not found the bug. The Spin model had neither second answers nor removed voters, and has both now. A replica that is removed
on the word of a copy keeps no entry, so its node answers with nothing, as 0.1.0 does. The reading turned up
an older hole, [old-list-recovery](old-list-recovery.md). Nothing was staged on real processes.
