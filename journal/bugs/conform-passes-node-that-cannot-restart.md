# conform-passes-node-that-cannot-restart: `conform` exits 0 for a node that can never be restarted

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `meridian-lab conform` exits with 0, and "0 broken", for a node that can never be restarted: the example engine behind a lock file that a kill leaves behind. A node that forgets its ID at each start passes too. The duty `restart`, "a killed node returns as itself", is exactly that, and is called unchecked, because the earlier checks have killed nodes that then do not return. So are all later ones. With `--only restart` the same node is called broken. So a CI job that runs the manual's command passes the worst of nodes. `--strict` is no way out for an engine without a Collector, which always has an unchecked duty.

**What it breaks.** `conform` "exits 1 if any is broken", and "kills the leader and your nodes" to find out (docs/writing-a-node.md#testing-it).

**Cause** (read; the control agrees). conform's trial.mend restarts what `majority` and `serving` have killed, and any failure of that is cannotTell, whoever is at fault.

**Fix.** None has been tried in the product. One idea is to call `restart` broken if a node that conform has killed and started again is not heard under its ID. Or make that check before the two others.

**Test.** `TestConformPassesNodeThatCannotRestart`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make faults` runs it.
