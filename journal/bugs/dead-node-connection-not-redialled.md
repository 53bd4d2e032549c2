# dead-node-connection-not-redialled: after a network cut healed, storage nodes stayed on their dead connections

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults, one after the other: a cut that has healed, and then a node's crash

**How it showed.** A node was cut off from its two peers for 58 s. Seven seconds after the heal, their links still waited in TCP's retransmission backoff. Another node then died. Writes stopped for 15 to 19 s, with two nodes running on a whole network. 2 of 2 runs; control passed.

**Cause.** `Mesh.pump` (internal/store/link/mesh.go) has only a write deadline. Pings fit in the socket's buffer, so it never expires. Nothing hangs up on a peer that is taken for dead, and `listen` leaves the outgoing connection alone when the incoming one times out or is replaced. `ss` shows those sockets, with 40 s to their next try. By reading, a longer cut costs up to 2 minutes.

**Fix.** The kernel ends a connection for messages once its data has gone unacknowledged for 6 s (`TCP_USER_TIMEOUT`), and the next ping dials again.
A peer that is only busy or paused still acknowledges. In the script, writes went on after 1 s.

**Cost.** A peer whose socket stays full for 6 s is dialled again too, where that took 30 s. It counts as dead by then.

**Tests.** `TestTheKernelBoundsWhatWaitsOnAConnectionForMessages` checks the socket's option. No test in CI cuts a real network for that long.
