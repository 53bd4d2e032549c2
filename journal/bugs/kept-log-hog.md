# kept-log-hog: one false follower uses up a node's reads of kept logs

**Status:** fixed.

**How it showed.** A follower answered 64 heartbeats in one tick, and acknowledged nothing. Each answer had
the same entry read from the disk again. An honest follower that asked in that tick was sent no entry.

**Found by** the second reader of [kept-logs](kept-logs.md).

**Cause.** That fix bounds the reads of a tick at 32 MiB, for all followers together
(`internal/store/keptlog.go`).

**Fix.** One asker gets a third of that. Under TLS an asker is a certificate, and otherwise a node. What
Raft reads unasked, along with clients' writes, has a third of its own, since a false follower can cause
that too.

**Cost.** One node catches up from another's kept logs at about 110 MB/s at most. The bound
was three times that before.

**Tests.** `TestOneFollowerCannotUseUpTheReadsOfKeptLogs` in `internal/store/keptlog_share_test.go`. It
runs without TLS, so the share by certificate has no test.

**Second reader.** By reading only. The share bounds only entries that are already applied, so Raft's own
reads of committed entries never meet it. Nothing was found.
