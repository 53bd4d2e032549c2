# delete-range-not-done: `DeleteRange` of `txnkv` can return no error, and delete nothing

**Status:** fixed. Nodes refuse `DeleteRange`, so no working program can contain that call: [every write now has a
timestamp](../every-write-has-a-timestamp.md). `TestADeletionOfASpanThatSucceedsHasDeletedItsKeys` has the same scene with `DeleteSpan`.
`client-go` itself can still return no error for a call that it never sent. The rest of this entry describes release 0.1.1.

**How it showed.** With no fault, a wrapped client gave each `DeleteRange` a deadline of about the time that a lookup of routes takes.
29 of 714 calls returned no error, and a later read still found the key. So did 8 of 226 under TLS. With a deadline of a minute, none of 246 did.
That breaks promises 12 and 22.

**Found by** a tester, who read `client-go` and then tried it on real processes.

**Cause.** The client's `RunOnRange` looks up the routes, and then either queues the work or sees that its context has ended. In the second
case it returns only the errors of its workers, which have had nothing to do. No request reaches a storage node, so no server can prevent it.
By reading, a span of over 128 ranges can be left half deleted in the same way. `GC` uses that code too, but its next call then fails.

**Fix.** `stockclient.DeleteRange` makes the call, and returns the context's error if that has ended. `WrapTxn` cannot do it, since the choice
is made after the last call to anything that it wraps.

**Cost.** A deletion that was complete just as its context ended is reported as failed.

**Tests.** `TestAGuardedDeleteRangeThatSucceedsHasDeletedItsKeys` in `internal/lab/checks/safety`. `TestADeleteRangeThatSucceedsHasDeletedItsKeys`
is the same scene without the fix, and is marked as expected to fail.

**Second reader.** With `stockclient.DeleteRange`, 3 of 1,130 calls of the first case succeeded on real processes, and each had deleted its key.
By reading, the client leaves its loop early only if a worker has failed or the context has ended, and both are now reported. The tests have no
call that must succeed.
