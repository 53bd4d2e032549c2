# pause-drops-voters: a lowered rule deletes a replica during a pause, if a new leader adopts a copy

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, and a change of leader that loses the handoff. The script restarts the members.

**How it showed.** Planning is paused, and the rule is lowered from 3 replicas to 1. A move is in flight as the members restart. The range ends with 2 voters, while still paused. `moves` lists no removal. 2 of 2 runs; control passed.

**Cause.** Read, not proved. In `internal/placement/planner/advance.go`, an adopted move has `From == 0` without a handoff. `promoteStep` swaps one voter out, but does not record which. `dropStep` then sees a surplus and no `alreadyRemoved`, and drops a second. It never looks at `Paused`. The handoff is also missing for a move that began in the leader's last second, and after 10 s without a leader.

**Fix.** In a pause, an adopted move that does not know its leaver ends with its swap.

**Cost.** A node that cannot swap, as TiKV is taken to be, keeps an extra voter until the pause ends.

**Test.** `TestAnAdoptedCopyDropsNoReplicaInAPause`. Its scene was no proof, since on a crowded machine it had also passed four times without the fix.
