# Gateways at saturated frontends

**Summary.** A gateway's remedies for one sick frontend did harm when all were merely full. While frontends pace, a gateway now doubts its path only after 120 ms,
and seldom races an equal. The leader takes its share from the start, and saturated frontends are evened out to 5%.

## The problem

[Any queue of over 30 ms drew copies over TCP](spells.md), which kept the queue long. In an election each waiting gateway retried every 8 ms, which is five times what a quiet one
sends with a linger. Races added 4 to 7% to the messages. And the leader began with no gateways, so a peak met two members of three for 7 s.

## The rules

| rule | why |
|---|---|
| A retry is no sign of a broken path until 120 ms after a paced answer, or twice the last round trip. | The first covers a pause of all members. The second keeps a standing queue of any length from drawing copies. |
| **Removed again:** while paced, the second retry waits for 30 ms, and later gaps double. | After one hedge a live frontend has the batch, unless two have failed, and it answers when the election ends. |
| A standby that paces about as much is raced every 6 s, if pacing explains the gateway's waits. | Stopping altogether would never find that it has become calmer. A slow frontend is still left within 3 s. |
| The leader is spared only where relays suffice. | This removed the overflow, its threshold and its slow return. |
| Gateways move once two frontends' pressures differ by 5%, and not 20%. | The longest linger sets the fleet's p99, and members stayed at 4.5, 6.1 and 8 ms. |

The core decides all this, and tells its owner by passing `Retries` as zero. So it holds for sessions with and without a connection, and the simulated fleet can test it.

## The options that lost

- **One retry in an election.** It is in 9ca06121, and "gateway: retry as often at saturation as before" removes it. It shortened no stall (below). Under heavy jitter it raised a simulated crowd's p99 from
  between 1.34 and 1.49 rounds to as much as 1.9, in one seed, which may have been chance.

The others were judged by reasoning.

- **No copy before 250 ms,** as in [the trial](runs/peak-with-lingering.md). With doubling gaps, blocked datagrams would then cost 300 ms, and a queue of 300 ms would still draw copies.
- **Patience by the size of the fleet.** A large fleet off peak has little to fear from copies, and would pay for blocked datagrams all day.
- **Sparing the leader only in small fleets.** That keeps the machinery, for a gain that nobody has measured.

## What each change gained

These are single runs of `meridian-lab bench all --ranges 200000` on an EPYC VM of 32 cores under TLS, with tickets, and a quiet host. No answer was wrong. Times are in ms.

| the first three rules | without | with |
|---|---|---|
| p99 with no fault | 16.5 | 15.7, 13.8 |
| Stall for a frozen leader | **462,** 91 | 65, 83 |
| Stall for a killed leader | 56, 80 | 83, 85 |
| Longest wait when the leader came back | 260, 45, 92, 56 | 78, 160, 118, 94 |
| Stall with all datagrams blocked, for 2,500 even gateways at 1.5 million a second | 2,261 | 2,537 |

The one spell came without the rules. **The usual stall is no shorter with them, and misses 60 ms.** Tickets had by then taken the connections away, so a doubt costs a Ping and not a copy, and blocked
datagrams cost seconds of handshakes either way. The longer waits at the leader's return led to [a bug](bugs/silent-substitute.md), which the rarer retries had made dearer.

Evening out to 5% was simulated only. In an uneven crowd of 2,500 gateways, the members' intervals ended within 1 to 3 ms of each other, against about 4.

A last set of runs had 42b56fa6, and the same with one change taken out. **The host was noisy, and unevenly so, which spoils the comparisons.** Each cell ends with the cores that it withheld.

| | with all changes | without the one change |
|---|---|---|
| Leaving a silent substitute: four stalls | 68, 87, 59, 129 (0.1 to 1.1) | 111, 135, 184, 182 (0.4 to 2.2) |
| The same: the longest waits at the leader's return | 211, 59, 55, 94 | 77, 156, 117, 84 |
| [Cheaper lookups](client-cost.md#lookups): a flood's p99 | 36 (0.8) | 494, and no recovery in 10 s (1.8) |
| Even shares: 2,500 even gateways, p99 of five seconds in a row | 24, 24, 27, 17, 15 (4.3) | 23, 3.7, 5.5, 4.6, 3.8 (0.7) |

So even shares have been shown only in simulation. With all changes the p99 with no fault was 15.7 ms (0.3), and the longest lookup through the four failovers was 196 to 241 ms. Off peak, on a quiet
host, the median was 0.35 ms and the p99 0.78, which is [the loops' gain](own-cores.md).

## A crowd that settled by chance

That crowd took 6 to over 10 s to settle, while its members' intervals swung between 0 and 40 ms. Its test allows 8 s, so each change of a rule passed or failed it by chance, and three of four seeds failed.
A session's first round trips had met the queue, and each that set the minimum was reported as no delay at all. The pacer takes a standard deviation off the mean, so those zeros hid the others' reports.
Such a round trip is now not reported.

| remedy, on three seeds | seconds until the p99 stayed under 1.7 rounds |
|---|---|
| None | over 11, 9, 9 |
| No substitutes while the current frontend has a queue | over 11 in all |
| Four misses before a failover, while it has one | 6, over 11, 9 |
| The pacer takes off only three quarters of a deviation | 5, 7, 4 |
| **A round trip that sets the minimum is not reported** | **1, 1, 2** |

The last was tried with ties unreported too. Real sessions begin with their opening's round trip as a minimum, so they gain only where that met a queue.

## Lookups through a failover

A trace of each lookup that took over 250 ms showed two causes. A Router tried the listed leader once a second, frozen or not, until the next roster. And it hedged that try only after three times
the last answer's wait, which the failover itself had made long. A leader that has lost a lookup is now asked again only once a roster names it, and a wait is forgotten after three times its length.

The longest lookup through four failovers was then 190 to 283 ms. We have no run of the same build without the change. In a run with ordinary clients, just after a flood, one still took 811 ms.

## Wrong guesses

- **"The first three rules are harmless where they do not help."** A simulated crowd's p99 rose past its limit. We then took even shares and the 5% for the cure, which was chance.
- **"Retries in an election make the stall."** Without them it was the same.
