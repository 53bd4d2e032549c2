# route-memory-exceeded: routes with long bounds take several times the memory that `WithRouteMemory` allows

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (ranges whose bounds are long, but legal, keys)

**How it showed.** A Router with `WithRouteMemory(1 MiB)` looked up 301 ranges with bounds of 7,000 bytes.
It kept 4.8 MiB of live heap. 2 of 2 runs; control passed.
By the code it would keep 2,048 such routes, or about 32 times its limit.

**Cause.** `routeCache.memoryBytes` in `client/routecache.go` prices every entry at `entryBytes`, which is 512.
The lengths of `Start` and `End` are not counted. Read, and it matches the figures.
The feed leaves out bounds over 1 KiB, so just these routes always become entries.

**Fix.** Every change of the entries goes through `set` or `delete`, which charge an entry for its bounds, its replicas and their addresses. Floors are charged too.

**Cost.** None measured. An entry with short keys counts for about as much as before.

**Test.** `TestEntriesAreChargedForTheirBounds`.
