# starved-members-drown-in-own-messages: starved members' own messages use up their processors, and they keep no leader

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Five members are each given 2 ms of processor time in every 100, and are asked for 20 timestamps a second. That work would fit, and no member is stopped for much over 0.1 s at a time. But they lose their leader, and timestamps stop until the quota is lifted (with 3 ms, for 3 to 10 s at a time). Meanwhile each member still sends and reads hundreds of packets a second, and has tens of kB of them unread. With time to spare it sends 3,800 a second for this load. Service returns within seconds of the quota's end.

**What it breaks.** P8: a connected majority serves. docs/sizing.md asks for 0.6 cores for a member, so this is far outside its advice. It is what a member gets on a host with a load of several hundred, where the bug was first seen.

**Cause** (the traffic is measured, the rest is read). What members send each other does not shrink when they fall behind. At any load at all, a member ticks every 10 ms (leadership.tickEvery) and probes each link as often (quorum.ProbeEvery, reporter.periods), and each of Raft's messages is JSON that goes over both UDP and TCP (Member.send). That alone is more than the quota. Member.run and the loops read it all in order, and drop nothing that is stale, so answers come to be older than maxRoundTrip, contacts end (contact.go), and no leader keeps a mandate. Campaigns add more messages. Three members, who have half as many links each, still serve on 4 ms in every 100, where five stall.

**Fix.** None has been tried in the product. A fix might stretch ticks, probes and reports with the measured round trip or the process's own lateness, and skip heartbeats that newer ones replace.

**Test.** `TestStarvedMembersDrownInOwnMessages`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
