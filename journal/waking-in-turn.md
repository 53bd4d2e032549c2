# Waking in turn: a zone's loss and return, with 24,000 replicas on a node

On real machines, with half a core for each of 504 storage nodes, the bank had gaps of 17 s after a zone's loss and of 38 s after its return.
In a small model of that, far more idle ranges were awake at once than a node could tick. They now wait for a window that follows the length of the loop's turns.
**This has not been measured on real machines.** The rule is in [waking.go](../internal/store/waking.go).

## The causes

The model has 6 nodes of 24,000 replicas on 3 cores, with TLS and disks in memory. Its bank begins 20 transfers a second among 1,000 ranges. The leading member's zone
is frozen or cut off for 30 s. A traced build printed each node's counts every 2 s.

| cause | how we knew | remedy |
|---|---|---|
| The link kept the messages of every election for a dead node, which then woke a replica for each. Those woke their leaders. | Nodes had 4,000 to 7,000 awake, against a limit of 512, and ticks up to 5 s apart. That is about the number of elections. | Raft's requests are not sent to a node that is taken for dead. |
| 512 awake replicas saturate a slow node. | With 500 to 1,100 awake, it made half of its ticks, and its queue hardly moved. | The window begins at 64, and varies between 32 and 512. |
| A replica that waited for its turn counted as an orphan. It was asked several times a second, and up to 32 a second were looked up at the coordinator. | Asking took 10 to 13% of the profile. The lookups were found by reading. | It rests. |
| The windows of all of a slow node's peers can fill with its ranges. | By reading. The model has too few nodes to show it. | Each peer has a share of the window. |
| A client's request did not wake a waiting replica that knew no leader. | By reading. | It does. |

## Figures

Each row is one run, and the balances' sum was right in all. In the crowded runs other work took up to half of the cores, unevenly, so those rows compare only roughly.

| build | fault | machine | longest transfer after the loss, s | after the return, s |
|---|---|---|---|---|
| Before | frozen | crowded | 2.0 | 21.6 |
| Before | cut off | crowded | 7.5 | 14.2 |
| All remedies, but a fixed window with a varying pace | frozen | crowded | 2.0 | 8.9 |
| The same | cut off | most crowded | 21.4 | 10.3 |
| Before | frozen | fairly quiet | 1.2 | 13.0 |
| Before | cut off | fairly quiet | 1.2 | 3.8 |
| All remedies | frozen | fairly quiet | 1.0 | 1.3 |
| All remedies | cut off | fairly quiet | 1.1 | 1.7 |

The quiet model does not reproduce the long gap after the loss, and the last build was not run on crowded cores.
Its elections disturb transfers half as much (a median of 70 ms against 150 ms), but for about 15 s instead of 10 s.
With all remedies, the traced nodes had no replica left waiting about 15 s after the freeze, and 13 s after the return. The remedies were not measured one by one.

## What failed

The first attempt kept the window of 512, and varied only how many replicas were woken in a tick, from 128 down to 8. The window was full before any turn had been long,
and 8 for each tick kept it full.

Two old tests caught mistakes. A resting replica was no longer named as a leftover before an upgrade is finalized, so it now rests only at format level 2.
A follower that had just spoken again was sent nothing until the next tick. The figures are from before these two corrections.

## What it costs, and what is open

- A node whose turns stay long keeps a window of 32. Its idle ranges then take minutes to elect leaders or to catch up, and cannot be repaired until they have a leader.
- One changed range makes a node look at a peer's whole list of followed ranges again. That was 9% of the profile, and it stirs every replica in the list.
- The planner's moves of leaders do not pass through the window. Nor does a deposed leader that learns of it from a quorum check.
- Pings and challenges have no priority of their own. They are timely only because the turns are short.
