# Rejoining with a disk that may be old

**Summary.** Raft assumes that votes are never forgotten and that each node exists once, and a disk
that was put back, copied or moved breaks both assumptions. We give every admitted process a random
Raft ID of its own, so that no process inherits a vote, and the members agree on a new configuration
by a unanimous two-phase commit when too few of those IDs are left to elect a leader. This closes
the five ways in which the first design gave wrong answers, at the price of two commits for each
reboot.

`internal/consensus/leadership/doc.go` teaches the protocol, and [spec/](../spec/README.md) has its
models. This entry uses three of its terms:

- A member's Raft ID is called its *voter ID*.
- The two-phase commit is a *regrouping*. It is needed after a power cut of the whole group, for
  example.
- A *rollback marker* is a file in the machine's memory that names the last write to the disk. It
  outlives the process but not a reboot, and it exposes a disk that was put back.

## How we knew that the first design was wrong

The [first design](#the-first-design-for-the-record) let a member keep its Raft ID, and tried to
prove that its disk was current. It passed 100,000 seeds of the simulator, whose storms never
recovered, moved or cloned a member. Tried from outside, it repeated timestamps in these cases. Each
is now a test in `internal/lab/checks/safety` or `internal/lab/sim/groupsim`.

| case | the guess behind it |
|---|---|
| A wiped member that listed only itself founded a rival cluster. | An empty directory means a new cluster. |
| `recover` on two survivors at once gave two leaders under one fence. | The time in seconds names one recovery. |
| A disk from just after a recovery led a second group. | A disk that may be old can be trusted to list the members that must be asked. |
| A member that was moved to another machine and back voted with its old disk. | A matching rollback marker means that this is the member's latest disk. |
| With five members, a rejoining member added up answers that were never true together. | Evidence does not expire. |

## The options

These were compared by argument and by counter-example, since all but the last fail before speed
matters.

1. **Trust no marker, and treat every start as a reboot.** This closes the case of the moved member.
   But two killed processes of three could then no longer come back one at a time, and a frozen
   original would still vote beside its clone.
2. **Have the others remember each member's latest incarnation.** With three members it works, since
   both others must have seen the move. With five, the record is on three of the four others, and
   one of those may be moved back as well. A restart would need three answers instead of none, and
   the quorum check would need a second mechanism against clones.
3. **Make the incarnation the Raft ID** (chosen). A marker that matches then proves exactly what
   Raft needs: that this is the last state of that ID. A moved-back disk or a woken original is a
   removed Raft node that has kept its promises. Five mechanisms of the first design went away: the
   barrier, the abstention, the second marker, the timer before founding, and the rule that a group
   of one yields.

The price is that a reboot costs two changes of membership, which are two commits: the old voter ID
is replaced by the new one as a learner, and that is then promoted.

## Wrong guesses in the new design

The first draft was given to the model before it was finished, and Spin or a reading by hand found
seven holes in it. All but the second need only one old disk of three.

| the draft | what goes wrong | the rule now |
|---|---|---|
| A proposal is accepted in memory. | A member adopts a proposal alone and moves away. The others regroup in a lower term, and its disk later outranks theirs. | Acceptors store the proposal's term. |
| Logs are ordered by term, as in Raft. | A voter ID from before a regrouping wins a high term with a demoted member, and its log outranks the true one. | Logs are ordered by their last regrouping first. |
| It is enough to ask every learner. | A lone voter commits without its learners, so they cannot show that its disk is old. | A lone voter with two learners never regroups. |
| The marker may match the disk's previous write. | That write may be an admission made on another machine. | Not if that write changed the voter ID. |
| Entries may follow an uncommitted demotion. | Raft commits them on the leader and the demoted member alone. | The leader proposes nothing during a change. |
| A regrouping commits all of the best log. | It commits a promotion that one voter never hears of. | An uncommitted promotion is left out. |
| A regrouped log needs only its own voters. | One member alone adopts a regrouping with two voters, and moves away. The others regroup with three. It moves back, and regroups with the voter that missed that. | Until a leader has followed a regrouping, all its participants are needed. |

A harsh storm later found that a regrouping turned a rebooted member, which was between those two
changes of membership, into an ordinary learner. The next replacement then took a group of five down
to three voters, and two lost disks stopped it. Such a member now stays first in line for its vote
(`TestAGroupOfFiveNeverComesDownToThreeVoters`).

The lone voter's rule was at first applied to three voters with two learners as well. The storm with
seed 60 then left a group waiting for `recover` after a power cut while it grew from three to five.
Such a group tolerates one old disk, as any three voters do, so the rule was narrowed.

## A reboot while one member is down

Call the members A, B and C. If C is down and B reboots, A cannot know that B and C did not commit
something without it in the moment before, which B's disk might have lost. Only a clock could rule
that out, or a commitment that was made beforehand. So after 10 s in which neither has heard from C,
A and B commit C's demotion to a learner. Every majority then has both of them, at most one of their
disks is old, and they can regroup alone even if both reboot. On real processes on a heavily loaded
machine, timestamps flowed again 0.79 to 0.84 s after the rebooted member started, in four reboots.

The price is that the demoted member and one voter are no majority. A member that only the leader
cannot reach is therefore not demoted.

## A jump of the steady clock

The group's clock advances with the leader's steady clock, so one jump of that moved time ahead by a
day. A process cannot tell such a jump from a pause, and its wall clock may jump along. So any gap
of over 200 ms is now left out of the group's clock, and given back as far as a majority of wall
clocks confirms it. Comparing the members' steady clocks would also catch a clock that runs fast,
but needs a second estimator for each peer; a clock that is up to 10% fast is already slowed by the
wall clocks.

### A gap that was lost in a change of leader

The independent check paused all three members together, and sometimes found timestamps behind by
the length of the pause for five minutes. A leader that wakes sends its time before it has heard any
wall clock, so the gap is still left out of it. A follower adopted that time and forgot its own gap.
If the leader was replaced just then, its successor had nothing to give back, and took the wall
clocks for [a large step](ceiling.md#the-clock).

| option | verdict |
|---|---|
| A follower keeps its own gap. | Not built. One whose steady clock had jumped would keep that gap until it led, and one that was not paused has none. |
| The leader sends no time until it has heard a majority. | Not built. Followers take a missing time to mean that the leader does not serve. |
| **The leader sends its gap with its time.** | Chosen. The successor gives back only what the old leader could have, and also needs a majority of wall clocks. |

An older member ignores the new field and behaves as before, so it needs no format level.

We paused groups of three real processes for 15 s, on loopback, with both builds running side by
side on five crowded cores. Time stayed behind after 7 of 341 pauses at 7fa34eb, and after 0 of 360
with this change. `TestTimeCatchesUpIfTheLeaderIsReplacedJustAfterAPause` forces the case.

**Still open:** the first majority of readings settles the gap. If one of those wall clocks is far
behind, nothing is given back, and time lags for five minutes although the third clock would have
confirmed it. In the simulator, with one clock an hour behind and members that woke up to 300 ms
apart, that happened in 97 of 200 seeds, and in 98 before this change. Keeping the gap until every
clock is heard would mend it. But while a member is down, the gap of a steady clock that had jumped
would then be kept too, and a later step of two wall clocks would be believed without delay.

## The first design, for the record

This design has been replaced, and nothing below describes today's code. A member started in one of
three states:

- **Verified.** Its disk matches a rollback marker in `/dev/shm`.
- **Unverified.** There is no marker, as after a reboot.
- **Lost.** The disk is empty, or the marker shows that it is old. That verdict is written to the
  disk, so that a reboot cannot clear it.

Only a verified member ran a Raft node at all, so there was no path on which another could vote.

### The rollback marker

The first idea was a counter of writes, and that is wrong. Put back an old disk and let it catch up,
and then put back the first disk. Its counter is higher, although it lacks the latest writes. So
each write has a random stamp, and the marker holds the last stamp. The disk also keeps the stamp
before it, in case of a crash between writing the disk and writing the marker. The marker is named
for the cluster and the member, and not for the directory. Otherwise a copy of the directory at
another path would have a marker of its own.

### Forgotten votes: three designs

The hard part is a vote or an acknowledgement that the member has forgotten, and that another member
still counts on.

1. **Put a vector of incarnations on every vote and acknowledgement,** as the original design
   proposed. A candidate must then take back a vote that it has counted, and a leader must take back
   a follower's progress. etcd's Raft allows neither. This was not built.
2. **Raise the term while rejoining,** like the prepare phase of Paxos. That is simple, but each
   reboot of a follower would force an election, and a flapping member must disturb nothing. In a
   variant, the member abstains one term ahead. That fails on paper with five members and three
   losses in a row. This was not built.
3. **Use a barrier** (chosen). When the leader hears of a member's new incarnation, it notes its own
   next log index. Once that index is committed, which the rejoining member cannot have helped with,
   the leader sends it its state. This one rule does three things. It proves that the leader is
   still the leader. The state covers every acknowledgement that the member forgot, so Raft's record
   of its progress stays true. And a candidate that holds a forgotten vote asked for it before the
   barrier existed, so its log lacks the barrier, and a majority now refuses it. A new ceiling is
   committed every 250 ms anyway, so nothing extra is written.

When there was no leader, a rejoining member needed the log of **every** voter. It took the best log
and the highest term, and abstained in that term. It refused to go on if a majority was lost.
Replies were addressed to one incarnation, so none that was meant for a dead process counted.

The cost was that the group waited for `meridian recover` if one of three members was gone for good
and another rebooted. The rebooted member's disk might have been put back, and no protocol can tell
that case from an ordinary reboot.

### What the simulator found

No seed showed this protocol giving a wrong answer. Its first 3,000 seeds did leave groups stuck:

- **The leader admitted nobody.** Admissions were carried by pings, and a ping went only to a peer
  that had been sent no other message for 50 ms. But heartbeats go every 10 ms. Groups of three hid
  this, because every voter answers there anyway.
- **A new group elected a leader before all its founders had written their disks.** One wiped disk
  then made a majority empty. Our first reaction was to excuse that in the simulator's checks. We
  took that back and fixed the system, so founding got two steps.
- **A deposed leader told a new member that it did not belong to the group,** and that member
  exited. A member then had to be refused for longer than a lease before it believed that.
- **A power cut just after a removal** left the other members waiting for the removed one. The
  commit index is now written to disk at once.

One more fix was needed: a leader whose disk lagged turned away a member that its followers had
already added. A run of 100,000 seeds, with 487,081 leaderships and 115 million answers, then passed
at c5c5678.

### A member whose `--peers` lists only itself

A group that grew from one member may leave that member with a `--peers` that lists only itself. If
it was wiped, it waited 300 ms for a call from another member, and then founded a rival cluster. A
longer wait would slow every first start, and would still be a guess. Two things were built instead.

- **A second marker** said that this member has peers. The rollback marker could not say so, because
  it is named for the cluster, which an empty disk does not know. The second was named for the
  member *and its directory*. Otherwise nobody could found a new cluster at an address that an old
  one had used since the last reboot. At first it was named for `--peers`. It then missed a member
  of three that is wiped and is given a list of one by mistake, as the independent check showed.
- **A group of one yielded** when a member of another cluster called it as one of its own. It marked
  its log as lost. Exiting would not do, since it would serve again at each restart. Nor would
  joining the caller, which may be a leftover while this log is the true one. The price was that
  such a leftover stopped a true group of one until `meridian recover`. A larger group still yielded
  only if a majority of its members disagreed with it.

The independent check then got 62 repeated timestamps, by delaying the other members' calls for a
mere 400 ms after a reboot. So the wait was made longer after all: 5 s, for a member that other
machines can reach. That was a margin, and no proof.

A wipe, a reboot and a longer partition together still founded a rival cluster, which served for as
long as the partition lasted. Such a start is the same in every byte as a first start, so only
another command line could close the hole: a flag for founding, or a restart before `member add`. At
the time we preferred to keep one command line, and growth without a stop, and the member's log
asked for the longer list. Founding has since become explicit, with `meridian init`.
