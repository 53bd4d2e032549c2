# finalized-behind-a-relay: finalizing makes a gateway ban its honest relay

**Status:** fixed.

**How it showed.** A gateway of this release reached only a relay, under TLS, and had connected while the members ran 0.1.1. They were upgraded, and finalized seconds later.
The gateway then reported that the relay had lied, and got no timestamp in the 2 minutes that the test waited. A new gateway was served.

**Found by** a model's second reading of the timestamp lease, on real processes. The first guess blamed the relay of 0.1.1, but a new relay did no better.

**Cause.** A gateway recognizes tags under a member's own secret by the mark of that member's key, and 0.1.1 gives no keys. So the tags looked forged. Polls through a tunnel
are minutes apart, and each refusal made the ban four times as long.

**Fix.** A gateway that has a pass, and lacks some member's key, searches for keys before it blames the relay. It drops the answers meanwhile. If the group has not been finalized,
the relay is refused as a liar, as before.

**Tests.** `takeover.TestFinalizingAmidFailoversKeepsTheOrder` failed before.
