# router-close-hangs: a Router's lookups hung for good once it was closed

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** A waiting `Locate`, and one that began after `Close`, both still hung 20 s later.

**Cause.** `Router.fetch` watched only its caller's context.

**Fix.** Lookups fail with `ErrClosed` once the Router or its Client is closed, also those that the cache could answer.

**Cost.** None.

**Test.** `TestCloseEndsWaitingAndLaterLookups` in `client`.
