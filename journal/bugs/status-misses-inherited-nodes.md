# status-misses-inherited-nodes: `status` said HEALTHY beside nodes that could not register

**Status:** fixed.

**Found by** [a model, on the real programs](../runs/breaking-lookups-and-refusals.md). No release has it.

**How it showed.** After `init --cluster-id` in place of `restore`, all three nodes were refused. `status` said "HEALTHY" and "there are no storage nodes yet".

**Cause.** Such a node gets no record, and the census reads only records.

**Fix.** The leader remembers each such refusal for 5 s, and `status` warns `nodes-inherited`.

**Cost.** Any store certificate can raise that warning in a cluster that was founded with `--cluster-id`.

**Test.** `TestANodeOfAnEarlierMeridianClusterIsSentToRestore`, and the table of warnings in `internal/api/health`.
