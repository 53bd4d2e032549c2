# Fault tests that were changed

A fault test that fails is a reason to fix the system. It may be changed only if it was itself wrong, and only for one
as strict. Each change below was reviewed by someone who did not write the change.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| Torture stops forging steps before it judges storage nodes, and has 8 times the budgets (436d65f) | Yes. It wanted every range at rest in one pass while it forged seven changes a second, and in 60 s where the budgets allow 77. | Yes, and stricter in the rounds where forging stops at once. |
| The same commit cut `repair_wait` from 5 min to 2 s | No: neither failure called for it. | **No.** The planner replaced a stuck replica that used to have to recover by itself. Now the first half of each run has the default wait, and the second the short one. |
| The failover test of routes lets the stale member lead first (ce9b95c) | Too weak: a second wait could hide the missing one. | Stricter, with the same assertions. Its mutant was caught 5 times of 5. |
| The command test drains before it kills a node (7a27a1d) | **No.** It had found a drain that stood still for 30 s. | **No.** See below. |
| The drill for PD's 2576 sets clocks an hour behind, not ahead | Yes. Its own clocks broke the check that timestamps are near the true time. | Yes. The restore is still an hour behind the last write, and the drill fails when the storage nodes' timestamps are left out of the floor. |
| The storm of membership changes took back only members that had stopped | In part. A member that was rightly told to stop may do so just after it is added again: 4 seeds of 400. | **No.** Every other check had lost the case too. It takes back running members again, and excuses only that exit, of that process. 400 seeds pass. |
| `failover-flood` exempts ranges without a majority (fb8990c) | Yes. No planner may touch them. | Yes. The exemption is read from the simulated truth, unsafe steps are judged apart, and the ranges must heal once a node is back. |
| The simulator's lease and witness mutants are caught by set scenes, not by storms (11e0bde) | Yes. Whether P1 or P2 was reported first depended on which seed finished first. | Nearly. The scenes still demand P1, but nothing showed that the storms catch them. Now both must. |
| `bench repair` ran the bank at 150 transfers a second, not 300 (5ffd684) | Not shown. It was saturated before any fault, but on a swamped machine, where 150 was saturated too. | **No.** Half the load is easier to protect. The default is 300 again, and [budgets.md](budgets.md) says which rows were at 150. |
| The independent check keeps its disks in memory | In part. The shared disk stalled for 10 s under every node at once, a fault that no scenario had planned and no time limit allows for. | **No.** The limits are the same, but a sync takes no time, so few kills land in one. So its [last round](independent-check.md) ran on real disks again, like its first. |
| It lets a new cluster's first range have fewer than three voters | Yes. That range is documented to start with one replica. | Yes. Only the very first epoch is exempt: after any split or change, the check applies. |
| It counts balancing on a partial view as a false document, not under P5 | Yes, in its label: P5 is about ranges and targets that have not reported. | Yes. Those still fail under P5, the balancing still fails the check, and it watches for 30 s instead of 9. |
| Panics no longer end the storms' search (88e6ee8) | Yes. It stopped at five failures, and on 2 cores those of the mutant that votes with an old disk were all Raft's panics, so the verdict depended on the number of cores. | Yes. The seeds and demands are the same, any panic still fails the storms, and no fewer seeds run. That mutant is caught on 2 cores by a broken promise. |
| The planner's transcripts were regenerated for the joint replacement (b605b8e) | Yes. They recorded the order, promote and then drop, that could stop a range. | Yes. No input or `expect` line changed. Each pair that drops a dead voter became one step on the same nodes, and the rest moved by a second at most, but for who leads in `silent-rack` (still 1 to 3 a node) and one snapshot in `throttle` (461 degraded, not 462; 65 MB/s of 2,955, not 61 of 3,289). Undoing the fix fails them. |
| `placesim`'s promotion also removes the voter that it replaces (b605b8e) | No, but it did not know the new step. | Yes: its judge is unchanged, and counts voters and a healthy majority after the whole swap. But the swap is instant, so no fault falls inside it, and undoing the fix passes the random scenarios tried. Unlike a node, the model does not refuse to replace the leader; a planner that asks for that fails by a panic. |
| The [full-size run](full-size.md) had the bank at 50 transfers a second, not 200 | Not shown. In a rehearsal on 10 VMs, 200 was slow before any fault and never caught up after one. That may be the accounts' conflicts or a weakness of the system, and 200 was not tried at full size. | **No.** A quarter of the transfers meet each fault, and a lighter bank is easier to protect. Its verdicts on P3, P4 and P6 hold for 50 a second only. |
| Its disk faults were moved while it ran | In part. The rack's repair was late, which is the system's miss. A storage disk wiped during it could have been a range's second loss, which no promise covers. | **No.** The members' disk faults fell on followers only, and the storage nodes' after the repair. An old disk during a repair, and a leader's lost disk, were not tried at this size. |
| The independent check's control for an epoch that goes back repeats the first route answer, from the twentieth on, that was later superseded | Yes. It repeated the twentieth whatever it held, and an empty answer is no fault. The record of 735dca0 is gone, so the case was rebuilt by emptying that answer in fresh records: the old control is missed, the new one caught. | Yes. The judge is untouched, the plant is the same wherever the old one held a fault, and two new controls lower an epoch by just one. The verdict printed on 735dca0 remains FAIL. |
| Its control for a stale route adds a probe to a record that has none | Yes, in the same way, though no full round showed it. | Yes. The plant is the same when there is a probe, and a check with no probes still fails. |
| It gained a second wave of ten runs, and has real disks by default | No: these are additions. | Yes. No old limit, timing, workload, seed or judging rule changed. The second wave has other cores but starts by 240 s, so it may share the disk with a slow first one. One new scenario, `clients-cut-off`, waits up to 40 s for the check's own gRPC clients before the usual 15 s begin. Stock clients gain that time too, so it does not show that they recover in 15 s. |
| `TestFollowerThatFellFarBehindCatchesUp` reads the view first, and the answers only once the old leader is back (743dff3) | Yes. It demanded routes with one member dead and another wiped, when none can be known to be the newest. | Yes. The load is the same, and at the same moment the follower must have every route, now with the first. |
| The power cut of that harness keeps the members' marks (743dff3) | In part. It had two members of three elect a leader after a reboot, which real ones do not. | **Not alone.** Unsynced writes are still dropped, but a real power cut takes the marks too. `TestRoutesSurviveARebootOfTheWholeGroup` now does, and has a mutant. |
| The mutant that skips gathering routes moved to `routes.go` (743dff3) | No. Its line moved. | Yes. It is the same edit, and the same test catches it. |
| The drill of an old disk after an empty one waits for its nodes to be up (31e079d) | Yes. A node killed before its first mark must wait for the others, by the documented rule, and the drill keeps one down. | Yes. It adds a wait for an event before the first fault, and no fault, demand or limit changed. |
| The load's workers do not block on their pipe, and take priority on cores of their own (a91ac53) | In part. It timed its own reporting, which held up a hundred gateways at once. | Yes, for the system: the schedule is the same, a wait still runs from when the request was due, and no server gains priority. But a neighbour's time slice on a gateway's core is now mostly left out, where the user may raise priority, so earlier tails are not comparable. |
| The drill of bad frames sends the version after ours, and no longer a literal 2 (f369e76) | Yes, once ours became 2. | Yes. The assertion is the same; the second opinion proposed and tried the change. |
| The planner's transcripts `silent-rack` and `throttle` were regenerated (194775a) | No. Repair now chooses other sources. | Yes. Only printed output changed, and no input or `expect` line. |

