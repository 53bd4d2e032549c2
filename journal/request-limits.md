# Bounding what a request costs, and not only its length

**Summary.** One prewrite of 1.1 MB killed every replica at every restart, because each of its 4,200
locks repeats a primary key of 1 MB, and only the command's length in the log was bounded. A request
whose own contents make it too costly is now refused before it is proposed, and work whose size
depends on the stored data proceeds in bounded steps. That prewrite is now refused, and the same
amplification is bounded in commits, lock heartbeats, garbage collection, range deletion and every
read.

The batch that a storage node writes in one turn of its event loop, and its large replies, each have
a bound of their own too.

## What could be amplified

| request | how a small request causes much work | the bound now |
|---|---|---|
| prewrite | Every lock holds the primary key. | Keys of 8 KiB, and 32 MiB once applied. |
| prewrite's reply | Every error quotes a lock. | 256 KiB of errors. The client meets the rest as it retries. |
| commit, resolve | They name keys and move values. A repeated key moved its value again: 120 names of 12 keys wrote 126 MB. | Each key once, in steps of 4 MiB. |
| garbage collection, range deletion | One command removes any number of entries. | Steps of 4 MiB. |
| lock heartbeat, status check | About 50 bytes rewrite a lock with its value, and one turn of the event loop applies thousands. | The batch is committed early at 64 MiB. |
| scans, batch gets, lock scans | A limit counts keys and not bytes. | 64 MiB a reply, and 256 MiB for all above 256 KiB. |
| failed compare-and-swap | It returns the old value. | A large value is fetched as a read. |
| resolve without keys | It listed all of a range's locks at once. | Pages of 512 locks. |
| checksum | Overlapping spans read the range again. | Refused. |
| split | Each key makes a Raft group, and a long key a bound that the coordinator refuses. | 4,096 keys of 8 KiB, and 4 MiB in all. |
| `QueryRegion`, `BatchScanRegions` | Each lookup adds a route. | 32,768 lookups. |

With each process limited to 3 GB of data, the prewrite kills a3ea655's node, and the request ends
with a broken connection. It is now refused. A replica also checks a command as it applies it, so a
log that already holds such a prewrite can be replayed.

One batch of 600 heartbeats for a lock of 7 MiB took a3ea655's node to a peak of 867 MB, and this
one to 330 MB (one run each). We expected a crash, but only a heartbeat that raises the time to live
writes, and a batch's requests do not all arrive in order.

## Why not something simpler

- **Limit keys alone.** A legal primary of 8,000 bytes on 60,000 keys still writes 480 MB.
- **Refuse a large commit.** client-go puts 16 KiB of keys in a commit whatever their values weigh,
  so honest commits are large too, and a refused one could never finish.
- **Cut a large scan short.** Both stock clients take a short answer for the end of the range, and
  would skip keys in silence. It is refused with `RaftEntryTooLarge`, a misnomer, but the one region
  error that they pass to their caller at once.

## What steps must not break

- The first step of a commit always includes the primary. If a secondary were committed first, and
  the primary then rolled back, half a transaction would stand. Once the first step is in, the
  client is told of success even if a later one is refused: readers resolve the remaining locks.
- Collection used to remove the newest garbage first. In steps, that would remove a deletion before
  the value that it hides. Both collection and `DeleteRange` now go from the oldest version up.

## DeleteRange

Raw and transactional keys are interleaved, so one Pebble range tombstone would remove both kinds.
Each entry gets its own tombstone instead, made by the replicas, while the log holds one short
command for each step. Rollback records stay, to refuse late prewrites. The transactional form
destroys history that a backup may be reading, so with TLS it takes an admin's certificate.

## What is still open

- A large reply counts against the node's limit until gRPC has taken it. From there on the port
  charges it to its caller ([sharing-by-identity](sharing-by-identity.md)). A batch stream is ended
  after 20 s.
- A message is decoded before it is checked, and 16 MB of empty items decode to many times that.
- A node of an earlier version stops at a transactional `DeleteRange`, and does not check
  assertions. Upgrade every storage node before using either.
