# renewal-not-yet-valid: a renewed certificate that was read before it was valid was never used

**Status:** fixed.

**Found by** an independent check of certificates, by a model.

**How it showed.** Three members got certificates that became valid 5 s later. They kept the old ones until those expired, and
then served no new client.

**Cause.** Files that had been refused were not judged again, though the verdict depends on the time.

**Fix.** They are judged at each reading, and reported only once.

**Cost.** While refused files lie in the directory, each reading parses them.

**Tests.** `TestARenewalThatIsReadTooEarlyIsTakenOnceItIsValid` in `internal/trust`.
