# One rule for a voter that is put back with its memory

Six patches in a row kept timestamps in order after such a rollback, and each left a neighbouring hole, most lately [rare-rollbacks](bugs/rare-rollbacks.md).
One rule now replaces them: a member counts a peer's word only if it has itself learnt all that the group had decided when their present contact began.
It holds in [Spin](../spec/putback.pml), and most double failures end sooner than they did.

## The invariant

Every safety argument here says that two majorities share a voter, which remembers the first when it joins the second. A rollback at time T breaks only that step, for one voter,
and only for what it said before T. So it is enough that **whoever counts that voter's word after T knows all that was decided before T, or starts above it.**

Nobody can see T. But a rollback of 2 s moves the offset between two processes' running times by 2 s, so an unbroken series of messages with one offset, a *contact*, began after T.
`leadership/contact.go` follows those, `doubt.go` has the rule and the three ways to learn, and `canvass.go` applies it to votes.

| it replaces | which missed |
|---|---|
| Floors if the log is 2 s old, with an exception for the reserve | a member that had missed less |
| A floor for the term if a voter's time is behind | the same |
| A doubt that ended once the others showed the leader's term | that a refused vote raises the term too |
| A doubt of a restarted voter with a shorter log | one that caught up elsewhere first, and one whose clocks the hypervisor had set |
| A mark on doubted voters in each grant, and catching up before taking the time | a second deposed leader |

## Options

| option | built | result |
|---|---|---|
| End the doubt once the others have the leader's entries | no | Mends the four seeds. But the leader's first append can erase a committed entry from a member that does not know it to be committed. So the vote itself must not count. |
| Floors at every election and takeover | no | Every failover would move time by 3 s, and end the reserve. |
| A voter in doubt rejoins with a fresh ID | no | A cut of 2 s beside a dead member would need an operator. |
| The leader certifies each follower as intact up to a time | no | It needs a second group clock, since the first is stepped. |
| **Contacts, and what each member has learnt** | yes | It compares no group clocks, and a member that was put back doubts everyone by the same rule. |

## What the model and the reading found

- The first version counted a doubted voter's bound, on the argument that its holder is deposed anyway. Spin refuted that: the claimant promises last, so it still supports
  the holder while a forgotten promise is on its way (`no-doubt-of-bounds`).
- With five members, a silent one may hold a vote or promise that the victim has forgotten, and complete a majority later. So a doubt lasts 2 s if two voters are left out.
- A poll that reached the victim 0.5 s after it reached the leader hid 0.5 s of the rollback. The tolerance now shrinks as a check ages, and one of over 1.9 s must be made again ([now 1.5 s](bugs/racing-clock-beside-late-messages.md)).
- A second reading, by a model with a storm of its own, found an older hole. After a floor, a member whose committed entries were lost still acknowledged them, since Raft
  does not compare those, and so it seemed to have stored a new era. An acknowledgement now names its entry's term.
- The same reading found a leader that was put back and then corrected its time by the wall clocks, after which its replies counted. A wall clock is now a word like any other.
- The same reader's `TestFlipStorms` found that a pause of the third member could hide a rollback of about the same length. The two cancelled out in the contact's offset, and the floor left the
  pause out. A long pause now ends a contact outright, and floors cover up to a minute of pauses that the wall clock confirms. Counting those in the kept time itself broke three tests of pauses and jumps.
- A quick restart must not end a contact, or it would cost an election beside a dead member. Each write therefore records its process and running time.

## What it costs

These are medians of 15 simulated runs, from the end of the fault until a quorum check passes. In the first six rows, one member of three is dead.

| fault | before, ms | after, ms |
|---|---|---|
| A follower restarts within 50 ms | 12 | 20 |
| A follower restarts after 1 s | 150 | 19 |
| A follower restarts after 3 s | 149 | 85 |
| A follower is paused for 2 s | 401 | 201 |
| The leader is paused for 3 s | 518 | 506 |
| The two are cut apart for 3 s | 18 | 84 |
| The leader dies as a cut of 3 s heals | 136 | 76 |
| All three are cut apart for 3 s | 13 | 21 |
| The leader is frozen | 16 | 16 |
| The leader crashes | 1 | 1 |
| The leader crashes while one link is cut | 8 | 8 |

Of the 84 ms, 60 are a wait for the third member, which may have commits that a floor would lose. The peak load was not run.

`TestAFollowerCatchesUpThoughTheLogIsCompactedDuringEachTransfer` began to fail, and turned out to fail in 21 seeds of 28 without this change too. The leader kept sending entries
to a follower that was still fetching the state, and they starved that transfer. It now sends empty appends meanwhile.
