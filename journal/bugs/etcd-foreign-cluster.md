# etcd-foreign-cluster: etcd's client, given only its own members, read and wrote another cluster

**Status:** fixed. It was in no release.

**How it showed.** Clients were given only the members of cluster A, without TLS. A's relay was stopped, and a relay of cluster B started at
its address. A quarter of the reads of `client-go`'s etcd client then gave B's values, and a quarter of its confirmed puts were not in A.
In one run it adopted B's members for good. A `txnkv` client took B's GC safe point, and failed a valid read.

**Found by** a tester, on real processes.

**Cause.** The fix of [stock-forgets-relays](stock-forgets-relays.md) added up to four relays to the list of members that etcd's client gets.
That client names no cluster in its requests, and checks none in the answers.

**Fix.** That part is undone. The list has the members, and a relay only if the client has asked that very relay. PD's client still
gets spare relays: it asks them only for the members, and checks the cluster of that answer. The tester's case was run again, and no read
or put went to B. At the address of a member, or of a relay that the client was given, it is [still open](stock-reused-address.md).

**Cost.** The outage of stock-forgets-relays is open again for `txnkv`. A client that reaches no member keeps one relay at most, and
fails its reads once it has had no safe point for about 90 s.

**Tests.** `TestEtcdsClientIsLedToNoRelayThatItWasNotGiven` in `internal/lab/checks/safety`.
With the fix undone it failed, since the member and both relays each listed a relay that was not asked, and with the fix back it passed.

**Second reader.** Read the change, and ran its new test once, which passed. Found no fault.
The first case was not run again by that reader.
