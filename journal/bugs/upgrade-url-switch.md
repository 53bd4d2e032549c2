# upgrade-url-switch: an upgrade from 0.1.0 fails about one call for a timestamp at each stock client

**Status:** fixed. Release 0.1.0 now upgrades through 0.1.1, and later releases spell a URL as 0.1.1 does. It was the cost of the fix of [http-foreign-cluster](http-foreign-cluster.md), whose wrong answers were worse.

**How it showed.** In five rolling upgrades under 12 of PD's clients, 8 to 10 calls failed in each with "context canceled". Without that
fix, 0 to 2 did. A rollback is alike. No timestamp was wrong, and no client stuck. Promise 40 allows no error.

**Found by** the second reader of that fix, on real processes.

**Cause.** The two releases spell a frontend's URL differently. PD's client takes the change for a new leader, and cancels its stream.

**Why it is not fixed.** The spelling must change once, and any change has that effect. Repeat the failed call.

**Tests.** A marked test compared the two spellings. It has gone with the direct upgrade from 0.1.0.
