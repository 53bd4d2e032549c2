# late-first-try: a raw write of unknown outcome arrived after its caller had repeated it

**Status:** fixed. Nodes refuse raw writes and `DeleteRange`: [every write now has a timestamp](../every-write-has-a-timestamp.md).
`TestALateWriteUndoesNothingAfterItsKeyWasRead` has the same scene with transactions. The rest of this entry describes release 0.1.1.

**How it showed.** A guarded client swapped a balance from 100 to 90, and was told "the outcome is unknown: read the key
to find out". It read 100, swapped again, and deposited 10. Then the first try arrived, and the payment was made twice.
One second of lost packets was enough, in 13 of 15 tries. A late put likewise overwrote a confirmed one. The usual
checkers pass such a history, since a write of unknown outcome may take effect at any later time.

**Found by** a tester, on real processes.

**Cause.** A node refuses a late first try only if a copy with the retry mark has warned it ([raw-swap](raw-swap.md)).

1. The guard did not mark the repeat of a failed call, and every swap is a call. Since it also stops the client's own
   marked copy, a guarded client was worse off than an unguarded one.
2. On a stream, the guard cannot see that a caller has given up, so it did not mark that caller's repeat.
3. A node forgot a marked write that it had refused, as it does for 15 minutes after its start.

There were three more of the kind. A node that had seen the same content before spent its one refusal on the caller's
repeat. `WrapTxn` did not mark a caller's repeat of a `DeleteRange`. And after any `StoreNotMatch`, `client-go` closes
its connections to that address and sends their writes again, without waiting for the guard's replies.

**Fix.** The guard marks the repeat of any call that failed or was cancelled, also of a `DeleteRange`. On a stream, a write
waits for equal ones until they are 250 ms old, and is marked if one is still unanswered. The writes of a connection that the
client has closed are not sent again (`stockclient`). A node notes every marked write that arrives. When it next applies
the same content, it expects the first try after that (`internal/store/resend`). The error and the guides now say that the
write may yet take effect, even after a read.

**What failed.** These were dropped on reading the code. To mark a write whenever an equal one is unanswered fails callers
that write the same at once, with no fault. To expect the first try right after a refused mark spends the refusal on the
caller's repeat. To keep marking after such a refusal fails every repeat for 15 minutes.

**What is open.** A first try is byte for byte a new write, so only request IDs would end this. It can still undo a later write:

- if the caller does not repeat it, or does so through another client or an unguarded one, so that no mark reaches the leader;
- if the range's lead has moved away and back, so that only another node saw the mark. The first then sees what it sees in the case above;
- if an equal write has used up the one refusal, or the first try is over 15 minutes late;
- if its node has restarted since the mark came, or has had over 262,144 keys of marked writes that it did not apply.

By reading, one more gap is left: a reply that arrives in the instant in which the client closes its connections may be
dropped unseen by the guard. The client's copy is then judged by the nodes alone, like an unguarded one.

**Cost.** After a marked write that failed, one more write of that content can be refused. So can a guarded client's repeat of a
swap or of a cancelled write, if the first try was applied or the leader has just started. A write that waits for an equal one holds up that
client's other requests to the node, for 250 ms at most, and if the other takes longer, either can be refused, with no fault. So can
other writes of the slow one's content until it is answered, and the next few of the content of any write that was marked. With 32 callers that put one value to
one key, a guarded client made 54% and 74% as many puts as an unguarded one in two short runs, and none failed. A node keeps up
to about 9 MB more.

**Tests.** `stockclient/late_test.go` and `internal/store/resend/late_test.go`. In the latter,
`TestAFirstTryIsRefusedAfterAnUnmarkedRepeat` and `TestAFirstTryIsRefusedAfterAnEqualWriteWas` show the open part, and are
marked as expected to fail. The tester's cases with a guarded client now pass on real processes.

**Second reader.** On real processes, the tester's cases with a guarded client passed, and the race detector found nothing
in that client. The new tests passed 25 times under it; they were not run without the fix. Reading showed no deadlock. Two
faults were found. The first is not mended, and the second in part (see below):

- A first try is still applied if the lead moves away and back. The second leader refuses the marked repeat, and applies the
  next one, which has no mark. So the first leader never sees a mark. A payment was made twice, or a later put undone, in
  4 of 4 runs, one of them with no restart.
- Writes are refused with no fault. Of 6,305 writes by 16 guarded callers to three keys on a crowded machine, 4 were refused,
  and of 8,137 unguarded ones none. And if a batch takes over 250 ms while a write waits for one of its keys, all its keys
  stayed marked as lost, even once it has succeeded. After one pause of 500 ms, later batch deletions of each of
  49 other keys were refused three times.

**The slow batch.** The guard had put a slow write among the lost ones, where its answer could not find it. Now it stays among those
on the way, and causes marks only until it is answered or given up. The keys of an equal write that was really lost stay marked.
`TestTheKeysOfASlowBatchAreMarkedOnlyWhileItMayStillArrive` fails without this. On real processes, the case with the pause had 49 later
deletions refused just before the change, and none in four runs after it. Seven cases of late or repeated writes at one leader still passed.
The 16 callers had none of 11,800 writes refused, but in one run on cores that were not crowded, which shows little.

One of the two batches that overlap in that pause is still refused, in each run. After 250 ms the guard cannot tell a slow write from
one whose caller has given up and is repeating it. To leave the mark off would bring back the double payment, and a longer wait would hold up all
requests to the node for longer. So that cost is kept.

A second reader found no fault in this change. Its test fails without it, and passed 25 times under the race detector. On real processes, the case with the
pause had no later deletion refused, and four cases of a late swap or put still passed.
