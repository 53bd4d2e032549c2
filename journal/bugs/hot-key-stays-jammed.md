# hot-key-stays-jammed: one burst all but stops a hot key, and its ordinary load keeps it stopped

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** One burst of 1,600 payments to one account all but stops that account, and its ordinary load then keeps it stopped. Four gateways credit one key with DB.Update, together at 40% of the rate that the key can take. Then each gets 400 more payments at once, which the key could work off in under a minute. Instead its commits fall to one or fewer a second, and nearly all payments fail after Update's minute. If the ordinary load is over about 20 a second, that minute's arrivals are enough to keep the jam going for as long as the load lasts. `status` says HEALTHY.

**What it breaks.** A transaction that has lost twice gets a turn, oldest first. The manual states no limit on their number.

**Cause** (read, and measured only from outside). Queues.enter in internal/store/turns/queues.go refuses a place once a key's queue has maxQueue = 1,024. contender.awaitTurn in client/txn/turns.go then returns at once, and DB.Update runs the whole transaction again after at most 128 ms, for a minute. Each waiter in the queue also asks again every turn.MaxWait = 200 ms. So the work grows with the number of waiters, while only one commits at a time; and a refused transaction that is older than the head of the queue can spoil the head's turn. With a fixed number of callers, the key took 65 commits a second from 100, 32 from 800, 22 from 1,000, 9 from 1,080, and 2 from 1,600. The probes of client/txn/successor.go are not the cause: a client without them did no better.

**Fix.** None has been tried in the product. A fix might let a gateway's transactions on one key wait in that gateway and share a place, let a waiter far from the head ask seldom, and have one that finds the queue full wait for about as long as the queue takes, or fail at once.

**Test.** `TestHotKeyStaysJammed`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
