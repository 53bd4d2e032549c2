# wrapped-client-gives-zero: PD's wrapped client gave timestamp 0, with no error, when its gateway shut down

**Status:** fixed.

**Found by** an independent check of the clients, by a model. It had been suspected from reading.

**How it showed.** A busy gateway cancelled the context with which its client was made. With 1,024 sessions, `GetTS` returned 0 in 5 of 1,650 shutdowns.

**Cause.** `WrapPD` checked a child of that context. The client's own context is another child, and Go cancels children in no fixed order.
So the client could end first, and pool a request that was still queued, while the wrapper believed its answers.

**Fix.** After each result the wrapper checks the context itself, which ends before any child, and a flag that `Close` sets first. Refusing only 0 would not do, since a reused request
can carry an old timestamp too.

**Cost.** None.

**Test.** `TestNoAnswerIsBelievedOnceTheClientMayHaveEnded` in `stockclient`.
