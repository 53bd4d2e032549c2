# delete-range-stops-old-learner: during an upgrade, a `DeleteRange` beside a move stopped a node of 0.1.0

**Status:** fixed.

**How it showed.** A range on new nodes took `DeleteRange` calls of `txnkv`, and was moved to a running node of 0.1.0. That node exited with
"the log holds a command that this version does not know", and often again at every start. No fault was needed. No write was lost.

**Found by** a tester, on real processes.

**Cause.** The leader looked only at the replicas that it had applied, and let a node pass that it had never dialled. So a learner whose
entry was still in the log got a copy from before the command, and then the command.

**Fix.** The command now waits while a change of the range is unapplied, and for up to 2 s while a live peer has not told its release
(`internal/store/olderpeers.go`). It is then refused if a peer is old. No other command is new in this release. The first case was
run again, once, and no node stopped.

**Cost.** Such a `DeleteRange` waits for one more round of replication beside a move or a split, and each of its portions for up to 2 s
beside a live node that the leader cannot dial. An old node that is down, or out of reach for that long, still stops when it gets
the command, as [the guide](../../docs/upgrading.md) says.

**Tests.** `TestANewCommandWaitsUntilANewLearnersReleaseIsKnown` in `internal/store`.

**Second reader.** Reading found no hang, and no way to apply a `DeleteRange` twice. A call that ends while it waits is remembered as
unanswered, so an equal one may be refused once. Two faults were mended, and had no further reader: the 2 s counted from the request's
arrival, so other delays could use them up, and the test did not notice if nothing waited. One narrow way is [a lead](../leads.md), and was
not reproduced: a command that is held back (`internal/store/growth.go`) is not checked again, though a new learner's entry may overtake it.

**Second reader.** Another read the last mend, and found nothing: only the pauses for a dial count towards the 2 s. On real processes, four
callers repeated `DeleteRange` in one range, beside four new nodes and one of 0.1.0. The range was moved to the old node five times: twice just after its leader
had restarted, and twice with the old node frozen for the first 1.5 s. Its rule was raised from three replicas to five and lowered again 11 times, to have commands held back.
2,734 calls succeeded, 5,111 failed, and no node stopped. No change of replicas was slowed beyond 2 s on purpose, and no node was rolled back.
