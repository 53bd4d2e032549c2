# Every field of a request is honoured, refused, or a hint

**Summary.** A prewrite that asserted that its key did not exist committed on an existing key, and
etcd's sort order and revision were ignored, because a protobuf field that no code reads raises no
error. Each server now has a table that gives every field one treatment and does the refusing
itself, and a test walks the protocol's types and fails on a field that has none. Going through the
fields found a dozen more that were ignored, beyond the four that had been reported.

## The options

| option | why not, or why |
|---|---|
| Mend the reported fields | The next upgrade of `kvproto` brings new ones, and nobody would know. |
| Refuse every field that is set and not read | Stock client-go sets a priority, a request source, a resource group and a time limit on ordinary writes. Nothing would work. |
| A table that only a test reads | It could say "refused" of a field that the code lets through. |
| **A table that the server enforces** | Chosen. It finds once which fields can lead to a refusal, so a request costs a few reflective reads. Timestamps never pass through it. |

The test finds the served calls itself: they are the methods that a server declares, as opposed to
those that it takes from gRPC's `Unimplemented` type. A new call therefore needs an entry too. The
test cannot tell whether a field called "honoured" really is. We listed a store's `op_latencies` as
honoured from its name, and a search then showed that nothing reads it.

## What else was ignored

- **Now honoured:** a scan's `sample_step`; the isolation level `RCCheckTS`, which was read as
  snapshot isolation; `verify_is_primary`, without which a secondary lock was rolled back as if it
  were the primary; a heartbeat's `min_commit_ts`; `need_commit_ts` through a committed lock; a
  request's cluster ID; the part of a `RawDeleteRange` beyond its range; etcd's `count_only`,
  revision filters and linearizable member list; `format`, `store_id` and `status` over HTTP.
- **Now refused:** API V2, file-based transactions, pessimistic checks, other checksum algorithms,
  witness replicas, flashback, `ignore_lease`, and any unknown query parameter of the HTTP API.

## Traps

- **A refusal that the client does not read is a wrong answer.** client-go never looks at the error
  in a `RawChecksum` or `SplitRegion` reply, so it would have reported an empty checksum. Those
  calls fail with a gRPC status instead.
- **A conflict outranks a failed assertion.** A client takes a failed assertion for corrupt data,
  so it is reported only if no other key of the prewrite has an error.
- **Fields that are newer than our `kvproto` cannot be in the table.** Newer clients put labels in
  every header, so unknown fields are skipped, as protobuf intends. The exception is
  compare-and-swap, where we recall a newer field that turns the swap into a deletion.

## etcd's revisions, and MetaStorage

Each key now records its revisions, and no history is kept. That is an etcd which compacts after
every put, so a read at an earlier revision gets etcd's own "compacted" error.

The newest PD client reads `MetaStorage/Get` at every start, and retries `Unimplemented` for 5 s.
It is now answered from the same keys. That client needs a newer `kvproto` than this module has, so
a drill makes its calls by hand, at every frontend. It was run by hand inside the `pd-tso-bench` of
PD a186e0cc: a run of 1 s took 6.1 s against a3ea655, and takes 1.1 s now, also through a relay.
