# deadlines-waste-every-turn: payments with deadlines stopped on a key that was asked for more than it could take

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** Calls of `Update` with a deadline of 2 s came four times as fast as one key could take them. None was confirmed in 15 s, against 150 with long deadlines, and 74 at 92fad4cc. So it came with [turns](../turns.md).

**Cause.** Queues are served oldest first. Once the wait neared the deadline, each turn went to the payment with the least time left, which expired in it.

**Fix.** A transaction takes no turn in the last third of its time, or when less is left than its last try took. It goes on trying as a junior, so it still commits if the key becomes free.

**A failed try.** Keeping back three times the length of the last try. A try that is refused is far shorter than one that commits, so the rate still fell, from 20 payments in 5 s to 5. With a third of the time it stayed at 18, where one payment alone takes 241 ms. Each is one run, on a crowded machine.

**Cost.** A slow transaction that would have got its turn in that last part, which is at most 10 s, can now run out of time.

**Test.** `TestATransactionWithNoTimeForATurnTakesNone`. Only the scene showed that the third is needed.
