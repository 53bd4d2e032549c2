# lock-versions: to find a key's value, the loop reads every version that only locked it

**Status:** fixed.

**How it showed.** A key had been locked 30,000 times since its last write. A read, a check that it does not
exist, and an assertion each read all those versions, 924 blocks. Every replica does the last two in its
node's loop.

**Found by** a reading of the fix for [hot-key-outcome](hot-key-outcome.md), as a [lead](../leads.md#leads-that-may-hang).

**Cause.** `valueAt` and `lastWrite` in `internal/store/mvcc/records.go` stepped over them one by one.

**Fix.** A version of type Lock now records the timestamp of the last put or deletion before it, and the
search jumps there.

**Cost.** Such a version takes up to 12 more bytes, and its commit one more read. Release 0.1.0 ignores
those bytes. They do not count towards a step's size, so replicas of both releases still apply a log alike.
Versions that 0.1.0 wrote are stepped over as before, until the key is next locked or written.

**Tests.** In `internal/store/mvcc/hotkey_test.go`, `TestAKeysValueIsFoundWithoutReadingItsLockVersions`
counts blocks, and `TestSkippingLockVersionsFindsTheSameWrite` compares the answer with a full search after
random requests.

**Second reader.** No way was found to make a pointer false: every new version is above all others of its key,
and `GC` and `DeleteRange` only take writes away. The comparison passed 3,000 random cases. The same cause
had another way in, since `DeleteRange` turns each write into a version of type Lock, and gave those no
pointer. An insert then read 168 blocks of a key that had been written 30,000 times. They now say that no
write is before them, for 2 bytes each (`TestAKeyThatDeleteRangeHasEmptiedIsReadWithoutItsVersions`).
On real processes, 2,500 commits that only locked accounts ran beside transfers, audits and `GC`. In one run
the nodes also went back and forth between 0.1.0 and this release. No audit or counter was wrong.
