# only-voter-early: a range of one voter answers a write before it is countersigned

**Status:** fixed. No release had notaries.

**How it showed.** On storage nodes in one process, the disks of a node's three notaries hung while it acknowledged a transaction in a range of which it was
the only voter. The power then failed, and its disk was put back. The notaries verified that disk, and it served the old value.

**Cause.** Only messages waited for the notaries' sync, and an only voter commits without any. The ban check did wait for a round, but a read beside the write
makes one that needs no sync. Every range has one voter just after `range recover`.

**Fix.** Such a voter applies an entry only once it is countersigned (`store/onlyvoter.go`). To hold back only the client's answer would have been shorter, but a
read, or the report of a split, could then have shown the entry.

A node whose notaries are silent for 3 s now also ends its waiting writes with an unknown outcome. They used to wait for their callers' deadlines.

**Cost.** A write to such a range takes one more turn of the loop.

**Tests.** `TestAnOnlyVoterAnswersNoWriteThatItCouldForgetUnseen` and `TestAWriteEndsWhenItsNodesNotariesAreSilent`, each with a mutant.
