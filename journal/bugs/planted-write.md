# planted-write: a thief's timestamp makes `recover` and `restore` refuse on an honest node's word

**Status:** fixed. The horizon in [the roll](../roll.md) is above every true timestamp, and only a member can sign it. So a recovery that hears
over half of the keepers takes no timestamp from any storage node. The rest of this entry is from before that.

**How it showed.** On real processes. A stolen `store` certificate led a range, and committed a lock that
was a day ahead. `restore` then refused, though the thief was named in `--ignore-store`. It named the
certificate of the honest replica, and spoke of a theft.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Only a range's leader checks a timestamp with the oracle. A follower believes its log, and the
`Watermarks` of a copy. With the coordinator gone, it cannot tell a planted write from a true one.

**What has been done.** A node that stores an implausible timestamp now asks the oracle about it in the
background. It tells `recover` and `restore` a bound on what the oracle had issued by then. If the operator has
named a thief in `--ignore-store`, a write above that bound is left out, and the plan says so. That mends the case
above.

**What is left.** The bound needs a reading of the oracle from after the write, and is kept only in memory.
Without it, a planted write looks like a true one under wall clocks that have since been set back, and to leave
that out would make timestamps repeat. So the command still refuses, and says that the nodes may be honest. The way
out is to name them in `--ignore-store` too, which gives up what they know of time, rebuilds and revocations.

**What was not built.** A check of copies would leave the log, which is the way that the tests take. A
check of the log would have each follower ask the oracle before it applies an entry, so that a node which is cut off
from the coordinator could fall behind for good. Storing the bound would cover a restart, but not a later write.

**Cost.** Each write that raises a range's watermarks reads the steady clock once more. A node reads the oracle
up to once a second while it is sent implausible timestamps. The nodes' answer has a new JSON key, `issued`.

**Tests.** `TestIgnoringTheThiefIsEnoughToRestoreAfterItHasPlantedAWriteInTheOutage` in `internal/lab/checks/safety`, and
`TestAPlantedWriteMovesNoFloor` in `internal/recovery`. The test without that suffix covers a cluster that has no roll.

**Second reader.** The bound was followed through restarts, copies, merges, and clocks that stop or leap. By reading, one gap is
left. A planted write holds its range's watermark up, so later true writes there do not make a follower ask again. If the oracle
then leaps while that follower is cut off from it, the bound is too low. That lowers the floor only if the wall clocks are then set
back, and no other node that answers has seen the leap. It was not provoked.
