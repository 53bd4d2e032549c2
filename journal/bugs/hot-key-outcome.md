# hot-key-outcome: to find a transaction's outcome, the loop reads every later version of a key

**Status:** fixed.

**How it showed.** A key had gained 100,000 versions since a transaction began. A `CheckTxnStatus`, a
repeated commit and a rollback of that transaction each read all of them, 3,069 blocks. Every replica
does that in its node's loop, and a rollback does it for each of its keys.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** `committedAt` in `internal/store/mvcc/records.go` searched from the newest version back.

**Fix.** It looks only at the first version after the transaction's start. The lock keeps every other
commit from coming between the two. The answer is the same as before, so replicas of both releases still
apply a log alike.

**Cost.** None.

**Tests.** In `internal/store/mvcc/hotkey_test.go`,
`TestAnOldTransactionsOutcomeIsFoundWithoutReadingLaterVersions` counts blocks, and
`TestOnlyTheFirstVersionAfterItsStartCanBeATransactionsOwn` compares the answer with a full search after
random requests.

**Second reader.** The argument holds against both kinds of `DeleteRange`, a collection that stops midway, and
data from 0.1.0, whose check for conflicts is the same. The runs for
[forgotten-resolver](forgotten-resolver.md) use it beside replicas of 0.1.0. Nothing was found.
