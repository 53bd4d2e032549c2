# merged-leftover: a leftover replica keeps a range from electing a leader

**Status:** open.

**How it showed.** While node 3 was down, a range split, and its left part moved and was merged away.
Then node 2 died, and node 3 came back. The right part served nothing, though two of its three nodes were
up and one had all its data.

**Cause.** Node 3's replica of the old range keeps it from taking a copy of those keys. That leftover is
not swept without the dead node's word (`internal/store/sweep.go`). The target of a merge that was undone
can also stay for good, because the sweep never asks about it.

**What may fix it.** Sweep a leftover on the word of the routes and the live nodes. Any such rule must be
held against [the threat model](../../docs/threat-model.md), so that one certificate cannot have a true
replica deleted.

**Tests.** `TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge` in
`internal/store/merged_leftover_test.go` is marked as expected to fail. The undone merge has no test in
the repository.
