# idle-hold-stays-at-cut-relays: an idle gateway's hold stayed at relays that were cut from the members

**Status:** fixed.

**Found by** an independent check of the clients at 917675b2, by a model.

**How it showed.** A gateway reached only relays, and ran one long transaction that only read. Its three relays lost the members, and three
others were sound. The safe point passed the transaction, which got `ErrTooOld`. 5 of 5 runs.

**Cause.** Holds travel in the Checks of open sessions. A session counts as up while its frontend answers, and only a late timestamp opens
more.

**Fix.** An idle client that has a hold, and has heard no member for 8 s, asks for a timestamp every 2 s. So it searches as a busy one does.
The first try asked only after a roster that named no leader, and failed: a relay that is cut off keeps sending its last roster.

**Cost.** Those timestamps show in the client's counts. In an outage, an idle gateway with a hold retries as one with a waiting call does.

**Test.** `TestIdleHoldStaysAtCutRelays` in `internal/lab/checks/scenes`.
