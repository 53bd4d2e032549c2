# kit-leader-never-hands-over: with `nodekit`, a leader that was cut from the members kept its ranges from repair

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Five nodes run the example engine, unchanged. The leader of a range loses its links to the members, and still reaches its peers. A firewall rule does that, and so does a revoked certificate. Then another of the range's replicas dies. The range has a working majority and two spare nodes, but is never repaired: only its leader can report it or take a command, and that node leads for as long as it runs. `node remove` of the dead node is refused. Collection stops in the whole cluster too. meridian-store hands over after 15 s.

**What it breaks.** P6, "repair finishes" if each range keeps a majority and the other nodes can meet its rule, which docs/writing-a-node.md gives to nodes of one's own. nodekit "does all the talking", and neither its four rules nor the page's nine steps ask a leader to hand over.

**Cause** (read; the control agrees). nodekit.Node.Run only retries. It neither gives the engine a Transfer nor tells it that no heartbeat has been accepted, so an engine on the kit has nothing to act on. The duty exists only in meridian-store (docs/storage-node.md#without-the-coordinator), and `conform` does not test it.

**Fix.** After 15 s without an accepted heartbeat, the kit gives the engine a `Transfer` for each range that it serves, all within 5 s. It does so even if it has yet to register. A transfer that has not happened after 3 s goes to the next voter. The manual's steps for other languages have the duty too.

`meridian-store` first asks which peers reach the coordinator. The kit has no link to its peers, and cannot tell its own cut from an outage. These were the options:

| option | verdict |
|---|---|
| A new method, by which the engine asks its peers | Existing engines would keep the bug. |
| Any healthy voter, every 15 s | Two nodes that are cut off can pass a range to and fro. In an outage, most cached routes become wrong. |
| A lap of the voters in order of ID, with a rest before a node hands the same range over again | Chosen. The range stops at the first node that reaches the coordinator, or else comes back to its leader. |

The rest doubles from 15 s to a minute. The first version also handed over a range that was being copied, so any outage of 15 s would have made every copy begin again. Such a range now waits for a minute.

**Cost.** In an outage of the coordinator, a range with three voters has three transfers at 15 s, 30 s and 60 s, and then in each minute. Three example nodes were cut from all members for about 65 s: of 130 writes, none failed at all three, and 126 were taken by the first leader. An outage of over a minute makes copies begin again. `meridian-store` keeps its own handover, and `conform` does not test the duty.

**Test.** `TestARangeFindsTheVoterThatReachesTheCoordinator`, `TestANodeThatCannotEvenRegisterHandsOver`, `TestInAnOutageARangeMostlyStaysWithItsLeader`, `TestACopyPutsOffTheHandoverForAMinute` and `TestEveryRangeIsOfferedWithinFiveSeconds` in `nodekit`. The case above passes on real processes.
