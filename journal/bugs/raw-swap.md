# raw-swap: a raw write that was sent again took effect twice

**Status:** fixed. Nodes refuse raw writes and `DeleteRange`: [every write now has a timestamp](../every-write-has-a-timestamp.md).
`TestAWriteWithoutATimestampIsRefused` shows that, and `internal/lab/checks/safety/repeated_writes_test.go` has the same scenes with
transactions. The rest of this entry describes release 0.1.1.

**How it showed.** A swap that had taken effect was answered "not swapped", so a payment was made twice:
11 of 95,698 swaps under faults. A repeated put or deletion could likewise undo a later write.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `rawkv` sends a write again after any failed call, and our nodes failed the call to say that an
outcome was unknown. The lab avoided that client, which hid this.

**Fix.** A node that can answer puts "the outcome is unknown" in the reply of all six raw writes, which is
final. So does a `DeleteRange` that is refused after its first step. For a node that cannot answer, every
replica remembers fingerprints of the raw writes that it applies, for 15 minutes or more
(`internal/store/resend`). A leader gives the same error to a write with `is_retry_request` if it has seen
the like, or may have missed it. A put or deletion that was seen, and would change nothing, succeeds.

The client loses that mark when it builds a batch or a `DeleteRange` anew after a region error, and an
overtaken first copy never had it. Where such a copy may come, the next write of that content is refused.
That memory outlasts a restart and goes with a range: a replica stores a record of each key of such a write in
the batch that applies it, and a copy of a range begins with those (`internal/store/recentwrites.go`). A marked
copy that meets a region error, as after a split, also makes the node expect one without the mark.
Two of the registers' clients now use `rawkv`, and the lab's direct clients look at a reply's `Error`.

**A guarded client** does not depend on that guess (`stockclient/writes.go`). With `GuardRawRoutes`, a write that
may have reached a node is not sent again: if its stream or call breaks, or it has no answer for 20 s, the guard makes up
the final error. After such a wait it also refuses the next equal write, at any later time, since a pause may have
let the client's own timer fire first. It marks the caller's repeat, so that the nodes refuse a first copy that is
still on its way. At first it did so only for some writes on streams ([late-first-try](late-first-try.md)). `WrapTxn` puts the mark back on a rebuilt `DeleteRange`, and ends one whose first try is 5 minutes old.

**What failed.** Two simpler rules were dropped on reading the client. To refuse only a marked swap that
does not match lets it apply twice if the value has come back. To refuse every marked write fails writes at
each change of leader, since the client marks a write after a harmless `NotLeader` too.

An audit of the open bugs built two rules for the batch whose answer was lost, and kept neither. Each was probed on real processes, with no
fault, by batches that repeated one pair and changed another. Today none of those fails.

| rule | the marked test | batches of one client that failed | of clients that send one batch each |
|---|---|---|---|
| Expect a copy of every batch. | passes | 100 of 200 | 10 of 20 |
| Expect one only on a stream that was opened after the first. | fails, 6 times of 6 | 1 of 200 | 10 of 20 |

The first is safe for that case, but fails every other batch of an ordinary caller. Under the second, by reading, the copy can take an older
connection.

Two more rules were built as prototypes, which read `TCP_INFO` from the socket beneath gRPC. Each had the same probes, three times, and a new scene in
which a firewall drops the answer's packets and the client then resets its connection. With neither rule, that batch was applied twice in all three runs.

| rule | the marked test | the dropped answer | batches of one client that failed | of clients that send one batch each |
|---|---|---|---|---|
| Expect a copy while the client's TCP has not acknowledged the answer. | fails | copy refused | 84 to 90 of 200 | 0 of 20 |
| Expect one only if that lasts for 0.5 s, or until the connection ends. | fails | copy refused | 0 of 200 | 0 of 20 |

The first fails ordinary callers, probably because their next batch takes another connection while the acknowledgement is delayed. Neither passes
the marked test, whose answer is lost after TCP has acknowledged it, as it would be behind a proxy.
The second is now the rule for `BatchPut` and `BatchDelete` (`internal/port/lostanswer.go`). It costs each batch four system calls and a timer, which were not
measured, and a batch that repeats a pair can be refused once after a network has stalled.

A second reader found that a node which was paused before it had written an answer looked for the acknowledgement at once. In 180 pauses of 0.6 s
under 24 clients, 36 batches were refused for that, and none once a verdict took two looks (`TestAnAnswerThatIsWrittenLateHasTimeToBeAcknowledged`).
By reading, a wrong verdict gives only an error: a suspected copy is told of success only if its keys already are as it would leave them. A link that is
merely slow, with 0.5 s of other answers queued ahead, counts as stalled. Another reader found no fault in the two looks, by reading: an answer that is written
at once is still judged after 0.5 s, one that is written late gets at least 250 ms, and the end of the connection reports it once.

**What is open.** A copy without the mark is byte for byte a new write of the same content, so no node can
always tell. One is still applied:

- if its leader sent an answer which was lost, and no marked copy has reached that leader. In its requests it then sees just
  what it sees when a caller writes the same again, so to refuse it is to refuse every such caller. Only a batch is spared, and only if the
  client's TCP has acknowledged nothing since, and the node has waited 0.5 s or seen the connection end before the copy comes;
