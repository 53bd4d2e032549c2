# renewal-missed-by-handshake: a connection just after a renewal could get the old certificate

**Status:** fixed.

**How it showed.** A handshake that began after `cert issue` had ended was shown the member's old certificate, which was still valid.
Beside three busy callers that happened in 3 of 150 renewals. The guide says that the next connection uses the new files.

**Found by** the check from outside, in the scenario `certificates`.

**Cause.** A handshake that met another's reading of the files did not wait for it, so that a hung disk would hold up only one.

**Fix.** It waits for a reading that began after it arrived, which the waiters share. It stops waiting once a reading is 1 s old.

**Cost.** A handshake may wait for two readings of three small files. If the disk hangs, those of the first second wait for its end.

**Tests.** `TestARenewalCountsAtOnceBesideOtherHandshakes` and `TestAHungDiskHoldsUpOneHandshakeForGood` in `internal/trust`.

**Second reader.** The wait is right, by reading and under the race detector. A gateway's `Certificates` had the same fault.
Both now use package `client/reread` (`TestAGatewaysRenewalCountsAtOnceBesideOtherHandshakes` in `client`).
