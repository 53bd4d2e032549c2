# outgrown-range: two bad disks bring back the three voters that a range of five once had

**Status:** fixed. That takes format level 2, and its [notaries](../notaries.md). Two earlier fixes failed where they would have been needed.

**How it showed.** A range grew from three voters to five while one of the three was down, and took a write. The other two
were rebooted onto disks from before that, and the new voters were cut off. The three elected a leader, which served the value
before. It also happens if one of the two disks is lost. Two bad disks of five are within P4. This was staged on storage nodes
in one process, with a coordinator that kept no stamps.

**Found by** the second reader of [old-list-recovery](old-list-recovery.md). It is older than that fix.

**Cause.** That fix needs a sender with the later list. Here every node that is heard has the old one. The coordinator would
expose the disks by their stamps, unless it has been restored, has not heard those nodes since, or is PD.

**What failed.** A replica from before an unverified start heard nobody until it had looked up its route, and had asked the
voters in that. This refused both cases while the coordinator had the later route. But then it nearly always has the stamps
too. With the route put back, as by a `restore`, the old value was served again: all that the three can reach looks like a power
cut of a range of three. And after a power cut, every election would wait for a lookup, where a range without a leader may
have no route. So the change was not kept. It would help under PD.

**What failed next.** An audit of the open bugs noted that members grow only once the earlier ones know of it. So the leader was made to
promote a fifth voter only when all four had answered its check and held its committed log (`leavesHealthy` in `internal/store/step.go`).
The simulators passed. The scene was then staged in one process, three times for each cell, and always ended alike:

| the voter that was down | two old disks | one old, one lost |
|---|---|---|
| returns, and the range then grows | nothing old is served | nothing old is served |
| stays down, so the range waits with four voters | old value | old value |
| is replaced, the range grows, and it returns with its old list | old value | old value |
| is replaced and given up, and the range grows | old value | not staged |
| returns, but hears only the fourth voter, which leads | old value | nothing old is served |

The second row is why the rule gains so little. The write that was lost with five voters is now lost with four, and two bad disks of four
are within P4 too. That row is the same without the rule. The rule also stopped repair. On real processes, a range with four voters, one
of them dead, was to have five. It had them in 1 s without the rule, and still had a waiting learner after 150 s with it, because the planner
promotes first. So the change was not kept, and did not go into the Spin model.

**Why no rule for growth is enough.** Repair must be able to replace a dead voter, which then never learns of a later list. In the fourth
row, the two old disks and the restored coordinator hold just what they would after a power cut of a range of three with one node given up,
and that range must serve. Only the new voters know better, and nothing names them. A node could wait for every node of the cluster to
attest its disk after a restore. That was not built: any one dead node would then stop all ranges of the rebooted ones, and the new voters'
nodes may be newer than the backup too.

**Fix.** Both attempts asked a range's list who should check the disk, and an old disk has an old list. Notaries check the node. The growth
was heard of only after most notaries of each old voter had its mark, so each old disk is exposed, or waits for them.

**Tests.** `TestTwoOldDisksOfFiveDoNotReviveTheListOfThree` in `internal/store/outgrown_test.go` failed before. Its coordinator now also forgets
the marks in its log.
