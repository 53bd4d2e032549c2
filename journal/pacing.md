# Pacing: keeping the queue in the gateway

**Summary.** A saturated frontend had one batch from every gateway queued in its socket, so a caller
waited for two rounds of all gateways. Each answer now tells the gateway how long to pause before
its next batch, and a controller finds the shortest pause that leaves the socket empty. On 4 cores
the p99 wait fell from between 20 and 25 ms to between 10 and 15 ms, which matches the UDP floor, a
bare counter with no consensus, but where nothing is saturated it gains nothing.

Unless a table says otherwise, figures are the p99 in ms at 2,500 gateways and 1.5 million
timestamps a second. "One machine" is a quiet 32-core EPYC VM, where a message costs a loop 7.5 µs,
with `bench failover --kinds none --faults 1` (about 3.5 s a run). "Real machines" are three members
of 8 cores and 50 gateway machines of 2, for 6 s a run. Their network is tunnelled, carries 20,000
to 130,000 exchanges a second to a machine, and differed greatly between our three sets of VMs. No
answer was wrong in any run. The rival designs are in the commit "Pace gateways, with the rival
designs behind TRIAL variables".

## The result

A cell lists its runs. Runs alternate, and each build has its own client and generator. The new
build also has the new [choice of frontend](choosing-a-frontend.md), so not all of a difference is
due to pacing.

