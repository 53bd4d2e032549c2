# Double failures without an operator

**Summary.** The defences against old disks made a cluster wait for a person when a power cut took a whole zone, or a member and a storage node. We let a majority of
the members and a majority of the keepers vouch for each other, and kept the log as a notary through such a recovery. Both were [taken back](#taken-back), because they weakened a promise about old disks.
The sixth seat for small zones, the quicker change of seats and the wait of a drain remain.

## The problem

| failure | why it waited |
|---|---|
| A power cut, after which a member and a node stay away | A recovery allowed for two old keepers, so it needed all of up to six. |
| The same, after `recover` | Every new generation made the log count as a notary with an old disk. |
| A power cut, after which two nodes of six stay away | A start needed four of its five notaries. |
| Two nodes of four die 7 s apart | The first kept its seats until it had been silent for 10 s. |
| Two nodes are drained together | They could leave before their seats had moved. |

## What cannot be had

Take three zones, each with a member and a node. In one execution the power fails, and zone A stays away. In the other, only zone C fails then. A and B go on, A is lost,
and **both** of B's disks are put back to that moment. B and C hold the same bytes. So whatever serves in the first execution is misled in the second. With only one of B's
disks put back, the other one knows better. That is the line that we drew at first: one old disk is always found out.

## Taken back

A second reader played the second execution on real processes. The members recovered by themselves, and a confirmed key had its old value. Before, one old member and one old keeper
at once had been within the promises, and where the two share a machine, they are one snapshot. The rule was even misled [where a marker showed the old disk](bugs/stale-voucher.md).

So a recovery again needs all of up to six keepers, and every recovered log counts as an old notary. The second follows by reading: a member's disk that is a few seconds old passes the roll, and may lack marks.
A power cut that takes a member and a keeper needs `recover`, and then `node remove`. The rules were added by "recovery: serve without an operator when a power cut takes a whole zone",
and the options and figures below are of that version.

## The options

Only the chosen ones were built. The others were weighed on paper.

| question | chosen | rejected, and why |
|---|---|---|
| How many keepers a recovery needs | Over half, if the surviving voters hold every entry and their log reaches the roll | Over half for any recovery. A restore or a minority has no second kind of evidence, so one old keeper would mislead it. |
| Keepers that were given up, and could be that half | The roll that excuses them waits until every member has it, or for the operator's word | Always asking for `--switched-off`. Losing two nodes of three has never needed it. |
| Whether a recovered log is a sound notary | It says since which generation it is unbroken, and then counts as one that has rebooted | Having each mark wait for the roll while a member is down. That adds two rounds of consensus to each write, just when a zone is lost. |
| Two notaries away at a start | A sixth seat, for the log, where another zone has two. Writes and starts both need four, which meet in two. | Taking three of five after a wait. That gives up the allowance for an old notary whenever two are silent. Or four seats, which spare only one. |
| When a silent notary is replaced | Once its owner has not heard it for 3 s, with the other seats' consent | Calling it dead sooner. That would also excuse a silent majority sooner, which may hold the only proof. Or giving the log two votes, so that it and one node suffice. The other two nodes could then not serve in an outage. |

## What it costs

- A node with six seats waits for the fourth answer, and not the third. With two notaries dead it needs the coordinator until they are replaced.
- A restart of over 3 s moves that node's seats, which copies no data.
- Four nodes in three zones have three keepers, so that no zone has half.

## A wrong guess

At first every node with five other nodes for notaries got the sixth seat, so that a start could spare any two. We took two dead nodes in an outage of the coordinator
for too rare to matter. The check's scenario `outage-bystanders` plays just that, and failed. No seats give both: if three nodes can countersign, two of them
can be the silent ones and the third the old one. So only a zone, which does fail as a whole, now earns the sixth seat.

## Figures

These are single runs on real processes, with up to eight clusters on three cores.

| scene | until every range took a write, s |
|---|---|
| Power cut; a zone and its member stay away, with 3, 4, 6 or 9 nodes | 40 to 44 |
| Power cut; one zone's two nodes of six stay away | 4.2 |
| A zone freezes, and another loses power, at first | 53.8 |
| The same, after the change below | 41.0 |

That scene took longer because each survey waits 8 s for machines that refuse no connection. The members now begin their last survey that much earlier.

The check once saw ranges resume 2.05 s after a reboot beside a dead node, where 2 s are promised. We repeated that step 36 times in each of three runs. Alone on three
cores it took 0.31 to 0.84 s. The two runs that shared those cores with each other and with further clusters took 0.6 to 11.7 s. In the two slow reboots that we read, single requests took up to 1 s.
In the simulator, reboots of 0 to 3.3 s took at most 0.71 s. So we found no timer to blame, and changed nothing. The original run's logs were not read.

## What is open

- A power cut that loses two nodes of different zones, or of a cluster without zones, leaves each node that has both for notaries waiting.
- Five nodes in three zones have only five seats, so a power cut that takes a zone of two still needs `node remove`. Three seats would serve, and allow for no old notary.
- Two nodes of four that die within about 5 s of each other still stop the others for about 11 s.
- The wait for the horizon is most of the 40 s. It guards against a survivor that is a copy of a member which still runs.
