# one-range-stops-all-collection: one range without a majority stopped garbage collection everywhere

**Status:** fixed.

**Found by** a review of the documented limits (KL21), by a model.

**How it showed.** While a range could not be searched for locks, no range deleted anything, and every disk grew. Besides, each split or election of another range counted as progress of the search, which could keep `gc-held` from being raised.

**Cause.** Any version may be the commit record that a lock in the unsearched range needs, and a version was removed whole or not at all.

**Fix.** Once a search has gained no keys for 15 s, the leader names the safe point as stalled. Each range's leader then empties the values of the versions that are hidden at it, through the log, and the same command raises the horizon. The versions stay, so each outcome is found where it always was: after a rebuild, by a replica of 92fad4cc, and after a rollback. Such a replica sees a collection without keys, and only raises its horizon.

**Wrong turns.** The obvious fix is to collect as usual, and keep outcomes as is done for a dead node. But 92fad4cc neither writes nor reads those records, so one such replica would tear a transaction. Keeping them only from the last cleared safe point is wrong too: a lock that arrived after that search may have begun before it.

**Cost.** Each version's key and about 25 bytes stay until the range is back or rebuilt, so small values gain little, and the warning and the alert remain. A safe point that only clients move drops nothing early. Ranges that a node of 92fad4cc leads keep their values.

**Test.** `TestAStalledSearchDropsOldValuesAndKeepsEveryOutcome`, `TestAStalledSearchIsToldAndLetsOldValuesGo`.
