# dead-sessions-inflate-fleet: a fleet that restarts or is cut off counts two or three times, and is rationed for that

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A fleet of 300 gateways is killed and started again, twice. The members then tell every gateway that the fleet has 900, and still do 40 s later, when the dead sessions are long gone. So a small fleet takes on all the rationing of a large one: when the relays then freeze, its waits are 300 to 500 ms for several seconds, beside three idle members. No restart is needed: with FAULT=cut, the fleet is only cut from the members for 10 s, and is then counted as 560.

**What it breaks.** By docs/sizing.md, rationing begins "from 500 gateways on", and its times "shrink in proportion".

**Cause** (read). Frontend.announce in internal/tso/frontend/roster.go gives FleetPeak the number of open sessions. A session whose gateway has died, or whose Goodbye was lost, stays for over 20 s (tickets.sweep), beside its successor. The peak is kept for five minutes. Each gateway then keeps the peak of what it was told for five minutes more (Gateway.TakeFleetSize), so the effect should last for ten; that much was not played.

**Fix.** None has been tried in the product. A fix might count only the sessions that have been heard since the count last rose, or let a peak count only once it has outlasted the sweep.

**Test.** `TestDeadSessionsInflateFleet`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
