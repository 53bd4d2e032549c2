# pause-drops-voters: a lowered rule deletes a replica during a pause, if a new leader adopts a copy

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, and a change of leader that loses the handoff. The script restarts the members.

**How it showed.** Planning is paused, and the rule is lowered from 3 replicas to 1. A move is in flight as the members restart. The range ends with 2 voters, while still paused. `moves` lists no removal. 2 of 2 runs; control passed.

**Cause.** Read, not proved. In `internal/placement/planner/advance.go`, an adopted move has `From == 0` without a handoff. `promoteStep` swaps one voter out, but does not record which. `dropStep` then sees a surplus and no `alreadyRemoved`, and drops a second. It never looks at `Paused`. The handoff is also missing for a move that began in the leader's last second, and after 10 s without a leader.

**A fix, not yet tried.** A move removes at most one voter, and in a pause never lowers the count. Refusing to adopt learners in a pause would strand copies.

**Test.** `TestPauseDropsVoters`, which is marked as expected to fail.
