# fourth-relay-slows-fleet: a fourth small relay makes the fleet leave its idle members, and wait 20 times as long

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 520 gateways are served by three members, beside three small relays, each with a twentieth of a core. They have found the relays slow, and use the members: the median wait is under 1 ms, and the p99 3 ms. Then a fourth such relay starts. Within 2 s every gateway has left the members, which go idle, and the median is about 20 ms and the p99 70 ms for as long as the relay runs.

**What it breaks.** By docs/sizing.md, more frontends shorten the wait. It gives the rule of four relays, but not this cost. sparedHandicap in client/gateway/balance.go also sets out to give members the load that the relays cannot carry.

**Cause** (read). census.relaysSuffice in client/gateway/roster.go only counts relays (enoughRelays), whatever they can carry. In a fleet of 500 that raises the shield (shield.isUp), and members then get no batch until relays are 100 ms slower than they are, three times in a row.

**Fix.** None has been tried in the product. A fix might raise the shield only in a stall, or let a rationed share of the fleet use the members while the relays are clearly slower.

**Test.** `TestFourthRelaySlowsFleet`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
