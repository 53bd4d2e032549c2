# restore-turns-written-node-away: one recent write had a sound node refused for good

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** After a `restore`, a node that had joined since the backup reached the new members before its peers did, while a gateway with a cached route went on writing.
It was turned away, and stayed so when the peers were back. Its range had no route.

**Cause.** `Table.Vet` took data for another oracle's if it was above the group's clock as last logged. Every recent write is. One such heartbeat was final.

**Fix.** If a node's data is above the logged clock, the leader takes a timestamp, and compares with that. The evidence is then newer than the question. If it gets none, the heartbeat
fails without a verdict. The node [needs no peer to vouch for it](newcomers-backup-turns-nodes-away.md) either.

| option | why not |
|---|---|
| Compare with the ceiling | It lets in foreign data that is up to 3 s ahead. |
| Do not make one heartbeat final | Foreign data would be let in once the clock had passed it, which was [clock-lets-later-node-in](clock-lets-later-node-in.md). |
| Always take a timestamp | Timestamps can wait for keepers, and a newcomer keeps no roll until it is let in. |

**Cost.** One timestamp for each heartbeat of a node in doubt whose data is recent or ahead.

**Test.** `TestARestoreAtAnyStageOfJoiningTurnsNoSoundNodeAway`, whose nodes hold the newest timestamp, with a mutant.
