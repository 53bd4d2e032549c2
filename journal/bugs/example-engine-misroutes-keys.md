# example-engine-misroutes-keys: with the example engine, keys got the wrong route for good after the first split

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** After a split by size, `account/1000` got the route of the range above `account/5000`, and could be neither read nor
written.

**Cause.** Gateways and commands look up a key's encoding. The example compared and split at plain keys, and neither the manual nor
`nodekit` said that bounds are positions.

**Fix.** The example encodes its keys, and both texts say so. The kit cannot demand encoded bounds, since an engine of raw keys, whose
gateways use the Go Router, is right without them.

**Cost.** The example imports the client's module. Its ranges that had split at a plain key must be made anew.

**Test.** `TestASplitLeavesEachKeyInTheRangeOfItsPosition` in `examples/engine`.
