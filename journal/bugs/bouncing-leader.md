# bouncing-leader: leadership keeps moving, because whoever leads is slow

**Status:** fixed.

**How it showed.** On real machines, with 504 storage nodes and 4 million ranges, the leader handed over 23 times in 14 minutes, also
with no gateway at all. Most reasons named a round trip of 4 to 18 ms to the leader. Each move made every range report again. No answer was wrong.

**Cause.** The leader takes every report, so it answers polls later than its followers, in bursts. [The old guard](../sick-links.md)
raised the margin only if the successor looked slow within 3 s. It had four holes:

- 3 s of calm between two bursts counted as help, and 10 s erased the margin. An idle group counted as calm.
- An election between two handovers hid the first.
- The storage nodes' own 50 timestamps a second counted as load.
- A new leader is slowest while the ranges first report, which was when it was judged.

**Fix** (`linkmap/backoff.go`). Whether the successor looks well is the wrong question, since it may be between bursts. What tells the
two causes apart is the old leader: a sick machine stays slower than its successor. So every handover for slowness raises the backoff at
once, and only 0.6 s of such evidence in the next 4 s takes that back. The margin becomes three times the gain. A smaller gain still
counts once it has lasted for 15 s, then 60 s, and so on. A leader that is settling gets the same patience, a nearly idle group needs a
gain of 15 ms, and a leader that does not answer goes at once.

| handovers in 10 simulated minutes | before | after |
|---|---|---|
| leading costs 4 to 18 ms for 2 s in every 15 s, with an election each minute | 35 | 1 |
| leading always costs 20 ms | 3 | 4 |

**Cost.** A fault that ends within a second of its handover looks like the cost of leading. For the next 10 minutes, a leader that is less than three
times as slow then stays for 15 s. The fix has not run on real machines. The same run had 13 other changes of leader, some on purpose,
and this does nothing about elections.

**Tests.** `TestLeadershipStaysThoughLeadingIsSlowInBursts` and the others in `internal/consensus/linkmap/backoff_test.go`.

**A second reading** of `linkmap/backoff.go`, by a model, found that a handover which failed kept its rise, so that a sick leader stayed for 15 s, and then for 60 s.
The rise is now taken back (`TestAHandoverThatFailsRaisesNoBackoff`). A member that restarts still forgets the backoff.
