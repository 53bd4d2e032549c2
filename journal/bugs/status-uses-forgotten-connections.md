# status-uses-forgotten-connections: after a firewall forgets the members' connections, `status` calls them silent

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A firewall forgets the connections between the members. `status` is called 20 s later. It calls running members silent. This is a sibling of [forgotten-connections-stall-gateway](forgotten-connections-stall-gateway.md), whose fix missed it.

**What it breaks.** P9.

**Cause** (read). Dialer.HTTP in internal/port/dialer.go keeps idle connections for a minute, and Checker.askMembers makes no second try on a new one.

**Fix.** None has been tried in the product. One idea is to ask a second time, on a new connection.

**Test.** `TestStatusUsesForgottenConnections`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make faults` runs it.
