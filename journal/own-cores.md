# Cores of their own, a closer linger, and no convoys

**Summary.** At the peak, loops waited behind the process's other threads, and behind each other's large batches. Loops now get cores of their own, answer polls first, and send
answers a burst at a time. The linger is found within a second. With a linger fixed by hand, the p99 is 5.2 ms at the target, and 6 to 7 beside placement. **With the real controller it is 10 to 25 ms beside placement,
so the goal is missed:** the controller runs the members, and the generator, too close to their capacity.

## Conditions

Runs are `meridian-lab bench all` under TLS, as root, on EPYC VMs of 32 cores. One cluster changed its switches every 3 s, and **each figure is one period of 2 s**. The VMs' speed drifts: a message cost 8 to 13 µs
within one run, so only large or repeated differences mean anything. [The switches](runs/own-cores/trial.patch) fit about the commit that added this file. No answer was wrong.

"The target" is 10,000 uneven gateways at 2 million a second, with three members on 10 cores. "Placement" adds 200,000 ranges, 500 storage nodes and 10,000 lookups a second. "S" is 4,000 gateways at 800,000 a second on 4 cores.
Where a linger is stated, it was fixed, and gateways were dealt evenly. A *stall* is 1.5 ms between two passes of a loop.

## What delays a loop

These runs are from before gateways had tickets, so each kept three TLS connections. The host withheld 0.1 to 0.6 cores. The load is the target's, with a linger of 4.5 ms.

| | p99, ms | stalls a second | other threads, cores |
|---|---|---|---|
| As it was: four loops each | 11.0, 8.8 | 59, 31 | 1.1, 0.9 |
| Three loops each that read polls first | 14.5 | 72 | 1.0 |
| Those pinned, while other threads run anywhere | 14.7, 20.6, 15.5 | 86, 176, 105 | 1.0, 1.6, 1.0 |
| The same, and loops never yield | 50.7 | 315 | 2.4 |
| The same, and loops sleep instead of spinning | 24.3 | 96 | 1.1 |
| Pinned, other threads at nice 10 | 14.8 | 67 | 0.9 |
| Pinned, other threads in `SCHED_BATCH` | 17.3 | 83 | 1.2 |
| Pinned, other threads in `SCHED_IDLE` | **5.3** | 24 | 0.3 |
| **Pinned, other threads confined to the tenth core** | 9.0, 8.6 | 18, 68 | 0.9, 0.8 |
| S with 5.5 ms: not pinned | 23.0 | 52 | 0.7 |
| S: pinned | 9.3 | 29 | 0.5 |
| **S: pinned and confined** | **6.8** | 4 | 0.7 |

So pinning alone gains nothing. The gain is in keeping the other threads away. `SCHED_IDLE` cannot be undone without privileges, and with it or nice 10, forced collections brought waits of 3 to 16 s and three elections. Affinity can be undone, so we chose that.

**Why pinning had failed beside placement.** Placement and lookups need 1.0 to 1.2 cores, and had one. Lookups that were 50 ms late were then retried over TCP at several times the cost, and their p99 stayed at 2 to 6 s.
So a frontend gives up a loop when the spare cores are short, which at the target leaves the leader two loops, and all other threads two cores.

## Go's preemption

Go preempts a goroutine after 10 ms, and one that is locked to its thread can only be resumed by another thread, on a spare core.

| way, with tickets | the target: p99, ms | stalls | with placement on one spare core: stalls |
|---|---|---|---|
| The loop unlocks its thread and yields every 8 ms | 5.25, 6.75 | 11, 20 | 302 |
| It raises the runtime's counter, from assembly | 5.25, 5.21 | 0, 1 | 36 |
| **It is preempted** | 5.21 | 1 | not measured |

The yield let the loop's thread run other goroutines, and 50 times a second the loop came back on another thread. b1d55c2a has it, and 3dbc6d79 removes it.
With placement on two spare cores, the assembly gave 6.4 and 10.1 ms against 6.7, 7.2 and 14.3. That is too little for writing into the runtime at offsets that only one release of Go has.

## Who divides the cores

| way | why not |
|---|---|
| The roster, as before | It cannot tell frontends that share cores from those that were pinned apart, it lags, and a relay can lie in it. |
| Each pins wherever it is | Nobody would know which cores are spare. |
| **Names of abstract Unix sockets** | Chosen. Frontends in different network namespaces do not see each other's, so pinning stops for a doubling rest when pinned loops still wait. |

