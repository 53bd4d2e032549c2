# split-flood: a false leader filled a node's memory with splits

**Status:** fixed.

**How it showed.** A thief led a range on another node, and split it into 2,000 pieces with each entry.
The node grew by 25 MB a second. The replicas are stored, so they outlasted the thief's revocation and a
restart.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A follower applies any split, with IDs of the leader's choosing, and nothing bounded its
replicas (`internal/store/apply.go`).

**Fix.** Under TLS each certificate may have a node make 12,500 replicas, by splits and copies, and 10 more
each second while the node has under 50,000 (`internal/store/allowance.go`). A follower does not take a split
beyond that into its log, so what a committed entry does has not changed.

**What is left.** The replicas that a thief has made are not swept away. They can come to about 62,500 on a
node, and to 12,500 more after each restart while the certificate is not revoked.

**Cost.** An honest leader refuses to split faster than that. A leader of 0.1.0 does not, and neither does one
whose count differs from its followers', as after its restart. Its split then waits, and so do the writes behind it: up to
7 minutes for 4,096 keys. Nodes that share a certificate share the allowance, which is twice the replicas of
a node at the design's size. On a node with over 50,000 replicas, only a restart renews it.

**Tests.** `TestOneStoreCertificateCannotFillAnotherNodeWithSplits` in `internal/store` and, on real
processes, in `internal/lab/checks/safety`. `TestAnAllowanceOfReplicasIsEarnedAgainUnlessTheNodeIsCrowded`
in `internal/store`.

**Second reader.** A false leader could split for free. It first sent an empty entry with the split's index
and term, and then replaced the entry before that, so the split looked as if it were in the log already. Every
split after the first entry that the log lacks is now charged. That was shown on one node, and not on real
processes (`TestASplitIsChargedThoughItReplacesAnEntryOfItsOwnTerm`).

On real processes, an honest client that split at 14,000 keys stopped the last range's writes, while `status`
said that all was well. A leader now keeps the same count for itself, and refuses such a split at once
(`TestALeaderRefusesASplitThatItsFollowersCannotAfford`).
