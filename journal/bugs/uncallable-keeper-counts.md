# uncallable-keeper-counts: `status` counted a keeper that stored no roll

**Status:** fixed.

**Found by** an independent check of [the fix of the four quorums](../four-quorums.md), by a model.

**How it showed.** A firewall let no member connect to one of three nodes, whose own heartbeats passed. `status` said that a rack could be lost, and that loss stopped timestamps. 2 of 2 runs.

**Cause.** A keeper was taken to work if its heartbeats were heard. The publisher knew better, and told nobody.

**Fix.** A keeper whose calls have failed for 2 s counts for nothing, in `status` and for maintenance.

**Cost.** A refusal of maintenance for want of keepers takes 2 s, since the leader looks twice.

**Tests.** `TestAKeeperThatCannotBeReplacedIsStillKnownToFail` and `TestMaintenanceIsRefusedIfNobodyCouldTakeOverTheRoll`. The case that showed it then passed once on real processes.
