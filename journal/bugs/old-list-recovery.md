# old-list-recovery: an old disk does not ask a voter that joined after it was copied

**Status:** fixed.

**How it showed.** A range of five gained a voter, while only its leader heard one of the followers. A write was then
acknowledged by the leader, that follower and the new voter. The leader's disk was lost, and the follower's was put back
to before the change. It helped to elect a voter that lacked the write, and a read returned the value before. Two bad disks
of five are within P4. This was staged on storage nodes in one process, with a coordinator that kept no stamps.

**Found by** the second reader of [withheld-vote](withheld-vote.md). It is older than that fix.

**Cause.** Log recovery (`internal/store/logrecovery.go`) asked only the voters in the old disk's own list. If that had
three voters, it asked nobody.

**Fix.** Such a replica hears no sender with a later list of five or more voters from before its start, until those have
said where their logs end. It stores their answers, and votes for no shorter log.

**Cost.** A replica that missed such a change and then starts unverified takes part one round trip later. It waits
for those voters, as it already did for them to attest its disk. No format or message changed.

**Tests.** `TestAnOldDiskAsksTheVotersThatItsListLacks` in `internal/store/logrecovery_test.go`, and its mutant. In the Spin
model, `five-old-lists` holds and `no-later-voters` fails. The simulator reaches the new question in about one seed
of 15, but had not found the bug.

**Second reader.** The fix holds for lists of five. But two narrower cases were real:
[fifth-voter](fifth-voter.md) lost a write, and [later-voters-term](later-voters-term.md) gave a term two
leaders. A range could also stay without a leader, through [unaware-voter](unaware-voter.md). All three are
fixed. If nobody tells the old disk of a later list, two bad disks of five still suffice:
[outgrown-range](outgrown-range.md) is open. Nothing was staged on real processes.
