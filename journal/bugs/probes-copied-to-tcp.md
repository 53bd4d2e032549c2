# probes-copied-to-tcp: a large fleet copied its probes to TCP, which kept the members' links full

**Status:** fixed.

**Found by** a model, which counted packets in the scene of [fleet-keeps-timestamps-down](fleet-keeps-timestamps-down.md).

**How it showed.** After two members had returned, the members' queues held 0.2 to 0.55 s of packets, and leaders came and went.
The gateways' TCP took up to 6,500 of a member's 10,800 packets a second, where it had taken about 1,000. Part of that was handshakes. No answer was wrong.

**Cause.** [The shield](../shield.md) gives a fleet 5,000 probes a second. But a probe is a retry, and a retry to a silent frontend goes over TCP too, in case datagrams are blocked.
A member behind a queue seems silent. So each probe also brought a copy, a second answer and their acknowledgements, which lengthened the queue.

**Fix.** A shielded member gets a copy only after a silence as long as the gap between its Check frames, and no more often. Relays get copies as before.

| scene, with the two builds in turn | before | after |
|---|---|---|
| 900 gateways: plays in which under 80% were answered within 1 s, 10 to 20 s after the return | 8 of 15 | 4 of 15 |
| the same, 20 to 30 s after it | 5 of 15 | 0 of 15 |
| 510 gateways, 7,500 packets a second, four busy cores: answered within 1 s in the first 10 s | 5 to 24% | 18 to 85% |
| the same: plays under 80% in the next 10 s | 3 of 5 | 0 of 5 |

**A wrong guess** was that this was a regression. The scene failed in 3 of 9 plays at c4ece6f1, and in 1 of 9 at 6cece6d9, in turn on one machine.

**Cost.** If a gateway of a large fleet has lost all its relays, and its datagrams to the members are then blocked, it needs 5.5 to 13.5 s longer to turn to TCP. That was not timed.

**Test.** `TestALargeFleetSeldomCopiesItsProbesToTCP`, and a mutant in `TestMutantsOfTheMembersShieldAreCaught`.
