# forgotten-attestation: a storage node that is killed forgets that a peer has just verified its disk

**Status:** fixed.

**How it showed.** A cluster came back from a power cut, and every replica took part in its range again. A node was then killed, and another died for good.
The first came back on the same machine, so its start should have added no wait. But it waited for the dead node to attest its disk, and their ranges stayed
without a majority. Only `meridian node remove` would have ended that. No data was lost, and no answer was wrong.

**Found by** a second reader, with `TestSimulatorUnderStrain`: 3 of 1,000 fresh seeds failed. They were 770361, 880020 and 880271, at commit 6662a77.

**Cause.** `noteAttestation` in `internal/store/diskstate.go` wrote the attestation without a sync, so it could stay in the process's memory for up to 2 s.
The replica took part at once. In the three seeds, the kill came 28, 49 and 25 ms after the dead node's attestation, with no sync in between.

There was one sibling, found by reading. A voter's [second, lower answer](withheld-vote.md) in a log recovery was not stored at all. After a restart the
node went by the first answer again, and would withhold its vote if that voter had died meanwhile. Fences, bans, ballots, seals, tombstones and attestations
in advance were already synced. The list of lost nodes is fetched at each start, and the rest that is not synced is replayed from a log.

**Fix.** Both are synced in the turn that learns of them. Votes, acknowledgements and answers to clients leave only after that turn's commit.

**What remains.** A node that is killed before that sync has ended may ask again, just as if the peer had died a moment sooner. No fix can avoid that.
A reply to a quorum check does not wait for the disk, so one can leave in that same turn. That is safe, since an attestation is true whether or not it is stored.

**Cost.** After an unverified start, at most one more sync for each peer, and one for each lower answer. No format changed. The Spin model already
stored an attestation in the step that gave it.

**Tests.** `TestAnAttestationOutlastsAKill` and `TestALowerAnswerOutlastsAKill` in `internal/store`. Each hands the fact to the node by hand, and fails without
its fix. Any change redraws the simulator's seeds, so the three prove nothing now. Instead the scene was forced for one trial, with kills within a millisecond
of the last attestation: 12 of 100 seeds failed before the fix, and none of 600 after it.
Of 1,000 fresh strained seeds, one failed, for [a fault of the judge](../replaced-tests.md), which is mended.

**A second reading** found no fault. On real processes, a rebooted node was killed as soon as its last peer had attested it, and that peer was killed too. Without
the fix, it waited for the dead peer in 8 tries of 8. With it, it was ready again within 1.1 s in all 8. A rebooted node with 6,000 replicas and five peers was
ready in 7.9 to 10.2 s, against 8.3 to 9.5 s without the fix, in three starts each on a busy machine. A start with 320 peers was not run. By reading,
attestations that arrive in one turn share a sync, and the number of replicas does not matter.
