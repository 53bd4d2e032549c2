# agent-scans-starve-amid-splits: long scans at the agent never ended while their span split

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** 24 callers scanned 700 regions amid four splits a second, and 95 of 97 scans failed after 10 s. No release has this bug:
[a fix](agent-scan-skips-keys.md) brought it.

**Cause.** A scan was repeated until a whole round of lookups found nothing changed. A round took a second, and so nearly always met a
split.

**Fix.** A scan of over 64 regions, which is what one message holds, is taken as soon as its regions do not overlap. A limit on the rounds
would only have made the failure quicker.

**Cost.** Each region of such a scan was true during the call, but they need not all have been true together.

**Test.** `TestALongScanEndsAmidChangesAndHasNoGapOrOverlap` in `internal/agent`, with a mutant.
