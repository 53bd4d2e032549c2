# Raw keys, transactional keys and old versions in one range

## Two clients, two orders
Stock `txnkv` asks the coordinator for the memcomparable encoding of a key, and fails on any range bound that it
cannot decode. Stock `rawkv` asks for the key itself, and takes any bound. TiKV's answer is that a cluster serves one
or the other. We wanted both on one `meridian dev`, with any keys.

What we did: ranges divide *positions* (a raw key, or an encoded transactional key), and every bound that Meridian
chooses is a valid encoding (`mvcc.Bound`). Pebble keys encode the position once more. Our first thought was
`position + timestamp`, as TiKV has it, but a bound that extends a position then falls between the versions of one
key. With the second encoding a range is exactly one span of Pebble keys wherever its bounds lie, which a property
test checks on strings of padding and marker bytes. It costs about one byte in eight of each key.

What the protocol does not allow, and we do not pretend:
- The ninth byte of a valid bound is a marker, 0xf7 to 0xff. So raw keys that share their first eight bytes and go
  on in ASCII are never split apart by size or load.
- A split that a client asks for at a raw key is made exactly there, and `txnkv` then cannot use the two pieces.

## Unknown is not refused
A region error on a commit tells the client that nothing was written. A proposal whose fate is unknown must fail the
call instead, but `BatchCommands` has no error for one request. Ending the stream would fail every request on it.
We send a reply with no command in it, which the client takes as a failure to send that request alone.

Stock `rawkv` then sends the write again, so a raw put can take effect twice, as it can with TiKV. That is why the
register workload has a thin client of its own: with the stock one, Porcupine would report the client's repeats.

## Collection goes through the log
Each replica could drop old versions by itself, with no messages. But commands are evaluated as they are applied, so
a replica that had dropped a deletion would pass a prewrite that the others refuse. And a new range leader that had
not yet heard of the safe point would answer an old snapshot from what was left. So a collection is a command, and
raises a horizon that is stored with the range. The leader finds garbage on its own disk first, so that idle ranges
stay asleep.

## The bank keeps journals, not receipts
A receipt for each transfer would grow without end under `dev`. Instead each transfer writes its teller's one journal
key, which the next transfer reads. That exposes a lost commit within one transfer, settles an unknown outcome, and
leaves every final balance known exactly. The price is three keys to a transaction instead of two.

With timestamps made to repeat, the stock client notices first, and panics in a goroutine of its own. The lab
turns that into a counted violation (`stock.Alarms`), so that the run still reports.

## What running it showed
- Clients start without etcd's `MemberList`, so we left it unimplemented. But a client given one address then reads its safe
  point only there, and would fail every read 99 s after that member died. We noticed from the warning that it logs
  every 30 s, and now answer it.
- A lock resolution that names no keys first searched the whole range as it was applied, holding up every range on
  the node. The search is now a read, and only the keys that it finds go through the log.
- On `meridian dev` (6 nodes, 1,000 ranges, machine shared), a bank of 130 s at 100 transfers a second made 12,999
  commits and 238 snapshots with no error or violation, p99 47 ms.
