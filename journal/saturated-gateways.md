# Gateways at saturated frontends

**Summary.** A gateway's remedies for one sick frontend did harm when all were merely full. While frontends pace, a gateway now doubts its path only after 120 ms, retries once in an
election, and seldom races an equal. The leader takes its share from the start, and saturated frontends are evened out to 5%.

## The problem

[Any queue of over 30 ms drew copies over TCP](spells.md), which kept the queue long. In an election each waiting gateway retried every 8 ms, which is five times what a quiet one
sends with a linger. Races added 4 to 7% to the messages. And the leader began with no gateways, so a peak met two members of three for 7 s.

## The rules

| rule | why |
|---|---|
| A retry is no sign of a broken path until 120 ms after a paced answer, or twice the last round trip. | The first covers a pause of all members. The second keeps a standing queue of any length from drawing copies. |
| While paced, the second retry waits for 30 ms, and later gaps double. | After one hedge a live frontend has the batch, unless two have failed, and it answers when the election ends. |
| A standby that paces about as much is raced every 6 s, if pacing explains the gateway's waits. | Stopping altogether would never find that it has become calmer. A slow frontend is still left within 3 s. |
| The leader is spared only where relays suffice. | This removed the overflow, its threshold and its slow return. |
| Gateways move once two frontends' pressures differ by 5%, and not 20%. | The longest linger sets the fleet's p99, and members stayed at 4.5, 6.1 and 8 ms. |

The core decides all this, and tells its owner by passing `Retries` as zero. So it holds for sessions with and without a connection, and the simulated fleet can test it.

## The options that lost

These were judged by reasoning.

- **No copy before 250 ms,** as in [the trial](runs/peak-with-lingering.md). With doubling gaps, blocked datagrams would then cost 300 ms, and a queue of 300 ms would still draw copies.
- **Patience by the size of the fleet.** A large fleet off peak has little to fear from copies, and would pay for blocked datagrams all day.
- **Sparing the leader only in small fleets.** That keeps the machinery, for a gain that nobody has measured.
