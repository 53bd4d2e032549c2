# no-leader-yet-timestamps-flow: with slow disks, `status` said that timestamps were refused while they flowed

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** With syncs of 0.6 s, 9 of 93 verdicts said so, while a gateway got timestamps with no gap over 150 ms.

**Cause.** `status` went by Raft's leader, but the holder of the timestamp lease serves through an election.

**Fix, cost and tests.** Those of [verdict-on-timestamps](verdict-on-timestamps.md): `status` asks for a timestamp. Played once more on real processes, this scene gave no false verdict.
