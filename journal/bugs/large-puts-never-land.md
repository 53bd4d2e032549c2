# large-puts-never-land: on a slow link, a value within the limit was never written

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault: slow links between storage nodes

**How it showed.** At 16 Mbit/s a node, both copies of the largest value need 8.4 s. The put failed at its deadline. All three nodes said that too few notaries answered, and left their ranges. At 25 Mbit/s and above, it landed. 2 of 2 runs; control passed.

**Cause.** An entry is one frame, on the one connection that also carries pings and notaries' probes. `Mesh.hear` (internal/store/link/mesh.go) counts only whole frames. If a frame takes over 3 s, the sender is taken for dead and loses its notaries. The lead changes, and the client sends the value again. Read, and the logs match.

**Fix.** Once a connection is busy, a leader's appends wait in a queue of their own, and leave in pieces of 32 KiB, between which all other messages
pass (link/bulk.go). The socket holds only 64 KiB that are unsent. Since heartbeats now overtake entries, Raft repeats those that it probes with, so
the leader holds repeats back (resend.go). The first version did that only until the entry had left, and a heartbeat's answer just before the
acknowledgement still caused a needless copy.

**Cost.** A large append is copied once more by its receiver, and takes more writes. An older node is sent whole frames. Other ranges' writes on that
link still wait behind the large one.

**Tests.** `TestALargeEntryCrossesASlowLink` and `TestBulkMessagesYieldAndArriveWholeAndInOrder`.