- if an equal write has used up the one refusal. Without that limit, the caller's own tries would fail too;
- if it comes over 15 minutes late, as from a paused client, even with the mark. Any memory has an end;
- if its record is missing: release 0.1.0 applied the write here or sent the range, or later records have
  pushed it out. A start reads at least the last 262,144, and a range takes its last 16,384 along.

A full fix for every client needs request IDs in the protocol. A write of unknown outcome may also
[arrive late](late-first-try.md), even after a read. Besides that, a guarded raw client is left with two cases, in which
only the nodes' rules protect it. Its write has waited over 10 s in the client's queue, which the guard cannot see, and then
until the client's 30 s are up. Or the process was paused, and another caller's equal write takes the guard's one refusal.
For a `DeleteRange` under `WrapTxn`, a first copy that was overtaken is applied if an equal one has used up the refusal,
and one that meets a region error between two portions [is begun again](late-delete-range.md).

**Second reader.** Four faults were found and mended. A first copy was applied if it came while the
second was under way, or after the second had been told of success without a write. Writes were
remembered for two minutes, though by its source a client that is cut off can go on sending for twelve.
And with no fault at all, 26 of 7,318 writes through `rawkv` failed in a new cluster whose leaders were
moved. So where a mark would get a write refused, a replica now answers `EpochNotMatch` in place of
`NotLeader`, after which the client sets none. Then 0 of 6,747 failed. With 23 kills, 20 of 23,397
failed, and no swap was told that it had met its own value. To refuse every batch after a restart or a
move would stop all batches there for 15 minutes, so the records were built in its place.

A third reading found two more, both on real processes. A proxy held the first two copies of a `BatchPut`,
and delivered them in reverse order after the third had succeeded. The marked one used up the one refusal,
and the first then undid a later write. A marked copy now leaves that refusal in place, for every kind of
write ("two late copies of a batch in reverse order" in `internal/store/resend`). And the recipe for
`Router.Do` in `client/README.md` sent a swap again without the mark, which was answered "not swapped". It
now sets the mark. No test runs that text, and `Do` cannot enforce it, since it does not see the request.

**Second reader of the records and the guard.** The guard had caused a bug. The client takes a reply that is made up for
a sign of life, so a guarded client that only wrote never left a leader whose disk hung: every write failed, where an unguarded
one recovered in 60 s. After a wait of 20 s, the guard now answers the next write to that replica with `NotLeader`, once, and
does not send it. Both clients then recovered in 60 s. The recipe for a raw client under TLS also lacked the global setting
by which `client-go` checks a node's health, so such a client lost for good each node that had failed it.

A further reader found no fault in that refusal, by reading it and `client-go`. The write that is turned away was never sent, so its
repeat is no second copy. Each refusal takes a write that has waited 20 s, so there is no loop.

The rest held, on real processes. Two guarded clients made 49,000 writes to shared keys under TLS and the race detector, amid kills,
pauses of nodes and of the clients, lost answers, moves and merges. No value came back or was lost, and no goroutine of the guard was left. An unguarded
client passed too, so that run does not show what the guard adds. Ranges with records moved to and from release 0.1.0, which also started on disks
that had them. A copy that was slowed to 93 s, records included, was completed. After a million keys in batches a node started in about 2 s, with a peak of 150 MB. After a restart, a batch that restored
earlier values was refused once, and a repeated `DeleteRange` [once for each range](delete-range-refused-per-range.md). No thief's records were sent.

**Cost.** Raw writes get more errors. One that is retried after a failed call is refused for 15 minutes
after its leader has started or received the range, or while the node applies over about a million raw
keys in 15 minutes. A repeat of recent content can be refused after a change of leader, a restart or such
a refusal: once for each range, or twice if a redirection has marked it. In those periods a redirected write costs a lookup, so a client that cannot reach the
coordinator must wait. A node keeps up to about 72 MB of fingerprints, and decodes each write once more.
Each key of a batch costs a SHA-256 of its value and a record of about 100 bytes at most, on every replica. The records
have a new prefix on disk, which release 0.1.0 ignores, and are sent only to a node that asks for them. A leader of that
release does not judge. A guarded raw client fails the writes that were under way when a connection broke, some of which it
used to finish by itself. If a silent replica was well after all, the write that is turned away comes back marked, and can be refused.

**Tests.** `TestAResentRawWriteUndoesNoLaterWrite`, `TestAMarkedRawWriteThatIsNoCopyIsServed` and
`TestARawWriteIsNotMarkedOnItsWayToANewReplica` in `internal/store`, the tests of
`internal/store/resend`, and the four tests in `internal/lab/checks/safety/raw_resend_test.go`.
For the records: `TestARebuiltRawBatchUndoesNoLaterWriteAfterARestart`,
`TestARebuiltWriteUndoesNoLaterWriteAfterARegionError` and `internal/store/recentwrites_test.go`.
For an answer that TCP has not acknowledged: `internal/lab/checks/safety/raw_dropped_answer_test.go`, and `internal/port/lostanswer_test.go`.
For the guards: `TestAGuardedClientDoesNotRepeatABatchWhoseAnswerWasLost` and `stockclient/writes_test.go`.
`TestARebuiltRawBatchUndoesNoLaterWriteAfterALostAnswer` in `internal/lab/checks/safety` shows the open part,
and is marked as expected to fail.
