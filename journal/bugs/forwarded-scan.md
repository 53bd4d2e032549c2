# forwarded-scan: a scan of all routes failed unless it was sent to the leader

**Status:** fixed.

**How it showed.** With members in one process, and 2,200 ranges with long bounds. `ScanRegions` without a limit gave 71 MB at the leader,
and "received message larger than max" at a follower. By estimate, the routes of 640,000 ranges take more than that.

**Found by** a tester, by reading.

**Cause.** A member or relay took at most 64 MiB as the answer to a call that it forwarded, though the leader sends up to 256 MiB.

**Fix.** It takes as much as the leader sends.

**Cost.** Such a scan now takes memory where it is forwarded, as it does at the leader. That was not measured under a flood. An answer of
over 256 MiB still fails everywhere, so give a limit.

**Tests.** `TestAFollowerPassesOnAScanOfAllRoutes` in `internal/placement`.

**Second reader.** Read, and its test was run. A relay forwards through the same function. It was not run on real processes, or at the full size.
