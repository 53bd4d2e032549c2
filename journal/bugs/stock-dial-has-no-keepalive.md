# stock-dial-has-no-keepalive: `stockclient.Dial` stayed on a connection that a firewall had forgotten

**Status:** fixed.

**How it showed.** The packets of a stock client's open connections were dropped, while new
connections passed. It got no timestamp in the 48 s of two runs.

**Cause.** gRPC has no keepalive by default, and sets `TCP_USER_TIMEOUT` only with one. PD's client
opens a new stream after a timeout, but on the same connection. The manual left the keepalive to the
caller.

**Fix.** `Dial` sets one, which the caller's own replaces. Data that is not acknowledged now ends the
connection after 3 s. A proxy that acknowledges and passes nothing on is left after 13 s, since gRPC
pings no oftener than every 10 s.

**Test.** `TestAStockClientLeavesForgottenConnections` in `internal/lab/checks/safety`.
