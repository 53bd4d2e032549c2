# starved-transfers: a transfer could lose every conflict for a minute

**Status:** fixed.

**How it showed.** In 2+2+1 with a near zone down, some of torture's 16 tellers made no payment for 60 s, while the others went on. That happened in two
runs of four, on three crowded cores. In the other two, the slowest teller took 20 s and 47 s. No answer was wrong.

**Cause.** A try then takes over 400 ms, and on a crowded machine 2 to 3 s. Each retry had a new start timestamp, and no claim from the earlier tries.
In a run that logged every try, one transfer lost eight conflicts in a row and took 31 s, and another needed 14 tries.

**Fix.** After two losses, a transaction [queues by age](../turns.md) at the leaders of its keys. Torture's tellers are unchanged.

**What is left.** A queue adds no capacity, so a wait still grows with the number of callers who want one account. `client-go` yields to the queues, but joins none.

**Tests.** `TestASlowTransactionGetsItsTurn` in `internal/store/kvapi`, with three mutants, the tests of `internal/store/turns`, and
`TestPaymentsGoOnThroughTheLossOfAZone/2+2+1` in `internal/lab/checks/torture`.
