# kit-leader-never-hands-over: with `nodekit`, a leader that is cut from the members keeps its ranges from repair

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Five nodes run the example engine, unchanged. The leader of a range loses its links to the members, and still reaches its peers. A firewall rule does that, and so does a revoked certificate. Then another of the range's replicas dies. The range has a working majority and two spare nodes, but is never repaired: only its leader can report it or take a command, and that node leads for as long as it runs. `node remove` of the dead node is refused. Collection stops in the whole cluster too. meridian-store hands over after 15 s.

**What it breaks.** P6, "repair finishes" if each range keeps a majority and the other nodes can meet its rule, which docs/writing-a-node.md gives to nodes of one's own. nodekit "does all the talking", and neither its four rules nor the page's nine steps ask a leader to hand over.

**Cause** (read; the control agrees). nodekit.Node.Run only retries. It neither gives the engine a Transfer nor tells it that no heartbeat has been accepted, so an engine on the kit has nothing to act on. The duty exists only in meridian-store (docs/storage-node.md#without-the-coordinator), and `conform` does not test it.

**Fix.** None has been tried in the product. One idea is to have the kit Apply a Transfer to a healthy voter for each range that it leads, after 15 s without an accepted heartbeat. Add the duty to the nine steps, and to `conform`.

**Test.** `TestKitLeaderNeverHandsOver`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
