# Rules for zones

A rule could not say "two replicas in east, two in west and one far away", nor give leaders a second choice, and it was ignored during an outage.
Rules now have counts for zones, which are part of the spread's penalty, and an order of zones for leaders, which acts before any repair.
In the simulator, growing from 1+1+1 to 2+2+1 copies at most 5% more than it must.

## Counts

| option | verdict |
|---|---|
| Several rules over the same keys, as in PD | On paper. Fitting replicas to rules is a search, and an operator must add three rules in a safe order. |
| A hard limit for each zone | On paper. A zone without a spare node would block the repair, though five replicas in the wrong zones are safer than four. |
| A penalty for each replica beyond its zone's count | Built. The existing search then meets the counts. Drains and growth treat them as hard, and a range that breaks them counts as misplaced. |

## Leaders

An order of zones, and no separate "never": a zone that is left out leads only while no listed one can. A true "never" would stop a range that has a majority.
A slow node in a listed zone beats a sound one outside, since the survivors of a lost zone are often slow. Members' preferences use the same words.

Three things that I had not foreseen:

- **A rule could not be changed during the outage,** because the dead zone had too few nodes for its count. A change of leaders alone now skips that check.
- **Every node of the leading zone counted as hot,** so none could relieve another. With such a rule, a node is compared with its own zone.
- **A dead node looks fit for 15 s,** and would be offered the lead back. One that is overdue now ranks last.

## Should the nodes' elections know the order?

Yes. The planner alone is too slow, even in the simulator, whose reports cost nothing and whose elections pick at random. This is one run of 501 nodes and 4 million
ranges in three zones, with `--leader-zones z1,z2`, reports up to 100 ms late, and simulated time. It ran on "planner: review each range once after a change of rules".

| seconds after z1 dies | leaders in the barred zone |
|---|---|
| 15 | 1,494,777 |
| 30 | 853,694 |
| 60 | 0 |

So the heartbeat's answer carries the order, and the one voter that campaigns at once is chosen from the best live zone. In a test of three nodes, no leader then goes
far away. A far replica still wins if its log is the longest, or if a cut-off node hands over to it, and the planner corrects that. Two other ways stayed on paper. A priority in each
range's descriptor would cost 4 million Raft writes for each change of a rule. Refusing votes to barred zones could stop a range.

In the same run, a new rule left 80,798 leaders in the barred zone after 90 s, because each range was reviewed once for each replica. With one review it left none, and 210,741 after 60 s.

`TestRandomZoneScenarios` passed on 750 fresh seeds, from 50,000 and 77,000, and `TestRandomScenarios` on 500. The simulator has no copies to lagging voters.
