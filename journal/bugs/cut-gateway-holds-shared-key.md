# cut-gateway-holds-shared-key: one gateway's cut link stopped every gateway's payments on a shared key

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** Payments updated an account, and wrote a receipt in another range. One gateway was cut from the node that led the receipts. Another, which reached everything, made 12 payments in 130 s, in 2 of 2 runs.

**Cause.** The cut gateway locked the account, and renewed that lock for the whole minute in which it tried the receipt. Its next payment did the same.

**Fix.** A commit stops renewing while one of its prewrites has failed for 3 s. The gateway also remembers each range whose last prewrite failed, and later commits lock their keys there before any others. Without that, each new payment would stop the key for 6 s. The healthy gateway then made 438 payments in the 130 s, on a crowded machine.

**Cost.** A commit whose range is down for over 6 s can end in `ErrConflict`, if someone needs its other keys. Just after a failed prewrite, a commit takes one more round trip. The key still stops once, until the first call has failed and 6 s more. Each prewrite takes two mutexes.

**Test.** `TestAGatewayThatIsCutFromOneRangeFreesItsOtherKeys`.
