# Rejoining with a disk that may be old

**Problem.** Raft assumes that votes and acknowledgements are never forgotten. A disk that was put back has valid
checksums and has forgotten both. With the safeguard edited out, the simulator breaks a promise within its first
seeds (`TestEachMissingSafeguardIsCaught`).

A member starts as one of three things. **Current**: its disk matches a mark in `/dev/shm`. **Unproven**: there is no
mark, as after a reboot. **Lost**: the disk is empty, or the mark exposes it, which is then written to the disk so that a
reboot cannot clear it. Only a current member has a Raft node at all, so there is no path on which another could vote.

## The mark

A counter was the first idea, and is wrong: put back an old disk, let it catch up, then put back the first one, whose
counter is higher. So each write has a random stamp, the mark is the last stamp, and the disk also keeps the one before,
for a crash between the two. The mark is named for the cluster and member, not the directory, or a copy at another path
would bring its own.

## Forgotten votes: three designs

The hard part is a vote or acknowledgement that the member has forgotten and someone else still holds.

1. **Incarnation vectors** on every vote and acknowledgement, as the design proposed. A candidate must then take back
   a vote that it has counted, and a leader a follower's progress. etcd's Raft allows neither. Not built.
2. **Raise the term** while rejoining, like a Paxos prepare. Simple, but each reboot of a follower would force an
   election, and a flapping member must disturb nothing. A variant that abstains one term ahead fails on paper with
   five members and three losses in a row. Not built.
3. **A barrier** (chosen). When the leader hears of a new incarnation, it notes its next log index. Once that index is
   committed, which the silent member cannot have helped with, it sends its state. This one rule does three things.
   It proves the leader current. The state covers every acknowledgement that the member forgot, so Raft's record of its
   progress stays true. And a candidate that holds a forgotten vote asked for it before the barrier existed, so a majority
   now refuses its log. The ceiling supplies an entry every 250 ms, so nothing extra is written.

Without a leader, a member needs the log of **every** voter, takes the best log and highest term, and abstains in that
term. It refuses if a majority is lost. Replies are addressed to an incarnation, so none meant for a dead process counts.

The cost: with one of three members gone for good and another rebooted, the group waits for `meridian recover`. No
protocol can tell that reboot from the hard case.

## What the simulator found

No seed has shown this protocol giving a wrong answer. Its first 3,000 seeds did leave groups stuck:

- **The leader admitted nobody.** Admission rode on greetings, which were sent only to a peer that had had no other message
  for 50 ms; heartbeats go every 10 ms. Groups of three hid it, since every voter answers there anyway.
- **A group elected before all founders had a disk.** Then one wiped disk made a majority empty. Our first reaction was to
  excuse that in the judge; we took that back and fixed the system. Forming now has two steps.
- **A deposed leader told a new member that it was a stranger**, and it exited. Refusals must now outlast a lease.
- **A power cut just after a removal** left the rest waiting for the removed member. The commit index is now written at once.

A run of 100,000 seeds, with 487,081 leaderships and 115 million answers, then passed at c5c5678, after one more fix: a leader
whose disk lagged turned away a member that its followers had already added.

## A list of one

A group that grew from one member may leave that member with a `--peers` of one. Wiped, it waited 300 ms for a call and
then founded a rival cluster. A longer wait would slow every first start, and still be a guess. Two things were built instead.

- **A second mark** says that this member has others. The first could not: it is named for the cluster, which an empty
  disk does not know. This one is named for the member *and its directory*, or nobody could found a new cluster at an address
  that an old one had used in this boot. At first it was named for `--peers`, and so missed a member of three that is wiped and
  then given a list of one by mistake. The independent check showed that.
- **A group of one yields** when another cluster's member calls it as its own. It marks its log as lost. Exiting would not do,
  since it would serve again at each restart, and neither would joining the caller: that may be a leftover, and this log the true one.
  The price is that such a leftover stops a true group of one until `meridian recover`. Larger groups still need a majority of quarrels.

The independent check then got 62 repeated timestamps from a mere 400 ms of delay after a reboot. So the guess was made longer
after all, 5 s, for a member that other machines can reach. That is slack and no proof.

A wipe, a reboot and a longer partition together still found a rival, for as long as the partition lasts. That start is the same in
every byte as a first one, so only another command line could close it: a flag for founding, or a restart before `member add`.
We kept one command line and growth without a stop, and the member's log asks for the longer list.

## What cannot be detected

A majority rolled back together and rebooted. A machine restored along with its memory. One member wiped while another is
put back and rebooted, which looks like a power cut with one failed disk. The last guard is in the client, which refuses
a timestamp below one that it has seen.
