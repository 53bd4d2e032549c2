# bench-restart-repeats-lookups: `bench timestamps --restart-at` repeats waiting lookups for ever

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `bench timestamps --restart-at` restarts the gateways while the members are frozen. Errors are then counted until the run ends, long after the members have returned.

**What it breaks.** No promise. The lab's figures for such a run are false.

**Cause.** The lookups that were waiting go on asking the closed clients, ten times a second each.

**Fix.** None has been tried in the product. One idea is to end a gateway's lookups with its client.

**Test.** `TestBenchRestartRepeatsLookups`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
