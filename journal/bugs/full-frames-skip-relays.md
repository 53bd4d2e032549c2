# full-frames-skip-relays: a busy gateway's lookups skipped the relays, and waited for seconds

**Status:** fixed.

**How it showed.** A model found it in a second reading of [the shield](../shield.md). On simulated time, a gateway of a fleet of 10,000 looked up 200 keys of 16 bytes at once, beside healthy relays.
That took 3 s, and three frames went to the members.

**Cause.** A frame that goes through a relay needs room for a ticket. The limits that leave that room were declared, but frames were still filled to the old ones.
So a full frame was sent to no relay, and waited for a turn at a member. The tests' keys were too short to fill a frame's bytes.

**Fix.** Keys share a frame only up to those limits. A frame holds 9% fewer bytes. A single key of over 933 bytes still goes to a member, at its turn.

**Test.** `TestALargeFleetsFullFramesGoThroughRelays`.
