# grpc-actions-not-audited: an admin's gRPC calls were not in the audit log

**Status:** fixed.

**Found by** an independent check of security, by a model.

**How it showed.** An admin moved the safe point with `DB.GC`, and split a range with PD's `SplitRegions`. No server's log named
that admin.

**Cause.** Only the HTTP router wrote the audit log.

**Fix.** Package `audit` writes it for every protocol. Each gRPC server logs a call that only admins may make, unless it is a
read, before its handler runs. It logs denials too. A storage node logs splits, the dropping of raw keys, and the promises that an
admin's certificate asks for. Calls that other roles may make too, such as `AllocID`, are not logged, and never wait for the log.

**Cost.** Those actions are refused by a server whose log cannot be written, also by a follower that would pass them on. Under
TLS, such a storage node gives `restore` no promise.

**Tests.** `TestAnAdminsGRPCCallIsLoggedFirstOrRefused` in `internal/port`.
