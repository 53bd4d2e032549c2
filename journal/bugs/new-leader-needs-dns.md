# new-leader-needs-dns: while DNS is down, a failover stops timestamps 27 s later

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** All servers go by names in DNS, as docs/recovery.md advises and deploy/kubernetes does. The name server fails, and then the leading member. Two members and all three storage nodes still run and reach each other, and nothing restarts. But 27 s later timestamps stop, for as long as DNS is down. `status` says to start the storage nodes.

**What it breaks.** A running process "reconnects while DNS is down" (docs/operating.md#restarting-and-upgrading), and P8: with a majority and its keepers running and connected, a gateway gets timestamps. journal/dialling-by-name.md notes that a new leader's first dial of a node waits for DNS, but no document says that timestamps then stop. docs/known-issues.md has nothing on it.

**Cause** (read; the new leader's errors fit). client/dial remembers only the names that a process has dialled, and only a leader dials the keepers of the roll. So a member that has never led cannot store the roll anywhere. Nor has it looked up its own name, at which `status` asks it for the state of the data. dial.Foresee has one caller, in client/txn. TestEveryProcessReconnectsWhileDNSIsBroken does not force a change of leader.

**Fix.** None has been tried in the product. A fix might have every member call dial.Foresee for the roll's keepers, of which there are at most 15, and for its own address.

**Test.** `TestNewLeaderNeedsDNS`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
