# bans-pending: after a restore, a healthy node can stay unaccounted for

**Status:** fixed.

**How it showed.** A node that was newer than the backup was given up by a rebuild. The backup was restored
while the storage nodes were down, and all keys were served once they were up. Later a node that had taken
part in the rebuild died, and its peers were restarted. Their ranges stopped and waited for it, although
this generation had heard it. That breaks P6 and P8.

**Found by** a tester, on real processes.

**Cause.** A node is accounted for once its bans have taken effect in the log
([restore-before-rebuild](restore-before-rebuild.md)). A ban of a node that has no record, and never
returns, never did (`settledRecords` in `internal/placement/witness.go`).

**Fix.** Such bans are logged in the accuser's own record. They shut the banned node out if it ever
registers, also after the accuser has died and the leader has changed.

**What failed.** A record for each banned node would let a thief use up the cluster's 20,000 records.
That was not built.

**Second reader.** The first case now passes on real processes. By reading, the logged bans count only
until their accuser is removed or revoked, like any others. Nothing was found.

**Cost.** One new optional key in a node's record, of at most 128 IDs. A node that has banned more nodes
than that which the log lacks stays unaccounted for. Its death can then need a `node remove`, which
`status` names. A member of release 0.1.0 drops the key when it rewrites the record.

**Tests.** `TestABanOfANodeWithoutARecordIsSettledAndOutlastsItsWitness` and
`TestAThiefsBansOfInventedNodesDoNotSwellItsRecord` in `internal/placement`.
