# balancer-stalls-every-two-minutes: with no fault, a gateway behind a balancer waits 1 to 6 s about every two minutes

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Under TLS, 20 gateways reach the members only through a balancer, which keeps each flow at one member. The cluster is healthy and nearly idle, and has 2,500 other gateways. About every two minutes, each of the 20 may get no timestamp for 1 to 6 s. The wait grows with the fleet. Gateways that call the members directly never wait.

**What it breaks.** client/README.md: "A balancer's address will do for Dial. If the gateway can reach nothing else, have the balancer keep each flow at one frontend". Nothing has failed, and nothing is slow. Release 0.2.0 passes.

**Cause** (read; the times fit). The gateway renews its second word every 75 to 150 s over a new connection (Wallet.ApplyAt), which reaches another member than its datagrams do. Wallet.keep in client/contact/wallet.go lets that member's ticket replace the one that works, since it is direct. Its Open gets Gone, Wallet.Refused sets isDoubted, and For then gives no ticket. So keeper.followTicket in client/fastlane/keeper.go ends the session that still serves, and the link has nothing until the fleet's spread has passed: up to 2 s here and 8 s with 10,000 gateways, perhaps several times in a row. The same mismatch makes lookups of keys over 256 bytes wait 3 to 7 s in a fleet of any size (Calls.overConnection).

**Fix.** None has been tried in the product. A fix might keep a session for as long as its own ticket lasts and it is answered, whatever becomes of a later ticket.

**Test.** `TestBalancerStallsEveryTwoMinutes`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
