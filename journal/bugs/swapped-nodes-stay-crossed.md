# swapped-nodes-stay-crossed: two nodes with names in DNS swap addresses, and gateways fail there until they restart

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Servers go by names in DNS. Two storage nodes restart, as two containers do, and each gets the IP address that the other had. DNS is put right 8 s later. Two callers then stay connected to the wrong nodes for good:

- A running gateway. Every transaction on a range that either node leads fails, until the gateway is restarted. `status` does not tell.
- The coordinator's leader, which can no longer store the roll at the two. With three nodes, the time in timestamps stands still, and they stop if any member fails. With a single member they stop after 25 s. `meridian keeper`s give the same result.

Putting DNS right before the nodes start is a race, which a gateway can still lose. It is the same under certificates for `*.db`. Certificates that name only their own hosts prevent it.

**What it breaks.** A running process "follows a change in DNS within 5 s" (docs/operating.md#restarting-and-upgrading), and "nodes may come back at each other's addresses" (docs/storage-node.md#mistakes). No answer is wrong, since each node refuses what is meant for another.

**Cause** (read; the gateway's errors fit). client/dial/name.go settles a connection for good if the last lookup gave its address (isConfirmed), which may be a stale answer, or one from up to 5 s before the dial. Neither caller drops a connection at which the wrong node answers: client/txn/send.go takes StoreNotMatch only for a stale route, and internal/placement/rollpush keeps its connection when a node refuses another's offer.

**Fix.** None has been tried in the product. A fix might close the connection after either refusal, or recheck the names of open connections every few seconds.

**Test.** `TestSwappedNodesStayCrossed`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
