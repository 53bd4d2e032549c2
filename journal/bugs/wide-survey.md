# wide-survey: after a wide loss, `range recover` sends gigabytes in each survey

**Status:** fixed.

**How it showed.** With 2,500 stranded ranges and 40 fake nodes, one attempt sent 83 MB, since every node
got every span. If a third of 320 nodes are lost, there are over 100,000 spans. By that count one survey
takes 3 to 6 GB, which the leader holds in memory at once and must send within 5 s.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** `survey` in `internal/placement/rebuild/attempt.go` sent all nodes the same two lists.

**Fix.** Above 10,000 spans, each node is asked for all its replicas, and the coordinator picks those that it
wanted. A node is told to seal only the spans in which its last answer had a replica. If its next answer
has others, the survey is repeated.

**Cost.** Such a survey brings back about 2 MB from each full-size node, or 400 MB in all, and still has
5 s for that. No protocol changed.

**Tests.** `TestAWideLossDoesNotSendEverySpanToEveryNode` in `internal/placement/rebuild`, with 12,000
stranded ranges on fake nodes. No loss of this size was staged on real processes, so the time that a whole
attempt takes is not known.

**Second reader.** No way was found to miss a replica. The last survey counts only if the spans that a node was
told to seal are all those that its answer touches. With the limit of 10,000 set to 0, so that every survey
takes the new way, the package's tests and seven of the lab's rebuilds passed. So did the rebuild of 70 spans on
real processes under load. The time at full size is still not known.
