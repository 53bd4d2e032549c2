# stock-start-beside-cut-relay: PD's client cannot start on a host that is cut from the relay that it is given

**Status:** fixed.

**Found by** a model that read the steering while it fixed [stock-start-beside-cut-leader](stock-start-beside-cut-leader.md).

**What it takes.** One cut link, in a cluster with `--trust-relays`.

**How it showed.** The client reached all three members, and got no timestamp in 20 s.

**Cause.** A starting client asks its frontend for the service mode 100 times, and never asks for a second frontend. A relay is seldom among its seeds, so no greeting shows whether it reaches one.

**Fix.** After one failure, `stockclient.Dial` sends that question to the server that named the frontend. The client then runs, fails to open its stream, and asks for another frontend.

**Not taken.** Starting every client at a member costs each start a move, which can fail a request. A TCP probe from the client would ignore its own dialer or proxy.

**What is left.** Such a start takes several seconds. A client that `Dial` did not open, such as `client-go`'s, must still reach every relay, which `--trust-relays` vouches for.

**A wrong guess.** That a cluster without TLS needs no such flag for this. The scene passed without it.

**Test.** `TestOnlyAStartingClientAsksForTheModeAroundACutLink`.
