# losable-zone-has-needed-keeper: `status` called a zone losable whose keeper was needed

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** Each of three zones had a member and a keeper, and one keeper was dead. `status` said that any zone could be lost. The loss of another stopped timestamps.

**Cause.** The census listed only the zones of storage nodes. Any other was judged as if no keeper stood there.

**Fix.** It lists the keepers' zones too, so `status` and `MeridianZoneNeeded` judge each by the roll's quorums.

**Cost.** None. A zone that has only keepers now has a row.

**Test.** `TestAZoneIsLosableOnlyIfItsKeeperIs`.
