# full-batches-dropped: the busiest gateways' batches were held or dropped, although they obeyed their pace

**Status:** fixed.

**How it showed.** At the peak, up to half of the slowest 1% of requests had been retried, with no packet lost. Each member held or dropped 10 to 45 Asks a second as too early.

**Cause.** A full batch need not linger, so it is charged only the interval's excess over the linger. But that excess was also the unit of the tolerance. After one batch that was not full, a session
owed most of a linger, which is far more than eight times a small excess. Its next full batch was dropped, and later ones were held for a whole interval. With a linger fixed by hand there is no excess, so that never showed it.

**Fix.** The tolerance is four whole intervals, whatever the batch is charged. By itself that took the p99 without placement from 7.6 and 8.1 ms to 5.9, and that of 4,000 gateways on 4 cores from 10.2 to 7.8
([single periods of 3 s](../linger-from-load.md)). A gateway that ignores its pace gains nothing that it could not have had with small batches.

**Test.** `TestAnObedientGatewaysFullBatchesAreServedAtOnce`.
