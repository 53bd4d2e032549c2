# gc-commands-unguarded: `DB.GC` ended transactions that a hold protected, and two `gc` commands took harmful input

**Status:** fixed.

**Found by** independent checks of transactions and of a newcomer's work, by models.

**How it showed.** `DB.GC` rolled back live transactions above a backup's hold, or with a certificate that could not move the safe point. `gc hold NAME $(date +%s%N)` was accepted as a hold in the year 2187. `gc set --max-hold 0s` asked nothing.

**Cause.** `DB.GC` resolved locks first, and asked the coordinator last. The commands checked neither value.

**Fix.** `DB.GC` first asks for the lowest hold, and goes no further. `gc hold` refuses a timestamp that will not be reached before the hold ends. `gc set` asks before it shortens either time.

**Cost.** One more call in `DB.GC`. A script that shortens `--max-hold` needs `--yes`.

**Test.** `TestGCSparesATransactionThatAHoldProtects`, and the refusals in `TestAGatewayHoldsItsSnapshotThroughARelayAndAFailoverUntilItDies`.
