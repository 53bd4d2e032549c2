# Raw keys, transactional keys and old versions in one range

**Summary.** TiKV's raw and transactional clients order keys differently, so a TiKV cluster serves
only one of them, and we wanted one development cluster to serve both. Ranges therefore divide one
space that holds both kinds of key, and every bound that Meridian chooses is valid for both clients.
Both stock clients work unchanged, at a cost of about one byte in eight of each key, but some raw
keys cannot be split apart.

## Two clients, two orders

The stock `txnkv` client looks a key up by its memcomparable encoding, and fails on any range bound
that it cannot decode. The stock `rawkv` client looks up the key itself, and accepts any bound. We
wanted both on one `meridian-lab dev`, with any keys.

So ranges divide *positions*. A position is a raw key, or the encoding of a transactional key. Every
bound that Meridian chooses is a valid encoding (`mvcc.Bound`).

The keys in Pebble encode the position once more. Our first thought was to store
`position + timestamp`, as TiKV does. But a bound that begins with a position and is longer could
then fall between two versions of one key. With the second encoding, a range is exactly one span of
Pebble keys wherever its bounds lie. A property test checks that, on strings made of the encoding's
padding and marker bytes.

The protocol leaves two limits:

- The ninth byte of a valid bound is a marker, from 0xf7 to 0xff. So raw keys that share their first
  eight bytes, and go on in ASCII, are never split apart for size or load.
- If a client asks for a split at a raw key, the split is made exactly there. `txnkv` then cannot
  use the two halves.

## An unknown outcome is not a refusal

A region error in reply to a commit tells the client that nothing was written. So if the node does
not know whether its proposal committed, it must fail the call instead. But the `BatchCommands`
stream has no way to fail a single request, and ending the stream would fail every request on it. We
send a reply with no command in it, which the client takes as a failure to send that one request.

The stock `rawkv` client then sends the write again, so a raw put can take effect twice, as it can
with TiKV. That is why the lab's register workload has a thin client of its own. With the stock one,
Porcupine, the linearizability checker, would report the client's repeats as violations.

## Garbage collection goes through the log

Each replica could drop old versions by itself, with no messages. That would be wrong in two ways.
Commands are evaluated as they are applied, so a replica that had dropped a deletion record would
accept a prewrite that the others refuse. And a range's new leader that had not yet heard of the GC
safe point would answer a read of an old snapshot from whatever versions were left.

So a collection is a command in the range's log, and it raises a horizon that is stored with the
range. The leader first looks for garbage on its own disk, so that idle ranges stay quiescent.

## The bank keeps one record for each teller

The bank is the lab's transactional workload. A receipt for each transfer would grow without end
under `dev`. Instead each transfer overwrites one *journal* key that belongs to its teller, and the
teller's next transfer reads it. That exposes a lost commit within one transfer, settles a commit
whose outcome was unknown, and leaves every final balance known exactly. The price is three keys in
a transaction instead of two.

When we make timestamps repeat on purpose, the stock client notices first, and panics in a goroutine
of its own. The lab turns that into a counted violation (`stock.Alarms`), so that the run still
reports.

## What running it showed

- Clients can start without etcd's `MemberList` call, so we left it unimplemented. But a client that
  was given one address then reads the GC safe point only there, and would fail every read 99 s
  after that member died. We noticed from the warning that it logs every 30 s, and we now answer the
  call.
- A request to resolve locks may name no keys. At first it searched the whole range as it was
  applied, which held up every range on the node. The search is now a read, and only the keys that
  it finds go through the log.
- On `meridian dev`, with 6 nodes and 1,000 ranges on a shared machine, the bank ran for 130 s at
  100 transfers a second. It made 12,999 commits and 238 snapshots with no error or violation, and
  its p99 was 47 ms.
