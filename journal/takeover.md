# A takeover whose work follows what changed

**Summary.** Every new leader made all 640,000 ranges report again, so at the peak load its range
map took 14 to 21 s to become complete, and repair slowed meanwhile. Now each storage node confirms
its ranges with one digest of 256 hash sums, and reports only the ranges in buckets whose sum
differs. The range map is then complete [after 346 to 486 ms](runs/takeover.md), and a repair loses
almost no time to a failover.

Followers also keep a copy of the planner's throttle and timers, and one member that has just
restarted no longer holds routes up for seconds.

## The designs

Only the last of each list was built. The others were weighed on paper.

**What a node sends.**

- *A faster flood.* Its cost stays proportional to the ranges, and frequent elections multiply it.
- *One hash for each node.* In a repair nearly every node has a range that has just changed, so
  nearly every node would report everything.
- *A hash for each range.* This is exact, but the leader would still look up 640,000 ranges.
- *A sum of fingerprints for each of 256 buckets* (built). A sum is updated in constant time. A
  digest takes 2 kB, and one difference costs about 8 reports. FNV would not do: it is nearly linear
  in its last byte, so opposite changes of health in two ranges could cancel. We use XXH64.

**What the leader does with it.** Marking each range as fresh would still touch all of them. So a
confirmation marks only the bucket, with the range map's current count of changes. A range that
changes later has a higher count, and is stale again.
[`rangemap/confirm.go`](../internal/placement/rangemap/confirm.go) has the rule.

**What P5 rests on.** A fingerprint covers bounds, epoch, term, leader, each replica's role and
health, and the size to 3.2%. Followers now keep health and sizes. A load changes too often to be
copied, so it counts as unknown: moves for load wait for 6 s, and each node reports its 32 busiest
ranges at once. The digest also says for how long, at least, each unhealthy replica has been down,
so the wait before a repair does not start again. Five mutants of these rules are caught, as is the
old one of the freshness gate.

**How the planner finds its work,** now that no report brings it each range. A planner on every
follower would triple the cost of planning. Instead the range map tells the planner of the confirmed
ranges that have a learner or an unhealthy replica. The previous leader's handoff names the other
ranges that it had queued. One pass over all ranges, at 10,000 a second, finds the rest.

**Budgets.** A new leader used to reserve budget for every copy that a node said it was running, on
top of the copies that it had found and adopted, until the whole range map was fresh. A digest lists
the learners, so that double counting now ends for each copy as it is adopted. The state of the
throttle, how long nodes have been silent, and which ranges may not move back yet all travel in a
`Handoff` that followers copy once a second. It is only advice, so it stays out of the log.

| simulated, 32 nodes and 16,000 ranges | no failover | one every 30 s |
|---|---|---|
| from a rack's death to the end of its repair | 591 s | 594 s |
| balancing onto 4 new nodes | 3,270 s | 3,289 s |

[The throttle's entry](throttle.md) has the same test on real processes. The 10 minutes that a small
range waits to be merged, and an operator's requests that have not begun, still do not survive a
failover.

## Routes after a reboot

A restarted member pulled every route again from both peers, and they from it. A new leader gave out
no route until that member had saved them all. Version vectors
([`routesync/origin.go`](../internal/placement/routesync/origin.go)) now limit a pull to what was
missed. Loading the file still takes about 3 µs a range, so a leader does not wait for a member that
is loading, and a leader that is itself loading hands over. In a trial that took about 30 ms.

I first meant to bound the wait for a majority in every case. That would have given up the rule that
one failure never leaves the successor without [every route that was given out](route-sync.md), so
only a member that is loading is excused.

**If both survivors are loading, routes wait for one of them.** The first benchmark killed a leader
every 3 s, and that is the likely reason why routes waited up to 3.7 s. It now lets the previous
victim finish, so each fault finds one member that started a second earlier.

## The first flood of 2 million ranges

**The cause is not proved.** On a3ea655 the leader lost its term in one run of one on an 8-core
virtual machine, and in none of three on the EPYC. Two of those three had a garbage collector's mark
phase of 115 and 162 ms that used little processor time, 9.5 s in, which is when the failures used
to come. The range map had two slices with an item for each range. Growing one copies tens of
megabytes, and Go cannot preempt that copy, so a collection must wait for it. One report took up to
31 ms for that reason. Both are now lists of pages, and the one run since, on the 8-core machine,
kept its term.

Against this guess, the run that lost its term logged no mark phase over 46 ms. The other suspect is
the route file's syncs, queued in front of the log's. The flood is also slower than it was: 23 s on
the 8-core machine. In a profile, corroboration took a third of the time of absorbing it, and the
digests' buckets a tenth.

On 90446a8, with the members on 10 cores of the EPYC, one flood of 2 million ranges from 1,000 nodes
took 21.5 s and kept its term. On a3ea655 it took 16.1 s just before, and kept its term too.
