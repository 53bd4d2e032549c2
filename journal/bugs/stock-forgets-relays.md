# stock-forgets-relays: a stock client that reaches no member forgets its other relays

**Status:** fixed. `client-go` is refused by default, and [package `client/txn`](../transaction-client.md) keeps the addresses that it was given, and has no etcd client.
PD's client never says what it was given, so its case is [an assumption](../../docs/promises.md#what-cannot-be-detected).

**Tests now.** `txntest.TestClientGoIsRefusedByDefault` and `txntest.TestTransactionsOutliveEachRelayThatWasGiven`.

The rest of this entry describes release 0.1.1, in which the bug was fixed in part. It is open for etcd's client, and so for `txnkv`. For PD's client it is open under TLS without `--trust-relays`, with `--no-steering`, and for a gateway that reaches
only a few of over four relays. No answer is wrong.

**How it showed.** A gateway was given two relays, and reached no member. When one relay was killed, its clients got no timestamp
until it returned. And a `txnkv` client that lost the members, but kept its relay, failed every read after 90 s, because it could not
read the GC safe point. Both break P8.

**Found by** a tester, on real processes. It is a sibling of [relay-only-reads](relay-only-reads.md), and is also in 0.1.0.

**Cause.** PD's client and etcd's both replace their addresses with the list in the last answer. That had the members, and at most the
relay that was asked.

**Fix.** Where stock clients may be sent to relays, a relay now names up to four further relays to PD's client (`spareRelays`).
The same was done for etcd's client, and was undone, because it led that client to another cluster ([etcd-foreign-cluster](etcd-foreign-cluster.md)).

**Why the rest is open.** A server does not know which addresses a client was given. To name a relay that is not trusted would let a
stolen certificate give stock clients wrong timestamps, so safety wins. Let those gateways reach the members.

**Cost.** The clients of a dead relay may all go to one other relay, until steering spreads them.

**Tests.** In `internal/lab/checks/safety`, `TestAStockClientOutlivesOneOfItsTwoRelays`. `TestEtcdsClientKeepsTheRelaysWhomeverItAsks`
and `TestEtcdsClientKeepsRelaysThatAreNotTrusted` are marked as expected to fail.

**Second reader,** before the part for etcd's client was undone. Both first cases were run again on real processes, without TLS and with `--trust-relays`, and nothing stalled. With 40 of
PD's clients on four relays, one was started, stopped, killed and frozen. Errors and waits were about as without the fix. Two costs showed where
the relays' addresses sort before the members': all clients of a killed relay went to one other relay and stayed there, and a frozen
spare delayed them by 1 s. By reading, a stolen `relay` certificate gains nothing without `--trust-relays`, since no list then has a further
relay. With that flag, a thief could be in any gateway's list for etcd, and give it a false safe point. Storage nodes do not read that list.
Release 0.1.0 and the full size were not tried.
