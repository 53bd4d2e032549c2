# useless-sessions-block-tcp: where UDP passes an Open and little more, the client never falls back on TCP

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Two gateways reach a healthy cluster by TCP, and get no timestamp at all, because their UDP passes an Open and little more.

- One is behind a proxy that keeps every flow at one member, but ends a UDP flow after its answer, so that the next datagram has another source port. nginx 1.22 with `proxy_requests 1` and `proxy_responses 1` gives the same result (with only the second, it does not).
- The other's firewall drops a UDP flow after its second packet, as one does that first has to classify the flow.

**What it breaks.** P8, and client/README.md: "If UDP is blocked, it uses TCP", and it gets over "a NAT that changes its port". The client of release 0.2.0 waits under 0.1 s in both scenes, and so does this one with WithoutDatagrams.

**Cause** (read). client/fastlane/keeper.go. ticketedOpened takes each Opened as proof that datagrams work. It clears areOpensInVain and troubledAt, seekConnection then cancels the connection that was under way, and a ticketed session always replaces a connection that serves. Nothing counts the sessions that opened and then never answered an Ask.

**Fix.** None has been tried in the product. A fix might treat a ticketed session as opened only once it has had an answer, and shun tickets after a few that have not. Connecting sooner, or keeping connections, would bring back a fleet's storms of handshakes.

**Test.** `TestUselessSessionsBlockTCP`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make faults` runs it.
