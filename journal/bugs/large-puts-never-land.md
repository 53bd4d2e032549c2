# large-puts-never-land: on a slow link, a value within the limit is never written

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault: slow links between storage nodes

**How it showed.** At 16 Mbit/s a node, both copies of the largest value need 8.4 s. The put failed at its deadline. All three nodes said that too few notaries answered, and left their ranges. At 25 Mbit/s and above, it landed. 2 of 2 runs; control passed.

**Cause.** An entry is one frame, on the one connection that also carries pings and notaries' probes. `Mesh.hear` (internal/store/link/mesh.go) counts only whole frames. If a frame takes over 3 s, the sender is taken for dead and loses its notaries. The lead changes, and the client sends the value again. Read, and the logs match.

**A fix, not yet tried.** Cut large messages into pieces, between which pings and probes pass. Raising `silenceLimit` would slow every failover. A long queue of small entries delays probes in the same way. The client's `callTimeout` of 15 s ignores size too.

**Test.** `TestLargePutsNeverLand`, which is marked as expected to fail.
