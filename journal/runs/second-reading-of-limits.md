# A second reading of the limits that are said to have no whole fix

**Summary.** A model that did not write them checked these arguments against 07bb7493. It found no whole fix. But two arguments leave the keepers out, and three limits are in part choices.
It only read, and ran nothing, so the last column has leads and no results. A row that names no code rests on the documents and the journal alone.

| the limit | does the argument hold? | what the cluster has the evidence to fix |
|---|---|---|
| A VM that is put back with its memory is not noticed without a generation counter. | Yes, where the hypervisor has none. Members and storage nodes now watch the counter where there is one (`machine/vmgeneration.go`). | Nothing inside that machine. But a process knows that it has no counter, and is silent unless the device is unreadable. Saying so would be a warning, and no fix. |
| A member that is put back with its memory loses changes. Timestamps go back if the snapshot is under 2 s old, or is of an only voter. | Among members alone, yes. But a leader that takes floors now asks the keepers (`leadership/unproven.go`), and a command succeeds only once its change [is saved](../../docs/recovery.md#when-a-change-is-saved). | The keepers hold a later roll than an only voter's old snapshot. It has no sign to make it ask, so it would have to ask before each grant. A roll comes every 5 s, which is too seldom for a snapshot under 2 s old. |
| A node's old disk passes if its notaries have forgotten too, and one of three is enough. | Yes, once the coordinator's stamps lack those writes too. With three notaries it rests on letting two of them start a node. | The third notary, while it lives. Waiting for it would stop a node after each power cut that loses one. |
| A false `--switched-off` lets two groups serve, and `--disk-lost` can undo a rebuild. | Yes. A silent machine leaves no evidence, and a named keeper that answers counts as having answered (`Roll.Judge`). | Nothing at the time. A keeper that returns has evidence, which is already used for revocations and removals. Writes that were confirmed meanwhile cannot be merged. |
| `range recover` loses writes, and leaves transactions half done. | Yes, for bytes that only the destroyed disks had. | The part in which the survivor had the write [is fixed](../bugs/rebuild-rolls-back-committed-lock.md). A disk that was only cut off still has the rest, but its node can never return. |
| Without a roll, slow clocks or a copied only voter send timestamps back. | Yes, if there is no storage node of ours. Not for an upgrade that is not finalized, where the witnesses exist and the format forbids their use. | Clocks that are over a minute behind a backup, a log or a stored write are already refused (`recovery/slowclocks.go`). Only gateways have seen later timestamps, and their word could be a thief's. |
| PD's client without its wrapper, and an admitted `client-go`, give wrong answers. | Yes. The client spoils a right answer, and a read with an old timestamp is the same as a slow client's. | An old commit timestamp shows, and is already refused. Nothing shows an old start timestamp. |
| A power cut that loses a member and a node, or two nodes, needs an operator. | Only as a choice. It follows from the promise to survive an old member's disk and an old keeper's at once, and [the attempt](../double-failures.md#taken-back) broke that. | None with up to six keepers, since the power cut erases the markers. For two lost nodes, the coordinator's stamps expose an old disk, but not one that is younger than the last heartbeat. |
| Nodes stop 40 s into an outage of the coordinator, and at once in the smallest clusters. | For writes some bound is needed to fence a rebuild, and 40 s is a choice. **Not for reads of old snapshots.** | `leaseCovers` in `bancheck/lease.go` refuses by the node's clock even a read whose timestamp is within the lease. A suspended node already passes that check for such a read. Its notaries would have to vouch without a lease too. |
| After a demotion, two live members of three may not serve. | Among members alone, yes. **Not with a roll,** which [the promises](../../docs/promises.md#what-cannot-be-detected) leave out there. | The keepers can show that the log is complete, and the two then recover by themselves in about 45 s (`groupsim/congestion_storm_test.go`). What is left is that wait, and a silent keeper among up to six. |
| A stock client believes a revoked member without bound. | Yes, for an unchanged client. It need never talk to an honest server. | Nothing in the servers. `stockclient.RefuseRevoked` already gives PD's client the evidence, for a program that can add an option. |
| Stock clients stall for seconds when the leader fails. | Yes, for the clients of the process that fails, since the timers are theirs. The figures are of an earlier build. | The leader keeps the first 64 clients, but sending them to a follower would only move the stall to that one's death. A relay needs trust because the client cannot check its answers. |
| A stolen `store` certificate corrupts its own ranges, and tears transactions that touch them. | Yes, while Raft lets a leader replace its followers' state. That is a choice of protocol, and no impossibility. | A confirmed write to another range is already kept, since under TLS `client/txn` first commits every key. For the rest, the thief can erase the honest replicas' evidence. |
