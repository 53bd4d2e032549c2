# dead-node-connection-not-redialled: after a network cut heals, storage nodes stay on their dead connections

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults, one after the other: a cut that has healed, and then a node's crash

**How it showed.** A node was cut off from its two peers for 58 s. Seven seconds after the heal, their links still waited in TCP's retransmission backoff. Another node then died. Writes stopped for 15 to 19 s, with two nodes running on a whole network. 2 of 2 runs; control passed.

**Cause.** `Mesh.pump` (internal/store/link/mesh.go) has only a write deadline. Pings fit in the socket's buffer, so it never expires. Nothing hangs up on a peer that is taken for dead, and `listen` leaves the outgoing connection alone when the incoming one times out or is replaced. `ss` shows those sockets, with 40 s to their next try. By reading, a longer cut costs up to 2 minutes.

**A fix, not yet tried.** Redial a peer that has been silent, or use `dial.EndIfUnacknowledged`, as the client does. Do not hang up on a peer that is merely busy: it takes that for a crash.

**Test.** `TestDeadNodeConnectionNotRedialled`, which is marked as expected to fail.
