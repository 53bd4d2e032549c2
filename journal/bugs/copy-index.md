# copy-index: one incoming copy could fill a node's memory, and eight its disk

**Status:** fixed.

**How it showed.** On real processes, under TLS. A stolen `store` certificate sent a node a copy whose keys had 4,000 bytes and
differed only at their ends. The node grew by 2 MB for each MB that was sent, to 1,308 MB after 600 MB. Such keys take almost no room
on the disk, so nothing would have ended the copy. An honest range with such keys costs the same. Separately, eight copies with chunks of
30 MiB left 4 MiB of a disk, where 256 MiB are promised.

**Found by** a second reader, who [tried the threat model](../runs/threat-model.md).

**Cause.** A copy went into one table, whose writer keeps the index in memory until it is closed. And each copy asked by itself whether
its next chunk would fit, though the writers had yet to write the last ones.

**Fix.** A copy begins a new table after each 8 MiB of keys, and all are ingested in one step (`internal/store/staging.go`). A key of over
16 KiB, which no client can write, ends the copy, since Pebble keeps each table's first and last key in memory. Each copy reserves three
times its largest chunk, and a chunk is taken only if all reservations fit. The same attacks then took under 200 MB, as a copy of short keys
does, and left at least 262 MiB.

**What failed.** Reserving a chunk only while it was being added still let the disk fall to 173 MiB, and a small one to nothing.

**Cost.** A copy with many keys has a few more files, and a sync for each. Nothing changes in what is sent or stored. A copy is refused
earlier on a disk that is nearly full: usually by under 1 MiB for each running copy, and by 24 MiB for one with the largest values.

**Second reader.** On real processes, a range of 4,000 raw keys of 6 to 8 KiB went in four tables from a sender of 0.1.0, and was also copied
to a node of 0.1.0. It then replaced an outdated replica five times, from senders of both releases. The recipient was killed once amid
a copy, and three times while the tables were being linked in. A scan at the recipient never found a lost, stale or resurrected key, and no file was left.
By reading, no request to either release stores a key of over 11 KiB, and a running node frees each reservation once. TLS and a full disk were not tried again.

A third reader took out the bound on a table, the shared reservation, the limit on a key and the check of order, one at a time. A test failed each time.

**Tests.** In `internal/store`: `TestACopyOfLongKeysIsNotKeptInMemory`, `TestTwoCopiesDoNotCountOnTheSameRoom`,
`TestACopyMayHaveTheLongestKeyOfAClientAndNoHugeOne`, `TestACopyOfSeveralTablesReplacesAllOfItsSpan` and
`TestACopyWhoseTablesWouldOverlapIsRefusedAndLeavesNoFile`. The tests of power cuts and of a full disk also passed once with a table
for every few keys.
