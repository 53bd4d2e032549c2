# The independent check: fleets, bad links, digests and contention

A model that wrote none of the product added nine scenarios and four judges, for [promises 107 and 129 to 136](../../check/PROMISES.md).
All runs shared four or five cores with other tests, at a load of 100 to 480 on 32 cores.

## Controls

Each judge catches a violation that is planted in its record. The scenarios were also run on builds with a safeguard missing.

| scenario | the build | caught |
|---|---|---|
| `fleet-relays` | from before large fleets took turns | yes, but by only one answer |
| `lossy-appends` | sends no pieces | yes: nothing was saved for 25 s, and time lagged by 7 s |
| `refused-route` | counts a refusal as agreement | yes, in both steps |
| `contention` | never queues | not at first, see below |
| `stale-digest` | makes no quorum check before a digest | no: a node also withholds a range whose majority it does not hear |
| `stale-digest` | lacks both of those | yes: 200 routes went back |

The first judge of fairness let 50 payments pass one that waited. At one payment a second, a wait of 20 s was passed by only 17, against 3 with turns. It now allows 10.

## Faults that were not reached

The evidence of both failures was gone, so each was staged by slowing the thief.

- **`false-routes`.** An idle client keeps the first frontend that welcomes it within a second. With a thief that took 1.2 s, no lookup went there.
  If a thief has told too few lies, further clients now start while they reach no member. Holding back their handshakes with members did not work, since a relay is admitted only on a member's word.
- **`bad-entries`.** After one miss the range stays awake, and can hold an election between the false copy and the false entry. Later tries now make the victim a learner, and the entry has a higher term.
  That worked with 4 s between the two. Opening the entry's connection first made it worse, because the robbed node's next call replaces that connection.

The first control of `false-routes` also failed once on starved cores. Its clients now get longer than 4 s to believe a thief, if the control has needed that.

## The runs

The seeds were 7101 to 7114, on builds up to 85564266. No answer was wrong. The tighter judge of fairness has not fired in a live run: without turns, `contention` then failed twice for lack of progress.

| scenario | result |
|---|---|
| `fleet-relays`, `fleet-liars`, `congested-return`, `lossy-appends`, `stale-digest`, `stale-map`, `lost-commits`, `contention` | passed, once or twice. Five had failed in a first run, which lacked their fixes or had a mistake in the scenario. |
| `sites-rules`, `recover`, `routes-restore`, `http-routes`, `purge-failover`, `restore-old-rebuild`, `rebuild-after-recover` | passed |
| `bad-entries`, `false-routes` | Each passed once with a slowed thief. In six runs on starved cores, writes stopped for too long, by up to 12 s. |
| `sites-leaders` | It was stuck three times before its first fault, on starved cores. |
| `refused-route`, `former-replica` | Neither has passed. Five runs were stuck in the move of their second step. |

**That move removed another replica than the one that was named.** Planning was paused, and one replica was cut off from its peers. In the two runs that were traced, the copy
ended 5 to 7 s after the cut. The promotion then replaced the replica that was cut off, and the source of `range move` stayed.
