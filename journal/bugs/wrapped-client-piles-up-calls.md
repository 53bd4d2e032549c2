# wrapped-client-piles-up-calls: in an outage, `stockclient` kept every abandoned call until its process ran out of memory

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 2,000 workers each gave a timestamp 100 ms. With two members down, the gateway grew from 25 MiB to its limit of 1.5 GiB.

**Cause.** Each call has a goroutine that outlives its caller, since cancelling inside PD's client gives wrong timestamps. That client fails
only about 4,000 calls a second.

**Fix.** At most 20,000 calls are under way, which is the length of that client's own queue. Further callers wait under their own contexts.

**Cost.** Two operations on a channel for each call. `GetTSAsync` blocks at the bound, as it does unwrapped.

**Test.** `TestAbandonedCallsDoNotPileUpInAnOutage` in `stockclient`, in simulated time.
