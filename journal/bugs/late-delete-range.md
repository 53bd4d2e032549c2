# late-delete-range: a late copy of a transactional DeleteRange destroyed later commits

**Status:** fixed. The copies that no node can recognise are those of [raw-swap](raw-swap.md).

**How it showed.** A proxy broke a client's connection, and delivered the bytes that it had taken 4 s later.
`client-go` sent its `DeleteRange` again, and was told of success. A transaction then wrote a key in that
span, and read it back. When the first copy arrived, the key was gone.

**Found by** a tester, on real processes.

**Cause.** The fix of raw-swap covered the raw writes. This request has no timestamp either, but is sent by
the transactional client, and was overlooked (`internal/store/resend/write.go`).

**Fix.** It is remembered and judged like the raw DeleteRange. Every other write of a transactional key has
a timestamp.

**Second reader.** The first case now keeps its key. Two late copies that came in reverse order got past
the refusal, as they did for a raw batch. That is mended in [raw-swap](raw-swap.md). A request that meets a
region error between two portions is still begun again by its client, but only before its caller is answered.

**Cost.** It can now end in "the outcome is unknown", where the client used to retry by itself. After
changes of leader, a repeat of the same span can fail once or twice for each range whose leader has moved.

**Tests.** `TestALateCopyOfADeleteRangeDestroysNoLaterCommit` in `internal/store`.
