# pings-close-timestamp-stream: a gRPC client that pings as it reads could lose its connection

**Status:** fixed.

**Found by** `make race` before release 0.3.0, run by a model. Release 0.2.0 has the same code.

**How it showed.** `TestAStrictClientSeesItsWindowsKept` got a GOAWAY whose length fits the reason `too_many_pings`. With the race
detector, on crowded cores, 362 of 412 runs failed. Only a client that pings after DATA with a payload of its own is affected,
so grpc-go is not. It would have to connect again. No timestamp was wrong.

**Cause.** grpc-go allows a ping for each DATA frame that it knows of, so the bypass answers the pings that follow its own frames.
It kept that credit in one bit, set when a frame got its window. If a ping for the frame before arrived just then, it cleared the
bit, and its answer overtook the new frame. The client pinged for that frame too, the ping went to grpc-go, and at the third such
ping grpc-go closed the connection.

**Fix.** The credit is a count, of at most two, since only one frame at a time has its window and is not yet written. Under the same
conditions, none of 220 runs failed.

**Cost.** A client can save up two pings in place of one.

**Test.** `TestAFrameThatAPingsAnswerOvertakesStillEarnsAPing` in `internal/api/bypass`.
