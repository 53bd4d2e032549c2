# stock-start-beside-cut-relay: PD's client cannot start on a host that is cut from the relay that it is given

**Status:** open.

**Found by** a model that read the steering while it fixed [stock-start-beside-cut-leader](stock-start-beside-cut-leader.md).

**What it takes.** One cut link, in a cluster with `--trust-relays`.

**How it showed.** The client reached all three members, and got no timestamp in 20 s.

**Cause.** A starting client never asks for a second frontend. A relay is seldom among its seeds, so no greeting shows whether it reaches one. The same holds for the other members,
if a fleet of over 64 is given only one address.

**A fix, not yet tried.** Start such a client at a member, and move it afterwards. That costs every start a move, which can fail a request, and a move across the cut still stalls the client until it asks again.

**A wrong guess.** That a cluster without TLS needs no such flag for this. The scene passed without it.

**Test.** `TestStockStartBesideCutRelay`, which is marked as expected to fail.
