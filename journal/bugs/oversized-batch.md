# oversized-batch: one message of over 16 MiB fails other callers' writes

**Status:** fixed.

**How it showed.** Eight callers put small values through one `rawkv` client, and a ninth put 17 MB. That was
sent again for 43 s, and small puts ended in "the outcome is unknown". A value of 9 MB was refused in 0.2 s,
and harmed nobody. A `BatchPut` of 100 values of 1 MB once failed in the same way. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** The client packs up to 128 requests into one message of a shared stream. gRPC ends the whole stream
at a message of over 16 MiB (`internal/port/servers.go`), and the client then resends all that was in flight.

**Fix.** The node reads a longer message as it arrives (`internal/port/list.go`). It keeps the requests that
fit in 15 MiB, and passes over the others, noting only their kind. One of those that is above 15 MiB by itself
is refused for good. The rest get a region error, after which the client sends them again without the mark
of a retry. No limit on memory has changed. A message that is compressed with gzip is unpacked as it is read, and
charged for what is kept (`internal/port/packedlist.go`).

**What failed.** To serve each request as it arrives was weighed on paper. The requests' IDs come last in the
message, so a slow sender could hold the node's share of large replies for as long as it liked.

**Cost.** A request that is sent again costs a lookup of its route. The node reads from two methods of
grpc-go's stream that are not part of its public interface, so every test of a batch fails if they change.
A few megabytes can unpack to 4 GiB, so such a message takes none of the two turns that all identities share. Each
identity can instead keep two cores busy with them, and two slow senders hold up its other such messages.

**Second reader.** On real processes, batches of 17 to 250 MB went beside other callers' puts and swaps,
and none of those failed. Up to 120 MB that was repeated under TLS with the race detector. One identity
then sent endless messages on up to 3,200 streams: of requests that are kept, that are passed over, that are
empty, and in frames of one byte. Its connections were closed at the limit, and the node peaked at 700 MB, against
480 MB for unfinished messages of 16 MiB. What is passed over costs 2 ms of CPU a megabyte, and two-byte
fields 14 ms. Nothing limits that but the sender's speed. A new fuzzer found nothing in 200,000 runs.

A later reading sent values of 17 MB, four at a time, and batches of 60 MB through one client with gzip, of zeros and of noise. Each value was
refused for good and each batch was stored. None of 1,849 small puts beside them failed, and the slowest took 4 s.

**Tests.** `TestAnOversizedRequestFailsNoOtherInItsBatch`, `TestEachRequestOfAnOversizedBatchIsServedOrRefused`
and `TestAStockClientsLargeWritesFailNoOthers` in `internal/store/kvapi`, and
`FuzzAListKeepsOrOmitsEachElementInItsPlace` in `internal/port`.
With gzip: `TestAnOversizedRequestFailsNoOtherInACompressedBatch`,
`TestEachRequestOfAnOversizedCompressedBatchIsServedOrRefused` and `TestALongCompressedListIsChargedForWhatIsKept`.
