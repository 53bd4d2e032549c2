# cut-from-leader-slows-lookups: in a large fleet, a gateway that was cut from the leader waited over a second for every route

**Status:** fixed.

**Found by** two independent checks, of the core and of the clients, each by a model.

**How it showed.** In a fleet of over 500, one gateway's link to the leader was cut. From about 20 s later, every lookup took 1,039 ms in place of 7. The first few took up to 10 s.

**Cause.** The leader vouches for a relayed route with the key of the gateway's own session, so without that session every relay fails. Each frame still gave the relays a head start
of 1 s, and then drew any member, also the dead session.

**Fix.** Once a member has served a frame, the next waits only for the gateway's turn, and goes to the same member.

**Cost.** A lookup still waits for that turn, which is up to 0.5 s in a fleet of 2,500. Without turns, a fault that hit the whole fleet would [fill the members' links](../shield.md).
The first frame can still draw the dead session.

**Test.** `TestALargeFleetsLookupsWaitOnlyForTheirTurnOnceTheRelaysHaveFailed`.
