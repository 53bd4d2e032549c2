# The freshness gate

**Problem.** A new leader has a warm view, and all of it may be wrong: ranges split, leaders changed and nodes
came and went during the outage. PD has failed both ways here. It waited five minutes before it scheduled
anything (4769), and it took an empty view for empty nodes (7671).

All figures are from `meridian sim failover-flood --seed 1`: 320 nodes and 640,000 ranges, a repair in full flow,
a 6 s outage in which one node returns, another dies and 5% of the ranges change, and 16 nodes 30 s late. They
are in simulated time, so the machine does not matter. The alternatives were one-line edits of `safety.go`.

| what a command waits for | stale commands | first new repair after |
|---|---|---|
| nothing: trust the warm view | 79 | 2.1 s |
| the whole picture | 0 | 34.1 s: as long as the latest node |
| **its own range's fresh report, and its target's** | **0** | **2.1 s** |

So the gate is for each range, and costs nothing: the 2.1 s are the time for nodes to find the leader and report.
Only balance and heat wait for the whole picture, because only they compare nodes. One range without a majority
would make that wait endless, so after `repair_wait` 99% of each node's ranges will do.

The gate is one function, `commandable`, and the majority check is another, `safe`. Every step passes both.
`TestRemovedSafeguardsAreCaught` edits each out, and the simulator must then report stale commands, or unsafe
steps. It keeps its own record of which reports were fresh, so it does not take the view's word for it.

## The wait before repair must survive the failover

Otherwise a leader that fails every four minutes never repairs anything. Each range's fresh report says how long
a replica has been down, and that is evidence from this term. The silence that a predecessor logged counts only
once the range's report agrees, or the node has also been silent to this leader for 15 s: in the first version a
node that came back during the outage would have been given up on at once.

## What went wrong

- **"Unheard" is not "unfit".** The first version moved 6,834 leaders off nodes whose first heartbeat had arrived
  between two surveys. No verdict caught it, since each step was fresh and safe. The count of transfers in
  `dead-node` did, and it is 8 now. Several transcripts now expect no step at all after a takeover.
- **A node that has just died looks ideal**: no leaders, no load, and not yet silent. A node that has missed three
  reports is now given nothing, long before anything is taken from it.
- **The scenario asked for the impossible**, and failed on seed 14 and at 1,000 nodes. It kills two nodes for good
  and expected every range to heal. At 1,000 nodes the two are in different racks and share 12 ranges. On seed 14
  the second had just been promoted in place of the first, and the outage came before the first was removed:
  two dead voters of four. No planner may touch either. The scenario now requires all other ranges to heal in the
  same time as before, and those too within a minute of one node's return.

That window of four voters is the price of single steps. Removing the dead voter before the promotion would close
it, and would leave two voters instead, which is PD's 9304. Joint consensus would close both; the storage node
does not have it.
