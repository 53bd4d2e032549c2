# unrouted-range-blocks-agents-lookups: one range without a route holds up the agent's lookups of healthy ones

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Two members and two of five storage nodes are lost, and `meridian recover` restarts the group. One range has lost its majority, so it has no route until it is rebuilt, as P3 says. The other range is healthy. But callers of the agent lose the HEALTHY range's route too:

1. A Python gateway is asked for the lost range 10 times a second. Its lookups of the healthy range, which the agent has in its cache, then take about 7 s each. By reading, Java and Rust do the same.
2. PD's client with WithEnableRouterClient asks the agent ONCE for a key of the lost range. From then on each of its lookups times out, for as long as that range has no route. At a member, the same client is refused that one key, and goes on.

**What it breaks.** P8 (a gateway that reaches the voters gets routes), and docs/agent.md ("PD's clients"). The manual lets only the lookup of the unrouted key wait.

**Cause** (read). The agent never answers "no route yet", but retries without end (Agent.lookUp, pdService.regionAt).

1. The clients keep 32 lookups open (MAX_LOOKUPS), and queue all others behind those, first in and first out.
2. pdService.answerQuery waits for every key of a query, under the stream's context, which has no deadline. PD's client has one query under way, and gives it no time limit.

**Fix.** None has been tried in the product. One idea is to answer a key that the leader calls unreported at once, with the ID 0 for PD, and with an outcome on which the clients put the lookup back in their queue after a pause. But the ID 0 is what caused [agent-gives-no-region-amid-splits](agent-gives-no-region-amid-splits.md).

**Test.** `TestUnroutedRangeBlocksAgentsLookups`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
