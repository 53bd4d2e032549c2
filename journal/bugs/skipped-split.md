# skipped-split: a replica was deleted with the data of a range that it had yet to split off

**Status:** fixed.

**How it showed.** A replica acknowledged a split, and crashed before it applied it. A copy of the left
part then deleted its whole old span. It had been one of the two holders of the right part's writes, so one
lost disk of three lost them. Removal from the left part did the same.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A new range has a majority only because a majority has the split in its log. Nothing kept such a
replica from being replaced or destroyed before it had applied that entry.

**Fix.** No replica is deleted while its log has an unsettled split (`store/pendingsplit.go`). That covers
a copy, a removal, the sweep of merged ranges, and a frozen source that its target's copy takes over. The
descriptor now names the entries of the range's last 32 splits, and so do copies and notices of removal.
The replica applies its log through those that it holds, merges included, and discards the others. Without
such a history it asks whether the routes show the new ranges with a replica on its node. A sealed or halted
replica applies nothing, and is kept until the routes show that it is not needed.

**What failed.** Three designs were rejected. Applying the split regardless makes a rival range if it was
never committed. Reading the splits from the sender's log fails since that log is trimmed, or began with a
copy. Routes alone fail when the new range has yet to report, which it may need this very replica for.

**Second reader.** A forged history is believed only from a node that the replica would also take for its
leader, which could commit the split or cut the log through Raft. So a thief gains nothing, but can make
a node decode the changes that it has left in the log again with each small notice. Writes are not
decoded. That stall is one which a false leader already had, and docs/threat-model.md now names it.
Pieces inherit no history. Four minutes of torture under TLS, in which each start of a storage node drew
this release or 0.1.0, had 46 splits, 51 merges and no violation.

**Cost.** The descriptor has a new optional field, of up to 1.6 kB, and a notice of removal has a body.
Release 0.1.0 ignores both, and drops the field, which is safe. Where there is no history, a replica with a
split in its log waits for the routes before it takes a copy. A removed replica may now leave a short-lived
replica of the new range behind, which is removed in its turn.

**Tests.** `TestCopyOfALeftPartDoesNotDeleteTheLastSpareOfTheRightPart`,
`TestRemovalFromALeftPartDoesNotDeleteTheLastSpareOfTheRightPart` and the others in
`internal/store/pendingsplit_test.go`, with two mutants. The simulator's strained runs check every deletion
of a replica, and `spec/storage.pml` has the rule as `skipped-split`.
