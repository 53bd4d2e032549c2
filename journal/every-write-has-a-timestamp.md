# Every write has a timestamp

A raw write or a `DeleteRange` that was sent again, or arrived late, could undo later writes, and each guess by which nodes
recognised such a copy needed another. Nodes now refuse those requests, and one command converts the stored raw keys. That closed
five bugs, and took 2,514 lines out of the shipped code, against 1,117 new ones, of which 847 are that command.

## The problem

[raw-swap](bugs/raw-swap.md) made 11 payments twice in 95,698 swaps. Its fix grew to fingerprints in memory, records on disk and in
copies, a watch on TCP's acknowledgements, and 600 lines of guards in the client. It left cases open, and
[late-first-try](bugs/late-first-try.md) and [delete-range-refused-per-range](bugs/delete-range-refused-per-range.md) came on top.

| option | built? | result |
|---|---|---|
| Better guesses | Yes, in 0.1.1 | "Put 1, put 2, a copy of put 1" has the same bytes as "put 1, put 2, a new put 1". One must end at 2, and the other at 1. |
| Client IDs and sequence numbers | On paper | Mends repeats, but not a first try that is late: it is the first of its ID. |
| Timestamps on raw writes | On paper | Needs versions, tombstones, collection, and reads that shut out older writes. That is the transaction layer again. |
| Refuse, with a switch to admit them | On paper | Keeps all the guessing, and all five bugs, for whoever turns it on. |
| **Refuse** | Yes | A put costs two log entries and two timestamps, where it cost one entry. Deleting a span is slower, and its space returns after GC. |

The refusal does not wait for the format level. A node that served raw writes until then would need the guessing for one more release.
So during an upgrade, a range takes raw writes exactly while a node of 0.1.1 leads it. That leader no longer gets records of recent
writes with a copy, which is one more reason to stop such writers first. What is in a log still applies:
`TestAnOldLogHasTheSameEffectAsUnderItsOwnRelease` replays 305 entries, and after each compares the database with what 0.1.1's code made of it.

## Converting

| question | options | choice |
|---|---|---|
| Where does it run? | In the nodes, as a new log command, or as a client | A client. Only that works on a cluster of 0.1.1, and a prefix moves keys to other ranges anyway. |
| How does it resume? | Skip copies that exist and are equal; a local file; a key in the cluster | A key, written by the same transaction as each page. Skipping would bring back a copy that an application has deleted, and a file can be lost or be one page off. The price is one key of ours among the user's. |
| What if 0.1.1 takes a raw write meanwhile? | Trust the operator; read again | A digest of all that was copied must match a second reading, and a third before the drop. |
| What of a pair that fits no transaction? | Skip it; refuse | Refuse before anything is written, unless told to leave such keys raw. |
| How is the space freed? | Never; as each page is copied; a second command | A second command, at format level 2. From then on no raw key can be written, so a late copy of a deletion undoes nothing. Before, a rollback would need the raw keys. It uses the old batch deletion, so the log has no new kind of entry. |

One run under TLS, on three nodes and three members that shared four cores with other tests, with 122,080 raw keys of 4 KB in 20 ranges:

| step | seconds | the command's memory, MB | one node's disk afterwards, MB |
|---|---|---|---|
| before | | | 547 |
| convert | 69 | 168 | 1,093 |
| convert again, which only checks | 9 | 157 | 1,093 |
| drop | 16 | 163 | 630 |

Pages are copied one after another, since they share the key of progress. Nothing larger was tried, and no run had small keys by the million.
`TestRawKeysThroughAnUpgradeARollbackAndTheirConversion` normally builds a stand-in for the old release. It passed once with the real
programs of 0.1.1 too, which `MERIDIAN_LAB_0_1_1` selects.

## Bounds

Long raw bounds were allowed because a growing range of raw keys had no other way to be split. Raw keys no longer grow, so they are
refused: by the command, by `SplitRegions`, and by a node, whoever asks. An old bound stays, since merging it away could make a
range too large to repair. `client/txn` crosses it, and the planner's rule that it goes before its two guards stays too.

## Keeping the tests as strict

Most tests of storage nodes wrote with one raw swap. The obvious transaction reads first, and then a refused read hides a missing
safeguard of writes. So `internal/lab/onekey` swaps with writes alone: a prewrite that asserts "no value" fails with the start
timestamp of the latest version, and the client remembers what it wrote under each. A fresh timestamp would likewise hide a missing
lease, since it tells a woken node the time. So the scripted tests' oracle stands still, torture's lags, and `safety` first tries
timestamps that it took when the test began.

At the commit that refused raw writes, the 8 mutants of `TestTortureCatchesMutants` were caught, and the marked test of
suspended-range still showed its bug. The simulator's mutants needed about as many seeds as before, out of 2,000 for most. Each
figure is the first seed that caught it, in one search:

| mutant | raw swaps, 1f55ea1 | transactions |
|---|---|---|
| a disk without replicas is trusted | 66 | 31 |
| no replica waits for its peers | 13 | 51 |
| an unverified start keeps the earlier attestations | 300 | 258 |
| a stamp proves nothing | 3 | 3 |
| an earlier process is not fenced | 35 | 62 |
| a voter of five recovers nothing | 2 | 3 |
| a leader serves before it has applied | 14 | 28 |
| a read needs no majority | 2 | 3 |
| an entry is acknowledged before it is synced | 1 | 4 |
| a command is applied at any epoch | 4 | 1 |
| a deposed coordinator is obeyed | 9 | 2 |
| early-commit | 13 | 2 |
| skipped-split | 31 | 46 |
| move-beside-dead | 264 | 133 |

## Wrong guesses

- **Two mutants of the scripted tests survived the conversion.** They leave a deleted key's old value under a copy. A transaction's
  deletion is a newer version, which hid that value. The test now collects the deletion first, and catches both again.
- A write that only waited for a restarted leader rolled back the very lock that its test looked for.
- Torture's own keys were raw, and so invisible to the bank. As transactional keys they lie inside its scans, which now skip them.
- A drop seemed to free nothing: 176 MB stayed of 150. That was one log file, which Pebble keeps for reuse, and which the test's
  layout had written in one batch. The tables were gone.

## What is open

- A range that is mostly transactional keys, or loses under 8 MiB, gives a drop's space back only as Pebble compacts it anyway.
- A layout's filler is still raw keys, so `meridian raw convert` finds some in a lab's cluster.
- `client-go`'s own `DeleteRange` can still return no error without sending anything. No node sees that.
