# restore-revocations: a restore lets a certificate back in that was revoked after the backup

**Status:** open.

**How it showed.** On real processes. A gateway's certificate was revoked, and an earlier backup was
restored. The member answered that certificate again. The storage nodes still refused it, from the lists on
their own disks. The command warns that later revocations are lost.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The members' list is in their log, which a restore takes back, and they learn none from storage
nodes.

**What is left to try.** The command could collect the nodes' lists. But a revocation cannot be undone, so
one stolen `store` certificate could then have every member and admin revoked. It would have to ask for two
certificates' word, and show the list to the operator. That was not built.

Until then, take a backup after each revocation, and revoke again after a restore from an earlier one.

**Tests.** `TestARevocationOutlastsARestore` in `internal/lab/checks/safety` is marked as expected to fail.
