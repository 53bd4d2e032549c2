# shield-rises-before-tickets: gateways leave the members before they have a session with any relay

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A fleet of 1,000 is served by its members in 2 ms. Four relays start, which need 3 s before they can admit gateways. From the moment that they are listed, the gateways send the healthy members nothing but probes, and wait up to 300 ms for a timestamp, although they have no session with any relay. That wait is 100 ms and a turn, so it is 2.1 s in a fleet of 10,000. It was first seen where a crowd made the admissions slow. Here the relays take no TCP connection for those 3 s, which does the same without starving this machine.

**What it breaks.** A move to a new relay should cost gateways nothing. In a fleet of 10,000 it is a stall of seconds.

**Cause** (read). Gateway.TakeFleetSize in client/gateway/shield.go raises the shield as soon as a roster lists four relays (census.relaysSuffice), whether or not this gateway has reached one. Gateway.ask then finds no relay to move to, and holds each batch back until memberToProbe gives it a turn.

**Fix.** None has been tried in the product. A fix might raise a gateway's shield only once a relay has answered it, and ration it meanwhile only as after a fallback.

**Test.** `TestShieldRisesBeforeTickets`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
