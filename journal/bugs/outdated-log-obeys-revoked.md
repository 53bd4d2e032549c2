# outdated-log-obeys-revoked: an outdated log went without a revocation that the keepers had shown it

**Status:** fixed.

**Found by** a reading of the code, by a model. Only its test has shown it.

**How it showed.** All members' disks were put back to before a revocation. The group stopped as outdated, but without that revocation. Such a group still takes an admin's commands.

**Cause.** The leader only compared digests.

**Fix.** The entry that marks the log as outdated also takes back the roll's revocations. The mark now stands even if that makes the digests equal.

**What is left.** Until a keeper has answered, nothing in the members' reach knows of the revocation.

**Test.** `TestAnOutdatedLogTakesItsRevocationsBack`.
