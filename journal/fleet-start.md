# A fleet's start, and its roofline

With [tickets](tickets.md), 10,000 gateways still needed 10 s to start at the target, and did not finish within 17 s with the servers on four cores. The first was bound by the
work gate's floor, and now takes 5.3 s. The second is bound by processor time, and takes 17 s. **Both miss their targets of 3 s and 10 s.** Three seconds is about this design's roofline.

T and G are as in [tickets](tickets.md#what-it-gave). The figures are from a 32-core EPYC VM that ran nothing else, under TLS, and no answer was wrong. Three runs of G and its kin
shared that VM, on cores of their own. The column "before" is from that entry, and was not repeated in turn.

| | before | run 1 | run 2 | run 3 | target |
|---|---|---|---|---|---|
| T, `fleet-start`: all served after, s | 9.4 to 10.7 | 5.2 | 5.3 | 5.4 | 3 |
| Its connections for each gateway | 1.8 | 1.4 | 1.4 | 1.4 | |
| Its p99 of started gateways, ms (11 to 18 when steady) | | 162 | 59 | 49 | unchanged |
| G, `fleet-start`: all served after, s | unfinished at 17 | 17.0 | 17.6 | 22.1, on a noisy host | 10 |
| Its connections for each gateway; about one reaches a handshake | 3 | 2.2 | 2.4 | 2.3 | 2 |
| Its longest wait of a started gateway, ms | 2,000 | 516 | 604 | 471 | unchanged |
| G with `--saved-state`, s; the generator's six cores are full | 3.2 to 3.9 | 3.5 | 3.5 | 3.5 | 2 |
| T, `member-restart`, just after that start: nine in ten are back after, s | 1.2 to 1.8 | 1.7 | 1.5 | 1.6 | 1 |
| G, the same | 1.4 to 3.2 | 2.0 | 1.8 | 1.9 | 1 |
| 600 gateways' flows are forgotten: the longest wait of three faults, ms | 313 to 327 | 247 | 233 | 234 | 300 |
| 100,000 light gateways are served by three members on three cores after, s | 6.9 to 11.4 | 13.3 | 13.6 | unfinished at 32, on a noisy host | |
| A member grows by, MiB | 330 | 314 | 320 | | |

With 10,000 real gateways a member held 218 MiB, against 129 MiB with 100, in one run each. Its live heap was 64 MiB.

## The roofline

These are the servers' times for one gateway, from `perf` over 4 to 5 s of one start each. The VM's cores are hyperthreads, and all were busy.

| ms | T: 3 admissions | G: 7 admissions |
|---|---|---|
| The handshake's public-key steps, estimated from their parts | 0.25 | 0.25 |
| Checking the application's signature, 0.07 each | 0.22 | 0.5 |
| X25519, 0.08 each | 0.25 | 0.6 |
| The gateway's ID for proofs (PBKDF2), at each member | 0.23 | 0.23 |
| **Cryptography** | **0.95** | **1.6** |
| The rest of the connections | 0.4 | 0.4 |
| The rest of the desk, and forwarding | 0.55 | 1.0 |
| Opening the sessions, and their first rosters | 0.2 | 0.5 |
| Collections, growing stacks, and the scheduler | 0.6 | 0.6 |
| **All** | **2.7** | **4.1** |
| Cores that timestamps, lookups and heartbeats leave | 4.5 of 10 | 2.5 of 4 |
| So 10,000 gateways take, s: with cryptography alone; with all | 2.1; 6 | 6.4; 16 |

A gateway itself spends about 2.3 ms in T, and 2 ms with saved tickets in G, where it opens six sessions. That is nothing on a machine of its own, but 10,000 of them on six cores take 3.3 s.

No single item is left that is over a seventh. To reach the targets, most public-key steps would have to go, and each way of doing that changes the threat model or adds a protocol:

- Members could issue the relays' tickets, as in Kerberos. That saves about 1.2 ms in G, and nothing in T. A ticket would end with any of three certificates.
- Applications could be datagrams to each frontend, with no TLS and no forwarding. That saves about 1.4 ms in either. The connection would still be needed behind a relay, and for long lists of revocations.

Neither was built. The key exchange is [P-256 on purpose](first-contact.md#the-key-exchange), and is 3% of T's cost.

## What each change gained

These are single runs.

| change | by itself |
|---|---|
| The gate keeps more of its budget while gateways wait to start. | T took 6.3 s with a fifth of the processors, on a noisy host, and 5.1 s with half. We chose a quarter. In G, 218 gateways were left after 18 s with a tenth, against 2,067 without. More gained nothing. |
| Messages linger for 20 ms while a desk is crowded, and share writes. | In G under the old floor, 2,067 gateways were left after 18 s, against 2,431. Writes had cost as much as the admissions' signatures and key agreements. |
| An applicant may queue for 17 s, and dials a third seed later. | G's connections fell from 2.8 to 2.4 a gateway. |
| No Ping before the first CheckIn, no second socket for a first Open, and a memory of a certificate's entries. | With saved tickets, 3.2 s against 3.9 s, but later runs gave 3.5 s. They were timed only together. |
| A frontend opens no session for an Open that was queued before its twin's answer. | The light gateways took 13.3 s against 15.7 s. We did not find why the earlier entry had less. |
| A new session replaces one whose probe is unanswered. | Forgotten flows cost 245 to 254 ms against 435, on a crowded machine. |

**The higher floor has a price.** The members' cores are now full during the start, so the gateways that have started wait four times as long as usual for 5 s. Before, half of the fleet had no timestamps at all for 5 s more.

## A member's restart

A restarted member opened only about 6,000 sessions a second, on one goroutine that also answered each one's first CheckIn. Opens now have a goroutine of their own.
These builds alternated, and each run had three restarts and no fleet's start before them. The time includes about 0.3 s for the process to start. **The target of 1 s is still missed.**

| nine in ten are back after, s | one goroutine | two |
|---|---|---|
| T | 1.6, 1.4, 1.4 | 1.3, 1.1, 1.2 |
| T, while the host withheld 0.5 cores, and then 2 to 3 | 1.7, 1.5, 1.6 | 1.9, 2.4, 1.9 |
| G | 2.7, 2.7, 1.4 | 1.8, 1.5, 1.2 |
| 100,000 light gateways: all are served; all are back | unfinished at 32 | 14; 7.7 |

The light gateways' 32 s cover both their start and a member's restart. We did not find out whether the two unfinished runs were stuck, or only slow.
On a crowded machine, with more time allowed, all of eight runs finished: they were served after 10 to 13 s, and back after 6 to 10 s. But there **the 100 real gateways waited up to 6 s meanwhile,**
with one goroutine as with two, against 0.2 s on the quiet VM. We did not find the cause.

## Wrong guesses

- That G was bound by the gate too. Its floor and its processors ran out at nearly the same rate.
- That a forgotten flow missed its target because a paced gateway doubts late. A log showed two gateways in five throwing their new session away. Its Opened had come 20 ms late,
  which stretched the wait for the probe, so the link no longer seemed to be in trouble.

## At the whole target

T has a fortieth of the target's ranges. These runs have all 4 million, on the same kind of VM: `bench all --duration 2s --patience 15s --events fleet-start,majority-off,member-restart`. No answer was wrong.
The builds alternated, and differ only in "client: let an old lookup look for a hedge more rarely". The host withheld over a core in the first run without it. **All three events miss their targets.**

| | without it | with it | target |
|---|---|---|---|
| `fleet-start`: all served after, s | 7.1, 5.5, 5.0 | 6.5, 5.7, 4.8 | 3 |
| Its longest wait of a started gateway, ms | 438, 346, 255 | 623, 435, 88 | unchanged |
| `majority-off`: all served after the members start, s | unfinished at 15, 4.8, 4.5 | 3.5, 3.1, 2.9 | |
| Its usual p99 is back after, s | unfinished at 15, in all three | 10.0, 10.0, 11.5 | 2 |
| Its longest lookup, of which 10 s are the outage, s | 23, 22, 19 | 14.5, 14.0, 13.5 | |
| `member-restart`: nine in ten are back after, s | not reached | 1.7, 1.6, 1.7 | 1 |

The start took 5.0 to 6.6 s in five more runs. It admits about 2,000 gateways a second, where the gate's floor would allow 5,000, and the members use 8 of their 10 cores. So the roofline above stands, and we changed nothing in first contact.

Three more runs of G, before these changes, took 13.9 to 15.7 s, and 3.0 to 3.3 s with saved tickets. Gateways were back at a restarted member after 0.8 to 1.6 s. In the start without tickets, served gateways waited for up to 1.3 s, and the generator's own lag had a p99 of up to 0.24 s.

## After two members were off

In T, `majority-off` took 6 to 9 s to the usual p99, and we blamed the generator, which must deliver the 22 million requests that have waited. At the whole target it had not ended after 30 s, in three runs of three. There were three causes.

| cause | what its cure gained by itself |
|---|---|
| [Every gateway made a handshake](bugs/late-lookups-draw-handshakes.md) for its late lookup. | A member held 1,100 to 1,900 descriptors in three runs, against 10,800 and 10,900. The recovery was no quicker. |
| The generator sent refused requests again at 1,024 for each turn of one goroutine. | A second after most of the backlog had gone, under 100,000 requests were overdue in three runs, against 3.6 and 3.9 million in two. This changes the measure, and not the product. |
| [Waiting lookups filled the busiest gateway's core.](bugs/waiting-lookups-fill-a-core.md) | The event ends, as the table above shows. Without it, one run in eleven did. |

We first guessed that the handshakes were the cause, and then the generator. The timeline had misled us: a starved worker's ticks are merged by their number, so its answers showed seconds too early, and it then seemed to have fallen silent.

Of the 3 s until all are served, the backlog takes one to two. For 7 s more, the p99 stays above twice the usual. The two members load 4 million routes in that time, on the same ten cores. That this is the cause is inferred, from a profile of a smaller run.

## One chooser of paths was not built

The plan was to delete what tickets replace, and to end with a smaller client. It has 26,400 lines, against 20,100 in 0.2.0. Only the search for a detour
[now uses the links' evidence](bugs/routes-behind-only-a-relay.md). We read the rest, and deleted none of it:

| part | who still needs it |
|---|---|
| Held polls, tunnels, and the search for keys | Not only servers of 0.2.0. A client `WithoutDatagrams` and a `Router` without a `Client` have no wallet, and hear the members only so. They would have to apply for admissions first. |
| Tunnels for lookups | A gateway that has no session with the leader, since a relayed lookup is tagged under that session's key. |
| The intake | Gateways of 0.2.0, and a fleet that is switched on with the members. |
| The two ways of relaying lookups | They could be one, which would save about 80 lines. But a small fleet hedges to the leader after 100 ms, and a large one must not. |
