# stock-start-beside-crowded-member: in a fleet, PD's client could not start if it reached only one member

**Status:** fixed.

**Found by** an independent attempt to break [an earlier fix](stock-start-beside-cut-leader.md), by a model.

**How it showed.** Beside 250 running clients, six started on a host that reached only one follower. Four had no timestamp after 40 s, in 2 of 2 runs.

**Cause.** A member with 64 clients spreads those that have greeted only itself. It cannot tell a client that knows one address from one that reaches only one.

**Fix.** [That for a cut relay](stock-start-beside-cut-relay.md) serves here too: `stockclient.Dial` starts around a frontend that it cannot reach. With it, all six started.

**What is left.** A client that `Dial` did not open can still fail so, as the guide now says.

**Test.** `TestOnlyAStartingClientAsksForTheModeAroundACutLink`.
