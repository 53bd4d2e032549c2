# one-cut-link: a cut link between two storage nodes stops payments, and under TLS reads too

**Status:** fixed.

**How it showed.** One gateway paid from key A to key B, while two others read B. The link between the keys' leaders, which shared no range,
was cut. From 10 s to 70 s after that, release 0.1.0 made 841 payments, and 0.1.1 none. Under TLS 0.1.1 served no read of B either.
`status` said that all keys were served. A node that was cut off from the members alone stalled transfers for 2.3 to 9.0 s, against 0.2 to 0.3 s.

**Cause.** Two guards against `client-go` made one node ask another, by the only path: [passing reads on](stock-old-timestamp.md) to the primary
key, and [checking outcomes](false-lock.md). All clients paid for them. No leader moved, since no range had lost anything.

**Fix.** Requests of [package `client/txn`](../transaction-client.md) need neither question, and so neither a link nor a lookup at the node. For an
admitted `client-go`, a question that is 200 ms late is also sent through the other replicas of the primary's range (`internal/store/thirdnode.go`).
Any third node would do without TLS, but under TLS it could lie, whereas a replica of that range can pose as its leader in any case.

**What `status` says.** Nothing new. Its claim is true again, and a warning would need every node to probe every other.

**What is left.** An admitted `client-go` pays 200 ms for each question across the cut, and still waits at a node that reaches no member.

**Tests.** `txntest.TestOneCutLinkStopsNoPaymentAndNoRead` and `kvapi.TestOurOwnClientMakesNoNodeAskAnother`, each with mutants.
