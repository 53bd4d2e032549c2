# cut-link-wakes-all-ranges: one cut link between storage nodes keeps thousands of idle ranges awake

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault

**How it showed.** Three nodes held 6,000 idle ranges. 45 s after the link between two was cut, they used 133% of a core, against 3% before. The third node passed 1,821 kB/s, against 4. A put took 2,031 ms, against 42. `status` did not know whether 2,350 ranges were served. 2 of 2 runs; control passed.

**Cause.** A follower that does not hear its leader's node is woken (`reviewQuiescence`, internal/store/quiesce.go). It has a live majority, so `tickFollower` (group.go) never quiesces it. `replaceLeader` campaigns every 300 ms. The third replica hears the leader and refuses, but is woken, and wakes the leader. Nothing ends that while the link is cut. Read, and the symptoms match.

**A fix, not yet tried.** A follower whose peers still follow the leader should rest, until something changes between the nodes. It must still wake when that leader really dies, and a write must still reach it. Ignoring pre-votes while quiesced would prevent elections.

**Test.** `TestCutLinkWakesAllRanges`, which is marked as expected to fail.
