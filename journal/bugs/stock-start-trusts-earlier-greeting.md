# stock-start-trusts-earlier-greeting: PD's client could not start beside a cut leader that its host had just greeted

**Status:** fixed.

**Found by** an independent attempt to break [an earlier fix](stock-start-beside-cut-leader.md), by a model.

**How it showed.** One client started, its host was cut from the leader, and another started there within 2 s. That one failed after 101 s, in 4 of 4 runs.

**Cause.** Members keep greetings by host for 15 s, so the first client's passed for the second's.

**Fix.** [That for a cut relay](stock-start-beside-cut-relay.md) serves here too: `stockclient.Dial` starts around a frontend that it cannot reach. With it, the second client started in 2 s.

**What is left.** A client that `Dial` did not open can still fail so, as the guide now says.

**Test.** `TestOnlyAStartingClientAsksForTheModeAroundACutLink`.
