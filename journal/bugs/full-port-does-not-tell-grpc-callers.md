# full-port-does-not-tell-grpc-callers: a full port told gRPC callers "frame too large"

**Status:** fixed.

**Found by** an independent check of overload, by a model.

**How it showed.** A read at a full storage node ended with "error reading server preface: http2: frame too large".

**Cause.** The port refused every protocol in HTTP/1.0.

**Fix.** It speaks HTTP/2 to such a caller for one second, and ends each call with the code `Unavailable` and the reason.

**Cost.** A refused gRPC client has seen a working connection, so it may dial again after that second, without backing off.

**Tests.** `TestAFullPortTellsAGRPCCallerWhy` in `internal/port`.