| one machine | UDP floor | a3ea655 | now |
|---|---|---|---|
| members on 4 cores | 14.0, 13.3, 8.5 | 25.5, 21.4, 20.2 | 14.6, 10.5, 13.2 |
| members on 10 cores | 4.6, 3.8, 2.5 | 5.5, 5.5, 5.3 | 6.3, 4.3, 4.7 |
| 10,000 gateways, 10 cores | | 27.3, 24.6, 28.3 | 18.8, 15.9, 17.8 |
| uneven traffic (Zipf's law), 4 cores | | 20.7 | 8.1 |
| `--burst 3`, 10 cores | | | 4.5 |
| a follower killed twice: longest stalls | | 20, 40 | 20, 15 |
| cores used at 150,000 a second | 2.6 | 5.9, 5.1, 5.2 | 3.9, 3.7, 4.0 |
| the same, with a generator that spins as the floor's does | 2.6 | 3.8 | 2.2 |
| p50 at 150,000 a second | 0.06 | 0.33, 0.31, 0.30 | 0.81, 0.78, 0.78 |
| p99 at 150,000 a second | 0.12 | 1.8, 1.7, 1.8 | 1.6, 1.5, 1.6 |
| the same p99, with the generator that spins | 0.12 | 0.34 | 1.3 |
| cores used by three idle members | | 0.28 | 0.15 |

| real machines | a3ea655 | now |
|---|---|---|
| no relay, slow VMs, all machines merged | 82, 119, 128 | 55, 51, 55 |
| no relay, faster VMs, median machine | 28 | 40, 27 |
| six relays, slow VMs, median machine | 33 | 24 |
| `--burst 3 --skew 1`, slow VMs, median machine | | 56 |
| a member killed, faster VMs: worst 100 ms of the median machine | 59 | 69 |

On real machines the wait is mostly two hops through a loaded tunnel: 7 ms to the frontend and back,
and 9 ms for its quorum check. With pacing switched off, the new build gave 59 ms on the slow VMs.
So most of that gain comes from using the leader's frontend too, and from polling more often.

## The design, and what was tried

The pause is called the *interval*, and the time that a batch spends queued is its *delay*. A
*round* is the time in which a frontend serves each of its gateways once.

**Where the pause is counted from.** The first form counted it from when the last batch was sent,
and used a proportional-integral (PI) controller. Gateways that had once sent at the same moment
then did so for ever. The queue also acted as an integrator, which the controller saw two rounds
late, so it oscillated. At 10,000 gateways the delay swung from 0.2 to 9.5 ms, and the p99 was
22.5 ms. Now the pause starts when the batch left the queue, as with TCP's ACK clock. A round is
then the interval plus the delay, and a plain integral controller is stable. It gave 18.4 ms.

**The signal.** On real machines the queue is in the network's tunnel, where the frontend cannot see
it. So each gateway reports how much longer its last round trip took than its shortest. That alone
fails when all gateways start while there is already a queue, and take it for part of the path: the
simulated p99 was then 1.7 rounds. So the delay in the frontend's own socket is a second signal,
which gave 1.1 rounds.

Using the mean of the gateways' reports mistook jitter for a queue, and raised a simulated p99 from
5.4 to 8.0 ms. The frontend therefore subtracts one standard deviation, and counts reports only
while it gets at least half of its recent peak rate.

**The target.** Aiming at a delay of a twelfth of the interval gave a p99 of 14.1 ms on 4 cores, and
18.4 ms at 10,000 gateways. A twenty-fourth gave 10.6 and 14.0 ms, in one run each.

**Gateways that lie.** Certificates are divided into 16 groups, and reports are summed for each. The
delay that counts is the one that the senders of two thirds of the messages reach, so a minority
cannot slow the others. If one group sends two thirds of the messages, only that group is paced, and the
interval [starts from zero](bugs/inherited-interval.md) when that ends. A
session that ignores its interval has its batches held, and then dropped.

**Off peak the signal saves nothing.** At 150,000 a second a gateway asks every 17 ms, so only a
longer pause than that would join two requests. The cost there is in waking up. A loop now sleeps
for 500 µs after each read, and the number of loops follows from the measured cost of a message.
Sleeps of 0.4, 0.8 and 1.5 ms used 4.0, 3.4 and 3.9 cores. Much of the rest is waking the generator,
which over loopback the sender pays for. **The price is half a millisecond of every wait off peak**,
on a frontend with over 256 sessions.

## Spinning, steering and work stealing

These three techniques were [chosen on loopback](busy-loops.md), so we tried removing each.

| p99 in ms, from one run or two | all three | no spinning | no stealing | no steering | one shared socket |
|---|---|---|---|---|---|
| 10 cores, 700,000 a second | 0.54, 1.5 | 2.1, 2.6 | 3.5, 12.0 | 3.7 | 14.9 |
| 10 cores, peak | 5.7, 3.2 | 5.3, 6.3 | 6.7, 6.5 | | 11.6, 9.6 |
| 4 cores, peak | 14.1 | 13.6 | 16.8 | | 13.9 |
| 10,000 gateways | 18.4 | | 26.1 | | 37.6 |

On real machines all three together could not be told from none (a p99 of 50 to 55 ms, against
50 ms). But their tunnels fill while the loops are a third busy, which is below where spinning
begins, so that shows only that they cost nothing there. Wherever the processor is the limit, each
of them pays, and pacing replaces none. **All three stay.** Stealing now also takes from the longer
queue.

## Wrong guesses

**"With pacing, more batches in flight are safe."** We allowed one for each 1.25 ms of the shortest
round trip. On real machines that gave a p99 of 358 ms without pacing and 236 ms with it, against
123 ms. Several are now allowed only while round trips are steady.

**"One round shows which sender dominates."** A tunnel delivers each machine's datagrams in clumps,
so any machine could seem to send two thirds of the messages. Shares are now taken over 50 ms.

**"The stalls of 50 to 100 ms with no fault are saturation."** In each such run the generator's own
lag was about as long, with a3ea655 too. `perf record -a` took almost no sample on the stalled core
for that time, not even an idle one, and it recurred on one core every 3.1 s. So the VM's processor
was not running. Look at `lag_max_ms` before believing a stall.

## A collapse

When 10,000 gateways began at once on real machines with no relay, the p99 was **1,000 to 1,400 ms,
against a3ea655's 165 ms**. `internal/tso/frontend/overload_test.go` reproduces that with whole
gateways. The table has its p99, counted in rounds of 60 ms each.

| change, each added to those above it | in the first second | in the second | in the third |
|---|---|---|---|
| none | 11.1 | 16.5 | 12.4 |
| a long round trip allows no more batches in flight | 9.7 | 10.9 | 3.0 |
| retries that are copied over TCP back off | 7.7 | 6.9 | 1.5 |
| **the time between retries doubles after 60 ms** (and a long round trip counts again after 16 answers without pacing) | 6.2 | 2.6 | 1.8 |

On [real machines](runs/real-machines.md#with-no-fault), the p99 is now 134 to 138 ms, against
a3ea655's 350 to 356 ms.

## What bounds the number of relays

The roster, the list of frontends that gateways receive, was limited to 100 entries. It is now
limited to 32 KiB, which is about 1,000 entries. The real bound comes sooner. Each loop of a relay
sends each poll to every member, and a relay with little traffic polls once for each message. Many
relays therefore bring the members as many messages as the gateways would, three times over, and
polls are not paced. At 150,000 a second on 20 cores, 4 relays had a p99 of 1.6 ms. With 120 relays,
each of which took all those cores for its own, the machine collapsed, and the p99 was 3,900 ms. We
have not run over 100 relays on machines of their own.
