# regroup-large-log: no leader after a power cut, if a log was slow to send

**Status:** fixed.

**How it showed.** After a power cut all members ran on intact disks, and never elected a leader. A log of
217 kB at 10 Mbit/s was enough, or 1.2 MB at 100 Mbit/s, or 400 rules on loopback. With 320 storage nodes a
log has 0.3 to 1 MB. `meridian status` said to start members that were running.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The protocol took every log and state to be small. A log went whole over TCP, its sender's pings
overtook it as datagrams, and an overtaken message was ignored. Each ping had the log encoded and sent again,
and one of over 64 MiB could never be received. Admissions and Raft's snapshots were sent in the same way.

**Fix.**
- Evidence is now the state that a log adds up to, without its records unless they are few. That is about
  1 kB. It counts although it was overtaken, if its sender is the same process with the same disk state.
- A large state is only offered. The member that needs it fetches it from one peer, in pieces of 4 to 256 kB
  that are sized to the link (`leadership/transfer.go`). That goes for an admission, for a snapshot, and for
  the best log, which only the proposer needs. No large state is encoded or decoded on a member's loop.
- Three siblings were mended. A member keeps the entries after a state that is being fetched, or a slow
  follower might never catch up. A large batch of entries is repeated with backoff, and not for each
  heartbeat. Adding up a log copies the table of records once, and not for each entry.

A fetched state is used as if it had come late in one message, which the models in `spec/` already allow.

**Second reader.** 500 ordinary storms ran on fresh seeds over links of 5 Mbit/s to 1 Gbit/s, and 25 hard ones
with large states. Real groups that mixed 0.1.0 with this release, in either majority, kept their rules, IDs
and order through reboots, power cuts with a wiped disk, and a return to 0.1.0. The three light tests passed
25 times each on crowded cores. Nothing was found.

**Cost.** Nothing on the path of a timestamp. Messages between members have new optional keys, and the disk's
format is unchanged. A state of over 2 kB takes at least one more round trip to send. A member of release
0.1.0 is still sent everything whole, so the bug is gone only once all members have been upgraded. A rebooted
member still fetches the whole state, though its own disk may have most of it.

**Tests.** `TestAFullSizeGroupComesBackAfterAPowerCut` in `internal/consensus/leadership`. On real processes,
in `internal/lab/checks`: `TestAGroupComesBackFromAPowerCutOverASlowLink`,
`TestAGroupComesBackFromAPowerCutWithALargeLog`, `TestMembersOf320NodesComeBackAfterAPowerCut` and
`TestMembersOfAnOldClusterComeBackAfterAPowerCut`. The group simulator can now give messages a cost by their
size, and compares the members' records. `large_state_test.go` there has a scenario and a mutant for each
rule above, and hard storms in which every state travels in pieces.
