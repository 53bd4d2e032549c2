# next-leader-without-dns: while DNS was down, a gateway could not reach a range's next leader

**Status:** fixed.

**Found by** `TestEveryProcessReconnectsWhileDNSIsBroken`, which failed once in a run of CI.

**How it showed.** After a cut of 16 s, with the names deleted, no write succeeded for two minutes: "lookup host-9.test: no such host".

**Cause.** A process [remembers only the names that it has dialled](../dialling-by-name.md), and a gateway dials only leaders. The test passed unless the cut
ended with a leader that the gateway had never called.

**Fix.** When a gateway uses a route, it looks up each replica's name that it has yet to find (`dial.Foresee`).

**Cost.** One lookup for each gateway and node, a little sooner than before, and a look at the table of names for each replica of each request.
A replica that is added while DNS is down still cannot be found.

**Test.** `TestANameThatWasForeseenOutlastsDNS`, which covers the table of names only. A scene on real processes, which froze each node in turn, passed without the fix in 2 of 2 runs,
and was not kept. So the cause rests on the error message and on reading.
