# ended-copy-adopted: after a failover, a copy that had ended could be granted again beyond a budget

**Status:** fixed.

**How it showed.** In the placement simulator, in one scenario of 300 with tight budgets and late heartbeats. A node with a budget of
10 MB/s received 11.25 MB/s, twice for 0.2 s. Release 0.1.0 fails the same scenario. It was not tried on real processes.

**Found by** a second reader, on fresh seeds.

**Cause.** A new leader adopts a copy that its sender lists without asking for room, since that copy is charged already. But the
sender's heartbeat can be older than the recipient's. The recipient had listed no such copy, so its room had been lent to another.

**Fix.** A copy that its recipient's list lacks must find room in the budgets, as one that nobody lists does (`deniesReceiving`).

**Cost.** Such a copy can wait for room, or be given up and planned again.

**Second reader.** Nothing was found by reading. The change only takes an exemption from the budgets away, and not for a recipient that sends
no list.

**Tests.** The seed 913190 of `TestBudgetsHoldWhileCopiesAreOutOfSight` in `internal/lab/sim/placesim`.
