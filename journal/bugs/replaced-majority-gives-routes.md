# replaced-majority-gives-routes: a majority that `recover` had replaced gave old routes

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** Two members were cut off with a gateway, and `recover` ran on the third. After two splits the new group gave a route at version 3. The old leader then gave version 1.

**Cause.** The horizon ended only timestamps. A lookup needed just a quorum check, which the old majority passes.

**Fix.** A gateway's lookup, by any protocol, also needs [the roll's deadline](old-majority-drops-pauses.md) to be ahead, or all members to be heard (`Term.ConfirmGeneration`).
The route feed had stopped already, since a timestamp dates each edition. Meridian's commands and storage nodes are still answered, because they are needed
when the keepers have really died. Without TLS there are no roles, so a node says what it is by the fence in its request.

**A failed try.** At first an answer without any route was refused too. `TestARestoredGroupDoesNotRouteToTheRangeThatItBeganWith` failed, and such an answer takes nothing back.

**Cost.** While timestamps have stopped for lack of keepers, so do gateways' lookups, and those of PD's tools and of storage nodes that have yet to be upgraded. Each batch of lookups reads the clock once more.

**Tests.** `TestOnlyStorageNodesGetRoutesOnceTheRollHasRunOut` in `placement`. The checker of `groupsim` now reports any leader that could give a route after a recovery by the roll. Three mutants in `internal/roll`.
