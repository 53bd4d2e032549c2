# A second reading of the shield and of checked digests

A model that wrote none of them read [the shield](../shield.md), and [checked digests and the bulk load](../checked-digests.md), in about 15 minutes.
It found no wrong answer, and one fault: [full-frames-skip-relays](../bugs/full-frames-skip-relays.md).

- On the real programs, before that fix, the check's scenarios `fleet-relays`, `fleet-liars` and `stale-digest` held with the fresh seed 90412. Their fleet counts 520 gateways, of which six run.
- On simulated time, with silent relays and a fleet of 10,000, the longest lookup of 20 runs took 3.95 s. The manual had said 2 s.
- The ticket that names several members, the itemized digests and the bulk load were only read.

By reading, a gateway of a large fleet that has no session with the leader gets no lookup through any relay, since only the leader can tag one. Each of its frames then waits 1 to 3 s for a follower. That was not run.
