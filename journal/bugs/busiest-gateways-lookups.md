# busiest-gateways-lookups: a busy gateway's lookups waited for minutes

**Status:** fixed.

**How it showed.** Throughout [the third run on real machines](../runs/whole-target.md), the slowest lookups took nearly as long as the run had lasted, and a tenth to a quarter were never made.

**Cause.** This is inferred from the code and the figures, and shown on simulated time. That run did not record which gateways were slow.
By Zipf's law the busiest of 10,000 gateways makes a tenth of all lookups, or 1,000 a second, and the first six make a quarter. A Router had one frame of at most 64 keys under way,
which carries 1,000 a second only while a round trip is under 64 ms. A relay alone may hold a frame for 25 ms. Once the queue was 4 s long, each key reached its time limit there,
and joined the end again, so that chance decided which were ever sent. The generator makes no further lookups while 8,192 wait.

**Fix.** A Router has up to three frames under way while the keys that wait fill them. The time limit is the frame's, so a key keeps its place.
A full frame also leaves room for a ticket. Without that, it went past the relay to the leader.

**Test.** `TestABusyGatewayCatchesUpWithItsLookups`.
