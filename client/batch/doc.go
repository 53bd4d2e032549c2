// Package batch gathers requests for timestamps into batches, and splits each batch's answer among
// its requests. Gateways use it for their callers' requests, and frontends for the gateways'. It
// does no I/O and reads no clock: every method takes the time, as a duration since any fixed start.
//
// # The problem
//
// The cost of timestamps is in messages, so many requests must share one. The obvious way is to
// fetch a block of timestamps ahead, and hand them out locally. That breaks promise P1, which says
// that a timestamp is greater than every one that any client had received before it was requested.
// Another client may get a later block, and commit, while this one still hands out the earlier.
//
// # The rule
//
// A batch holds only requests that arrived before it was sent, and its answer goes to no others.
// Nothing is fetched ahead, and the timestamps of a request that was withdrawn are thrown away.
//
// # Why it is safe
//
// The timestamps in an answer were issued after its batch was sent, and so after each of its
// requests arrived. Whatever any client had received by then was issued earlier, and is smaller.
//
// A retry is a new batch, with a new serial, for all the requests that still wait. The earlier
// batch stays open, and whichever answer comes first serves the requests that it covers. Each
// request is served once, so lost, late and duplicated answers can do no harm.
//
// # When a batch is sent
//
// A lone request is sent at once. While the allowed number of batches is in flight, new requests
// wait, so batches grow with the load, as in Nagle's algorithm. A long path allows more batches in
// flight. A busy frontend can demand a pause between them, and that each linger after its first
// request. pace.go has those rules, which affect only speed. journal/fast-lane.md,
// journal/pacing.md and journal/lingering.md have the measurements.
package batch
