# foreign-cluster-advice: after a mistaken `init`, every node advised discarding its data

**Status:** fixed.

**How it showed.** The members' disks were lost, and `meridian init` was run where `restore` was needed.
Each storage node that was then restarted exited with "check --addr, or start with an empty directory".
The address was right, so an operator who followed that on every node discarded all the data.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The message assumed that the directory was the odd one out. A mismatch of cluster IDs does not
show which side is wrong.

**Fix.** The node now says to keep the directory, names the mistaken `init` as a likely cause, and gives
the way back. A member whose old disk turns up gave the same advice, although it may have the only log
from which the cluster can be recovered. It now names `meridian recover`.

The other messages that mention an empty directory were read too. Each is about one node that was removed
or whose disk is damaged.

**Second reader.** Every other message that advises an empty directory was read again, and none can appear
on all nodes for one mistake. A member of the mistaken cluster gets the same advice about the true one,
but it is told only to move directories aside, so nothing is lost. Nothing was changed.

**Cost.** None.

**Tests.** `TestAfterAMistakenInitNobodyAdvisesDiscardingTheData` in `internal/lab/checks/drill`.
