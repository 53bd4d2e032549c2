# late-lookups-draw-handshakes: an outage made every gateway connect to a member

**Status:** fixed. No release had it.

**How it showed.** While two members were off at the whole target, the third came to hold over 10,800 descriptors, although tickets should have spared it all connections.

**Cause.** A lookup whose two datagrams have no answer goes over a connection, since the path may drop large datagrams. A member without a leader holds lookups, and its notice of a backlog travels only over a connection.
So a gateway with a ticket took the hold for a loss.

**Fix.** If a frontend has had a lookup for 25 ms, it answers a datagram with the same keys with `LookupUnderWay`, and drops it. The gateway then waits, and asks again by datagram ever more rarely. An answer that was really lost
draws no such word, and so still leads to a connection. The retry is not merged with the first lookup, which may be another caller's and older.

The most descriptors of a member fell to between 1,100 and 1,900 in eight runs, and were 4,600 in a ninth. Those left are probably of gateways with over 32 keys waiting, which connect on purpose. By itself, this did not shorten the recovery.

**Test.** `TestAnErrandThatRepeatsALateOneIsOnlyToldSo` and `TestALinkAsksAgainByDatagramForALookupThatIsUnderWay`, with three mutants.
