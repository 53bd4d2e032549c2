# unended-request: requests that grow when decoded escaped the limits on memory

**Status:** fixed.

**How it showed.** A gateway began 300 unary calls, sent each request whole, and never ended the streams. With
requests of 200 kB that list empty elements, a storage node passed 2.5 GB in 3 s, also in release 0.1.0. With
16 KB of gzip each ([gzip-never-served](gzip-never-served.md)), so did a member, in 2 s. It also did so when
the gateway filled the queue for turns, sent large requests behind them, and hung up. The limit is 256 MiB.

**Found by** a second reader, on real processes under TLS.

**Cause.** A request grew in gRPC's codec, and was charged for that in an interceptor. Between the two,
grpc-go waits for the end of a unary call's stream. And a codec does not know its call, so a request went on
waiting for its turn when its connection, and with it the charge, was gone.

**Fix.** The codec no longer waits, and leaves a request encoded if it is compressed or would grow by more than
is usual (`internal/port/codec.go`). The interceptor decodes it, and charges it before its turn ends. It stops
waiting when the call ends, and each identity has two places in the queue. A compressed request is charged
for the length to which it was unpacked, which a field that is sent twice used to hide. The same attacks now
reach 50 to 440 MB, garbage included.

**What failed.** Nothing was tried. A handler for gRPC's statistics could charge in time, but would cost every
call, and leave the queue as it was.

**Cost.** Such a request is copied once more, and checked twice. Large compressed requests share their two
turns with those that are costly to decode.

**Second reader.** The first attacks now reach 51 to 389 MB. Fourteen kinds of request went plain, compressed and
damaged to a leader, two followers, a relay and a storage node, on real processes without TLS. Every method of PD, etcd
and TiKV also got an empty gzip message. No handler took a request that was put off for an empty one. One thing
was mended: grpc-go ends a call whose request the codec refuses, and the interceptor did not. So a follower or a relay
dropped a damaged message of `RegionHeartbeat`, and ended the stream as a success.

**Tests.** `internal/port/growth_test.go`, and `TestARequestThatCannotBeDecodedEndsItsCallWithTheError`.