Later commits to torture, up to this review, add faults and mutants, and change no limit, timing or workload of the old ones.
Torture's seeds 24 and 25, which led to the first change, kept only their last complaint, so a second cause cannot be ruled out.

**The drain.** The guess was a transfer aimed at the dead node. The simulator showed otherwise: a range with one replica
dead and another draining waited a tenth of `repair_wait` for the dead one, and its drain waited behind that. Such a range
is now repaired at once. In the transcript `planner/testdata/drain` the last replica leaves after 6 s instead of 33, and
the original order runs on real processes again. The price is a copy of each range that a draining node shares with one that
merely restarts.

**What the same review found in the storage node**, each with a test that failed first:

- A rolled-back disk was trusted after a minute, and so lost an acknowledged write: see [old disks](storage-node-old-disks.md).
  The remedy for the wait that replaced it, `node remove`, was at first refused for good, on the word of a report that no
  leader could renew. It now goes by which nodes are there.
- A leader that died having told only the removed voter of a removal left two of three voters waiting for three of four
  votes, for good. The removed voter's node now passes the commit on. A voter that learned of its removal from the
  coordinator's routes had no commit to pass on, and now [stays until it is told](replacing-a-dead-voter.md).

**The scenarios `rival-rebooted-*` failed, and stay.** They now pass only because the wait before founding outlasts their cut. A member that is wiped, rebooted, cut off and started with only itself in
`--peers` founds a new cluster. That start is the same as a first one in all that the member can see, so no protocol can
refuse one and allow the other, and a longer wait only needs a longer cut. But the limit follows from our choice of one command
line for founding and restarting, and P1 and P7 make no exception for it: it is a miss, not a wrong test. See [rejoining](rejoining.md).