Under a cgroup quota that is smaller than the affinity mask, nothing is pinned.

## The linger's controller

In [the simulation](lingering.md#the-controllers-simulated), from the second to the fifth second. A cell is the p99 in ms.

| | target | with stalls | 4 cores | 20 cores | even load |
|---|---|---|---|---|---|
| Before: tolerates 0.1, counts 0.15 at most, sinks by 0.25 a second | 7.6 | 8.7 | 28.8 | 1.74 | 2.35 |
| Fixed at 5, 5.5 and 6 ms | 8.5, 7.0, 6.7 | 9.6, 8.6, 7.9 | | | |
| **0.02, 0.3 and 0.08** (0.4 was kept) | 6.8 | 8.6 | 28.5 | 1.44 | 2.09 |
| The same, and the quick controller's interval is sent as the linger | 6.8 | 8.7 | 28.5 | 1.47 | 2.10 |
| The same, and no surge rule while lingering | 6.8 | 8.7 | 28.5 | 1.47 | 2.11 |
| 0, 0.5 and 0.05, and rising twice as fast | 6.7 | 8.5 | 34.2 | 1.37 | 2.04 |

One number would do for a fleet that lingers. But gateways of 0.2.0 need the pause and the surge rule, so both controllers stay. The linger now reaches its level in 1 s, where it took 3, and is back 1.1 s after a flood.
Cutting it by the square of the room that the bursts had left made that 0.2 s sooner, and was removed.

The pacer is shown the queue of a second pause that comes before the first's is worked off, holds its interval while it is blind, and halves an interval of over 8 ms that leaves the frontend half empty.

## Convoys

With cores of their own and the real controller, the p99 was still 11 to 16 ms, at a linger of 3 to 5. Nearly every stall was now a loop's own pass: a late quorum check makes a large batch, whose answers keep the loop from the others' polls.
Under 5% of the requests had waited 1 ms in a socket, so the pacer saw little of it. A pass now sends one burst of answers (`outbox.go`), and while gateways linger, the length of a pass counts as a queue.

| | p99, ms | passes of over 1.2 ms a second |
|---|---|---|
| S: all answers at once | 12.4, 18.4 | 34, 37 |
| **S: a burst at a time** | 10.1, 9.9 | 2, 2 |
| S: the same, not pinned | 43.3 | 0 |
| With placement, on a host that withheld a core: all at once | 15.9, 21.8 | 91, 151 |
| The same, a burst at a time | 27.5, 18.7, 22.5 | 69, 45, 14 |

## The stages again

These are 62,500 traced requests at the target with placement, in ms. Loops were pinned, there was no outbox yet, and the lingers were 2.8 to 3.9 ms. [The earlier table](where-the-time-goes.md#the-stages-of-a-request) had 4 million ranges.

| stage | median | 90% | 99% | mean of the slowest 1% |
|---|---|---|---|---|
| In the gateway's batch | 1.57 | 3.92 | 6.40 | 7.41 |
| To the frontend and back | 0.07 | 0.56 | 2.85 | 1.13 |
| Held by the frontend | 0.12 | 0.41 | 4.16 | 1.63 |
| **Unread at the gateway,** which is the generator's lag | 0.01 | 0.11 | **5.79** | **4.06** |
| The whole wait | 2.21 | 4.74 | 11.7 | |

All of the slowest 1% fell due in a burst, a third were retried, and 42% were at one of the generator's workers.

## How much room to leave

A real burst that does not fit costs far more than a simulated one, and the VM's speed drifts. A cell is the p99, and then the members' longest linger, in ms. Rows whose host withheld over 0.3 cores are left out.

| weight of a pass | 200,000 ranges | 4 million ranges | S | 2,500 even gateways |
|---|---|---|---|---|
| 0, before the outbox | 11.7 at 3.5, 10.9 at 3.3, 14.1 at 6.0 | | 10.1 at 4.6, 7.7 at 4.2 | 1.8 at 0.9 |
| 1, before the outbox | 9.0 at 3.1 | | 9.0 at 6.3, 7.7 at 5.0 | 1.8 at 1.3 |
| 1, on a slower VM | 23.9 at 5.2, 16.8 at 4.2 | 17.4 at 4.9, 18.3 at 5.0, 36.6 at 7.2, 22.5 at 8.4 | 10.1 at 7.0, 9.9 at 7.7 | 3.5 and 2.7 at 2.0 |
| 2, likewise | 21.5 at 7.5 | 28.3 at 9.0, 27.4 at 9.5 | 26.6 at 7.5, 11.3 at 8.0 | 2.7 at 2.1 |
| 4, likewise | **10.6 at 7.2, 10.3 at 6.8** | **15.7 at 10.1** | 15.0 at 8.8 | |

A weight of 4 would hold a linger of 3 ms where 1 is enough. So the weight now rises from 1 at a linger of 1 ms to 4 at 7 ms. **That rule itself was not measured.** In the rows with short lingers and placement, the generator's own lag was 3 to 8 ms, against 0.3 to 0.6
with a linger fixed at 5.5 ms. In the later rows at 4 million ranges, the followers had given up a loop each too.

## Failures, floods and other layouts

These are with a weight of 1, on the slower VM.

| | result |
|---|---|
| A frozen leader, with placement: stall, ms | 78, 78. It was 79 and 76 while loops stayed pinned, and 67 with none pinned. |
| A killed leader | 65, 76. It was 182 and 151 while loops stayed pinned, and 33 with none pinned. So pins are dropped when the lease moves. |
| A flood of 6 million for 3 s, with placement | 611,000 messages a second against about 480,000 before. No request spent over 11 ms in a socket, or in a loop. The p99 was 144 ms, of which the generator's own lag was 128. |
| Gateways of 0.2.0 in S: p99, ms | 18.9 and 24.1, against 18.2 on servers of 0.2.0, in one period of 4 s |
| Twice S on 7 cores, with three relays: p99, ms | 15.4 and 25.2, with no loop pinned. **So relays on shared cores did not add in proportion.** |
| Even gateways over veth, not pinned: sockets | A p99 of 3.9 ms, and 14.4 µs a message |
| The same through AF_XDP | 3.0 ms, and 10.6 µs. That is a third more messages, so **AF_XDP stays.** |
| The same two with pinning, where members cannot see each other's names | 5.0 and 4.7 ms; 3.6 and 2.8 ms. Some loops stayed pinned on shared cores, which cost up to a quarter. |

With a fixed linger and no placement, one core served 1,000 gateways and 200,000 timestamps a second at a p99 of 5.2 ms. The real controller has not reached 5 ms at that load, and no lighter load was tried.

## What to try next

- Hold the rate of a burst at a share of the highest rate that was answered, instead of sinking until a burst no longer fits.
- Notice strangers on pinned cores sooner: a wait of a fifth is too much to tolerate.
- The other threads' 1.0 to 1.2 cores have no hot spot but waking threads. By the model, each core that they give back takes a fifth off the linger.

## Fewer polls, and no nap

While gateways linger, a loop leaves a 24th of the linger between polls. At 4.5 ms that made 43,000 polls a second instead of 120,000, and the p99 was 5.2 ms against 12.8. Twice that gap gave 5.3.

| 250 gateways at 15,000 a second | median, ms | p99, ms | the members' cores |
|---|---|---|---|
| With the nap of 0.5 ms | 0.59, 0.62 | 1.25, 1.49 | 1.0 |
| **Without** | 0.30, 0.34 | 1.01, 1.09 | 1.6, 1.8 |

The generator's own lag was 0.5 to 1.1 ms of those p99s. An idle frontend never napped, so it costs what it did.

## A message's cost

At 842,000 messages a second, nine full loops took 10.2 µs for each. The largest items were waking the gateway (7%), prefetching sessions (6%), finding the gateway's socket (4%), the cipher (4%) and the session's replay window (3%).
Route lookups are under 3%, and copying the system calls' arguments 4%. So no system call was changed. The prefetch now covers two more lines of a session, and the pacer's figures have a cache line of their own. Neither was measured by itself.

## Wrong guesses

- **"Pinned loops are not delayed."** Only if nothing else may run there.
- **"Go's preemption must be forestalled."** The one clean way to do that was the largest cause of stalls.
- **"The controller chooses too long a linger."** With quick loops it chose too short a one.
