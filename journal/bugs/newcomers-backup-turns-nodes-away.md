# newcomers-backup-turns-nodes-away: a restore from an early backup refused every sound node

**Status:** fixed.

**Found by** the last run of CI before 0.3.0, and shown on real processes by an independent check of 917675b2, by a model.

**How it showed.** A backup fell between the storage nodes' registration and their first heartbeats. It was restored while they were off. When they returned, all were turned away
as if another oracle had stamped their data, and no key was served. The advice was to empty their directories, which held the only copy. The same befell nodes that the backup
lacked, if no known node shared a range with them, and every `meridian-store` after a backup from between `init --cluster-id` and the first node.

**Cause.** `Table.Vet` took the lack of a verdict for a verdict. It let a forgotten node in only if a known one vouched for it, and a restore can forget all of those too.

**Fix.** A node that may have been forgotten is refused only on evidence: its data is above [a timestamp that is taken after its heartbeat](restore-turns-written-node-away.md).

| the node, in a later generation | may have been forgotten |
|---|---|
| Its record says that it is turned away. | No. The refusal stands, and ends as it would have. |
| It has no record, and says that it has never stored a fence. | No. Its record notes that, so that the next leader knows it too. |
| Any other that stores fences, as ours and the kit's do. | Yes. |
| One that speaks only PD's protocol. | Only once a `restore` has lacked the latest roll. The plan logs that for good, since a node may stay off for any time. |

No message advises emptying a node's directory any more.

| option | why not |
|---|---|
| Drop `Newcomer` for nodes that have had an incarnation | It helps only the reference node, and lets in data that is ahead. |
| Trust data up to the restore's floor | A gateway with a cached route can write to a node before its first heartbeat. |
| Trust every node after any recovery | That was [silent-node-moves-in](silent-node-moves-in.md). A roll names the nodes, so it keeps that guard. |
| End the trust at `resume --deletions` | A rack that was off for longer would be refused. |

**Cost.** After a restore without a roll, a foreign node that tells no timestamp is let in, since it says just what a forgotten one says. And if a recovery forgets a refusal, the node is let in
once the timestamps have passed its data. A transaction from before then, which has run through the recovery, could miss that data. Both need a database to move in without a true floor.

**What is left.** A `recover` from a log that lacks a plain node, and every node that shares a range with it, still refuses it. A backup of that group, restored, lets it in.

**Tests.** `TestARestoreAtAnyStageOfJoiningTurnsNoSoundNodeAway` restores seven backups for each of four kinds of node and three foundings. Ten of the twelve failed before.
`TestARestoreByTheRollLetsInANodeThatHasItsFence` failed too. `TestARestoreWithoutARollStillTurnsAwayWhatCannotBeSound` has three mutants.
The two drills that had been made to wait for vetting no longer do.
