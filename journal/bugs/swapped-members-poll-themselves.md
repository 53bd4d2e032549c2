# swapped-members-poll-themselves: two members with names in DNS swap addresses, and the third's loss then stops timestamps

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Members go by names in DNS. Two restart, and each gets the IP address that the other had. DNS is put right 6 s later. `status` says HEALTHY. When the third member is then lost, the two give no timestamps.

**What it breaks.** P8, P9, and docs/operating.md, by which a running process "follows a change in DNS within 5 s".

**Cause** (read). While DNS is stale, each of the two dials the other's name and reaches itself. reviewProvisional in client/dial/name.go trusts that connection for good, since a lookup gave its address, and the polls keep a connection at which the wrong process answers. [swapped-nodes-stay-crossed](swapped-nodes-stay-crossed.md) has the same cause.

**Fix.** None has been tried in the product. One idea is to close a connection as soon as another process than the intended one answers.

**Test.** `TestSwappedMembersPollThemselves`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
