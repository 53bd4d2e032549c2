# large-transaction-gets-no-turn: a transaction of over 1,024 keys got no turn at a busy key

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** A transaction wrote 1,024 idle keys and one that four tellers kept updating. It needed 16 to 35 tries, and up to 47 s. With one idle key fewer, it needed three.

**Cause.** `placesFor` queued for the smallest 1,024 keys, wherever the conflicts were.

**Fix.** A conflict carries its key, and the keys at which tries have lost get their places first.

**Cost.** A try learns of one busy key, so a large transaction with several needs a try for each.

**Test.** `TestALargeTransactionGetsItsTurnAtItsLastKeys`.
