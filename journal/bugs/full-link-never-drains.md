# full-link-never-drains: after a freeze of 3 s, a link that is 80% used stays full

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 1,500 gateways reach three members over one link, which carries 9,000 packets a second and can queue 4,000. They use 70 to 80% of it, and the p99 is 1 ms. The members are frozen for 3 s. A minute after that has ended, the link's queue is still full, the MEDIAN wait is 400 to 650 ms, no member demands any pause, and `status` says HEALTHY. The load has not changed: holding the gateways still for 0.7 s brings the median back under 1 ms. With RATE=4000 it lasted about 30 s. FAULT=dip, where the link carries 2,000 packets a second for 4 s, starts it too.

**What it breaks.** A pause may cost time, but this goes on without its cause. By docs/sizing.md, a full network should make the frontends pace, `status` should then warn with `frontends-overloaded`, and the p99 should be 1.5 to 2 rounds, here 330 ms at most.

**Cause.** The queue is longer than the longest gap between retries (hedger.timeout in client/gateway/hedge.go), so every batch is sent several times, and the fleet offers the link 1.5 to 5 times its usual packets (measured). Nothing pushes back. pacer.collect in internal/tso/frontend/pacer.go ignores all delays at a frontend with under 5,000 messages a second (minPacedPerS), which is each of several behind one full link. A build without that limit paced by 240 ms for 10 s, then stopped pacing, and stayed collapsed too (tried). By reading, Path.endWindow in client/fastlane/pacing.go has by then taken the standing queue for the path, so the gateways report no delay, and Queue.inFlightLimit may even allow them more batches. One member behind a link of 9,000 packets, with 1,200 busier gateways, also falls to no pause, with a p99 of 1.5 s and no warning.

**Fix.** None has been tried in the product. A fix might judge the rate of messages over all frontends in the roster, keep a path's minimum while round trips are far above it, and let a gateway whose round trips have grown that much slow itself down, with no retry sooner than a round trip.

**Test.** `TestFullLinkNeverDrains`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
