# Judging greed on a starved machine

**Summary.** The tests of a greedy gateway, a greedy relay and a hoarding peer failed on crowded
cores, and we did not know whether Meridian or the machine was to blame. The first two measured the
machine, so they now count grants on a stopped clock and time the honest gateway against a control.
The third had two faults of its own, and also showed a real defect: a flood of TLS handshakes
stopped a slow member from serving its open connections.

[A review](#the-review) took back both changes to the third test, and tightened the first two.

"Before" is 7bd130b. Crowding means busy loops on the same cores, on a machine that was shared.

## The greedy gateway and relay

The old tests failed whenever enough busy loops ran. So we timed a second cluster, which nobody
attacked, at the same moments. Each row is one run, with 250 busy loops on two cores.

| attack | median wait, ms | the control's, ms |
|---|---|---|
| a relay | 311 | 291 |
| a relay | 347 | 348 |
| 10 streams at each member | 286 | 254 |
| 10 streams at each member | 503 | 431 |
| 100 streams at each member | 905 | 340 |
| 100 streams at each member | 682 | 374 |
| 1,000 streams at each member | 3,159 | 3,038 |
| 1,000 streams at each member | 3,011 | 2,434 |

The control alone breaks the limit of 100 ms. The attacked cluster waits up to 2.7 times as long,
presumably because it also serves the attacker's share. Without sharing, the ratio on a quiet machine
is in the hundreds ([sharing-by-identity.md](sharing-by-identity.md)).

| option | why not, or why |
|---|---|
| A control alone | On paper only. A starved attacker cannot use up the oracle, so a mutant would pass. |
| Whether timestamps run ahead of the clock | On paper only. An election moves them 3 s ahead too. |
| `testing/synctest` | On paper only. The frontend's loops make raw system calls. |
| Three members on stopped clocks | Built. It failed 2 of 9 crowded runs: see the wrong guesses. |
| **One member on a stopped clock, and the old workload with a control** | Chosen. |

The counted part moves the clock by hand, so what an identity may be granted is plain arithmetic. A
gateway gets the timestamps of 123 ms in 200 ms, and a relay those of 458 ms in 500 ms, bursts
included. The timed part keeps the old workload and limit, and is excused only if the control waits a
twentieth as long or more. Only that part covers how the frontends divide one budget, and it can find
a fault there only on a fast machine, as before.

| test | conditions | runs | wrong verdicts |
|---|---|---|---|
| the old tests | two cores, 250 busy loops | 3 | 3 |
| the new tests, and their mutant | three cores, five at once | 25 | 0 |
| the counted parts | one core, 100 busy loops | 12 | 0 |
| the counted parts, against the mutant | one core, 100 busy loops | 25 | 0 |
| the counted parts, against the mutant | two cores, no busy loops | 25 | 0 |

The mutant gives each stream and session an account of its own. None of the timings in the first table
fails the timed part.

**Wrong guesses.** We expected stopped clocks to rule out elections. But members then send nothing,
and a connection that is silent for a second of real time is replaced, which looks like a crash. After
the election the ceiling held the attacker back, so a mutant passed, and an attacker got nothing.

## Idle connections

Torture's message showed only the first thing that it found wrong. It now lists them all, and that
told three causes apart.

1. **Meridian.** We gave the harness a core of its own, and put the members on one with 30 busy loops.
   Clients that were already connected to the victim got no timestamp in 10 of 26 tries of the check,
   because 1,500 handshakes were ahead of them in Go's run queue. Handshakes now take turns
   (`port/handshake.go`). With the same attack, no try in two runs found an unserved client. New
   connections still do not get in, which [the threat model](../docs/threat-model.md) says. A plain
   limit on concurrent handshakes was rejected on paper, since a few silent callers could fill it.
2. **The attack.** Handshakes that time out are made again, so on a slow machine it never ended its
   opening flood. It runs in the honest clients' process, where an echo then took up to 14 s. It now
   makes eight handshakes at a time, and is judged once all 1,500 connections have been opened, or
   after a minute. The attack with unfinished requests is waited for in the same way.
3. **The check.** It gave each request for a status 1 s, and failed while every client was served. A
   request may now take as long as the check has waited so far.

| build | four clusters on | runs | failed liveness |
|---|---|---|---|
| before | two cores | 4 | 0 |
| before | one core | 2 | 2 |
| with 1 and 2 mended | two cores | 8 | 0 |
| with 1 and 2 mended | one core | 4 | 4 |
| with all mended | one core | 4 | 0 |
| with all mended, under `-race` | two cores | 4 | 1 |

Two more runs of the second row were stopped unfinished after 150 s. An earlier search had 4 failures
in 8 runs for the first row ([getting-through-ci.md](getting-through-ci.md)).

## The review

A second reader compared the old and new tests on mutants. Each case ran once, unless a count is given.

| mutant | old test | new test |
|---|---|---|
| no limit on large requests | fails | fails |
| no limit on a relay's polls | fails | fails |
| each frontend takes the whole budget | fails | fails, in the timed part only |
| a relay may use up 80% | fails | fails |
| a status takes 5 s during the attack | fails | **passes** |
| handshakes take no turns, with the members on one core beside 30 busy loops | fails | **passes** |

So a status has 1 s again, and the idle connections all begin at once again, with no wait for them.
That passed 25 of 25 runs, five at once on three cores. The wait for unfinished requests stays. With the
members beside 30 busy loops, the restored test fails on the real build too: clients are served, but
the victim's status needs a new connection, which does not get in.

The relay's test again sums the grants of all members, and fails if there are none. A control now
excuses five times its own wait, not twenty. The two tests then passed 25 of 25 such runs, in which the
highest ratio was 1.4.

**The cost of turns.** In `bench timestamps`, 2,500 gateways connected at once (`maxDialing` was lifted)
to three members on two cores. The builds alternated, 16 runs each, and no run had an error.

| build | median run, s (2 s of it is load) | fastest, s | slowest, s | runs with a stall over 100 ms |
|---|---|---|---|---|
| without turns | 5.5 | 4.7 | 6.5 | 6 |
| with turns | 6.3 | 4.8 | 7.1 | 0 |

**Callers without a certificate.** Each figure is the median of 15 honest handshakes with a port on two
cores, or on one for the 3,000 callers. A forged chain has 100 intermediates with P-521 keys.

| callers | without turns, ms | with turns, ms |
|---|---|---|
| 1,000 that are silent | 2.6 | 2.4 |
| 500 that dribble bytes | 2.4 | 2.0 |
| 3,000 that dribble bytes | 7.6 | 37 |
| 32 that repeat handshakes | 1.8 | 2.5 |
| 8 with a forged chain | 306 and 369 | 575 and 462 |
| 32 with a forged chain | 1,545 and 1,425 | 1,764 and 2,396 |
| 48 with a forged chain | 2,329 | 2,551 |

## Still open

- In the failure under `-race`, every client was served, but no member said that it led when it was
  asked. An echo took over 1 s there, and a lease lasts 0.5 s.
- Torture's check of the median wait did not fail in any of these runs, so its two earlier failures
  under `-race` remain undiagnosed. The first cause above would explain them.
- A forged chain costs a port about 200 ms of processor time, all in one turn, and its sender about
  2 ms. A limit on the chain's length, checked before any signature, would end that.
- On a starved member, a flood of handshakes keeps new connections out, and so fails torture.
- `TestRemovedNodesDoNotSlowARangeWithADeadNode` still asserts a speed: 30 reads in 15 s.
