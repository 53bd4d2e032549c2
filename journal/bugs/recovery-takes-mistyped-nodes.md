# recovery-takes-mistyped-nodes: a mistyped `--ignore-store` or `--stores` passes without a word

**Status:** fixed.

**Found by** an independent check of the operator's tools at 917675b2, by a model, as a lead.

**How it showed.** The plan said that a name which matched nobody was "ignored, as asked". An address in `--stores` without a port passed
for a silent node.

**Cause.** Neither flag was compared with anything.

**Fix.** `--stores` is checked as `--addr` is. The plan calls a name ignored only if it is an address that was to be asked, a certificate
that was met, or one that the log knows. Of any other it says that it has no effect. It does not refuse, since a thief could then block the
command by falling silent for a moment.

**Cost.** None.

**Test.** `TestThePlanSaysWhoWasReallyIgnored` and `TestAMalformedAddressOfAStorageNodeIsRefused`.
