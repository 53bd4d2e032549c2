# replaced-majority-gives-safe-point: a majority that `recover` had replaced could give clients an old safe point

**Status:** fixed.

**Found by** a reading of [the fix for routes](replaced-majority-gives-routes.md), by a model. Only its test has shown it.

**How it showed.** A leader whose roll had run out still answered `GetGCSafePoint`, and reads of etcd's keys, where `client-go` keeps its safe point.

**Cause.** Those needed only a quorum check, which the old majority passes.

**Fix.** They need the roll's deadline too. Changes need no such check, since they wait for a roll or for every member.

**Cost.** While timestamps have stopped for lack of keepers, so do those reads. Meridian's commands and storage nodes are still answered.

**Test.** `TestClientsGetNoSafePointOnceTheRollHasRunOut`.
