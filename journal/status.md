# Answering "is my data safe?"

**Summary.** `meridian status` took a storage node's heartbeat as proof that its ranges were served,
and its silence as proof that they were not, and a check from outside showed both to be false. Now
each range counts as served, unavailable or unknown, and the first two need evidence from the
range's own replicas. That evidence costs an idle storage node about 1% of a core, and is at most
about 5 s old when it is counted.

## The problem

`meridian status` must say what more could fail. It is needed most when the cluster is worst off,
and a wrong "healthy" is worse than no answer.

## Who answers

Any member can answer. It asks each of the others for its state, and believes only a member that
names *itself* as the leader. A follower's word for who leads may be old, and the leader cannot
confirm anything without a majority. This logic is an endpoint of the API, and not code in the
command. So one reachable member is enough, and the dashboard shows the same verdict.

The first version asked the members once. Members answer at slightly different moments, so during a
handover none might name itself, and a healthy cluster would be called unavailable. While a majority
can vote, it now asks up to four times.

## Evidence that a range is served

On a3ea655, with six ranges on three nodes and a client that tried a write at every replica:

| fault | ranges that took a write | what `status` said |
|---|---|---|
| two nodes killed | 0 | it can still lose any rack (it took a minimum over an empty set of ranges) |
| the nodes cut off from each other | 0 | all keys are served |
| a ring of one-way links | 0 | all keys are served |
| two nodes cut off from the members only | 6 | some keys cannot be read or written |
| the two followers cut off from each other | 6 | it can lose a node; losing the leader's stopped all six |

The cause is that a range reports only when it changes, and a leader without a majority keeps quiet.
So the last report stood for ever. A quiesced range sends no Raft messages that could contradict it.

| option | why not |
|---|---|
| Each range reports every few seconds. | That is the flood of 640,000 reports, without end. |
| `status` has every range make a quorum check. | It takes 2.6 million messages for each call of `status`, and Prometheus asks all the time. |
| Nodes report only which peers they hear. | A peer can be heard and still not follow: it may wait after a reboot, lack the replica, or not hear back. |
| Nodes send a hash of the ranges that they serve. | One split in flight would make all of a node's 2,000 ranges unknown. |
| **Followers list their ranges to each leader's node, and that node lists the served ones to the coordinator.** | This was chosen. |

Only the last was built; the figures in the others are arithmetic. The follower's list leaves in the
same write as the ping, because pings are already most of an idle cluster's system calls ([quiescing
ranges](quiescing-ranges.md)). The list echoes the leader's clock, which shows that the link works
both ways and dates the list without comparing clocks. Raft's own replies count too, so a range that
has just woken is confirmed at once. The heartbeat carries a digest, and the list only when that
changes.

A range that has just split or changed its leader is in the range map before it is in any list. Its
report counts as evidence until the second heartbeat after it. In 360 calls of `status` during a
repair under the light load of `meridian-lab dev`, 228 of them with moves under way, no range was
unknown.

| measured on a shared machine | a3ea655 | now |
|---|---|---|
| CPU of an idle node with 6,000 replicas, in % of a core (both at once, load average about 290) | 0.93 | 1.95 |
| time until "all keys are served" is withdrawn after two nodes are killed, in s (one trial) | | 0.03 |
| the same after they are frozen, in s (the longest of three trials) | | 2.4 |
| time to judge one of 640,000 ranges, in ns (`BenchmarkAssessARange`) | | 282 |

A kill shows at once because the end of a node's report stream voids its last heartbeat. The lists
have not been run on 320 real nodes: the largest run had 30 nodes and 60,000 ranges, all of them
shown as served.

## Evidence that a range is not served

Two nodes that neither the coordinator nor the third replica hears may be serving together behind a
partition. So a range counts as unavailable only if no voter could gather a majority, even if every
node and link of which we know nothing were sound. Only four things rule a replica out: its own word
that it is waiting for its disk to be verified, a report that a link is silent, the operator's word
that the node is lost, or a refused connection. A refused connection counts only if some storage
node has lost touch with that node too, since a firewall in front of the members would also refuse.

The price is that machines without power, which refuse nothing, leave their ranges unknown. So does
the loss of two voters of four, since the other two would be enough in a joint consensus. Unknown
ranges have an alert of their own, which pages the operator. The same holds for members: one that is
cut off cannot know whether the others have a leader, and now says so.

## What more could fail

To say what more could fail, `status` counts only replicas that are in touch with the coordinator,
healthy and linked to each other, and likewise for members. If any range is unavailable or unknown,
it promises nothing about storage nodes. Members have no rack labels, so it says that a rack can be
lost only while a member can be spared, and it says how many members that rack may hold.

## Counting the replicas

| option | time for one request at 640,000 ranges | what it knows |
|---|---|---|
| Read the planner's counters. | 1 ms | It knows only ranges that need something, notices a silent node after 15 s, and knows nothing of racks. |
| Count the replicas of every range. | 181, 208 and 248 ms | It knows the fewest spare voters of any range, and whether any one rack can be lost. |
| The same, reusing the last count. | 3 to 4 ms | The same. |

Measured with curl at the leader, under `bench reports --stores 320 --ranges 640000 --stay`, on a
shared machine at a load average of about 120. The first row is `/api/explain`, which reads only the
planner; the others are `/api/overview`.

I chose to count, in pages of 1,024 ranges, so that lookups and reports get the range map's lock in
between. The planner waits long before it calls a node silent, because it acts on that conclusion. A
person should hear of a silent node after 3 s. The count is also a second opinion: it shares no code
with the planner, so a planner that overlooks a range cannot hide it.

A count is reused for twenty times as long as it took. That bounds its cost at a twentieth of a core
with no setting, and a small cluster is always counted afresh. My first cache went by time alone, so
for some seconds a large cluster could show a silent node beside "every range has all its replicas".
A change in any node's state or links now discards the cached count, and `status` adds the count's
age to the age of the evidence that it prints. With 640,000 ranges from `bench reports`, at a load
average of about 120, a count took 0.53 to 0.61 s and the age reached 15 s.

Each read of the range map is normally followed by a quorum check. For 625 pages that would take
19 s with 30 ms between the members, so a count has one quorum check, at its end. PD's list of all
regions is the exception: it is sent as it is read (294 MB in 5.0 s in the same run), so each page
of it is confirmed before it leaves.

## Wrong guesses

- I counted a voter that is far behind as one to spare. It keeps a range alive, since it will catch
  up, but a range that loses another voter stalls until it has. Such a voter now counts when we ask
  whether the range survives, and not when we ask what more it can lose.
- A split seemed done when the range's epoch rose, but the other half reports a moment later, so the
  command that splits a range could show only one half. It now waits until the old keys are covered
  again.
- The first version of the followers' lists took an idle node from 1.2% to 3.2% of a core (30
  nodes), much of it in walking each replica's descriptor for its leader's node. That node is now
  cached in the replica.
- Two of the new tests passed on a3ea655 at first. One cut a link that a leader used, which the old
  reports did show. In the other the learner got its vote before anyone asked; a slow disk now keeps
  it a learner.
- A library for shell completion brought in five modules, for three lines of shell. Fifty lines of
  our own walk the tree of commands instead.
