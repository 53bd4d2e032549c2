# catch-ups-escape-bytes-in-flight: copies to lagging voters ignore the budgets of bytes in flight

**Status:** fixed.

**Found by** a model, by reading the promises against the code.

**How it showed.** Each node sent and received up to eight such copies at once, whatever their size. With ranges of 256 MB, that is twice a node's default budget.

**Cause.** Leaders send these copies unasked. The coordinator gave each node [a rate for them](../dead-zone.md#the-returns-copies), but no bound on their size.

**Fix.** The heartbeat's answer now also has the bytes that a node may send and receive at a time. They are its share of what reservations leave, or at least of a quarter of each budget.
The sender waits for room, and the recipient answers that it is busy. Neither counts as a stall. A voter that a majority needs is exempt.

**Not taken.** A reservation for each copy would be exact, but no voter could then catch up while the coordinator was away.

**What is left.** This is a bound, and not a hard limit like a reservation. A node may always send one copy and receive one. Beside a repair that fills a budget, catch-ups get a further quarter.
A repair does not wait for catch-ups that have begun, so the two can reach twice a budget until those end. A receiving rack's budget holds only on average.

**Cost.** One field in the heartbeat's answer and one in a copy's manifest, which older servers ignore. Where a node's share is one copy, a slow recipient delays its other catch-ups.

**Not measured.** One run of `bench repair --faults rack`, with 12 nodes, 96 ranges and 100 transfers a second, had four cores of a machine with a load of over 100.
Transfers took 9.5 s at the median before any fault, and the run was stopped before a copy began. It says nothing about a rack's repair.

**Tests.** `TestVotersCatchUpWithinTheAdvisedBytesInFlight` and `TestTheCatchUpOfAZoneKeepsToTheBudgets`.
