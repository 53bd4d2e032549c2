# Members and gateways in zones

**Summary.** Gateways found near frontends only by racing them, and a failover could put the members' leader in a far site. Every
process can now name its zone, which reorders the gateways' frontends and the members' candidates, and decides nothing else. In a
simulated 2+2+1, a killed leader costs 6 ms and not 55 ms.

## Which frontend a gateway uses

A race needs a difference of 2 ms, so it cannot tell zones 2 ms apart. A gateway's own zone is now a tier above all others. The
hedges, races and trials are unchanged, so a false zone attracts gateways no better than a false load. One rule is new: the second
retry goes to a member of another zone, since all of a zone's servers may have failed.

| where the zone travels | verdict |
|---|---|
| Appended to the address in the roster | Not built. Release 0.1.1 would dial it. |
| Only from format level 2 | Not built. Gateways of 0.1.1 outlive the finalizing. |
| **After the entry, on sessions that have agreed on a feature bit** | Chosen. A frontend keeps both encodings. A gateway remembers a zone for 20 s, because old frontends' rosters have none. |

## Where the leader is

The list of zones is one record in the log. It orders the ranks of claims for the timestamp lease, the line of candidates and the
successors, and the link map moves leadership back. A zone that is not listed is the last resort, so there is no separate "never".

We did not let a member withhold its vote or its promise from a disliked one. That needs a timeout after which it gives in, and the timeout
would be added to the stall whenever the wanted member is dead too. The price is that a disliked member which is first to notice a
freeze holds the lease until the election. That happened in 3 of 10 runs in three zones, and never to a far member.

These are means of 10 simulated runs, in ms (`TestAFailoverFollowsTheOrderOfZonesAndIsNoSlower`). The names are chosen so that the far
member is the first by name, which is the worst case without a preference.

| fault | stall without a preference | stall with `east,west` |
|---|---|---|
| three zones, the leader's freezes | 17.9 | 17.8 |
| three zones, the leader is killed | 4.1 | 4.7 |
| 2+2+1, the leader freezes | 14.1 | 14.3 |
| 2+2+1, the leader is killed | 54.7 | 6.5 |
| 2+2+1, the leader is stopped | 46.1 | 4.0 |
| 2+2+1, east freezes | 59.4 | 59.4 |

The wait before leadership returns was one number for the group. With a list, a zone that kept failing would then have kept the leader
in the far site for up to 10 minutes, although the second zone was well. It is now kept for each member.

## Three sites 20 ms apart

These are three alternating runs of `bench all --sites 20ms` under TLS, on 20 of 32 EPYC cores, with gateways in every site. The
other cores ran two clusters of the next section before, and three after. The two changes touch different clients, except that both
gain from the frontend's finer polls. No run had an error or a wrong answer.

| figure | target | before, run 1 | run 2 | run 3 | after, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|---|
| 150 of our clients at 90,000 a second: median, ms | | 23.3 | 23.4 | 23.4 | 21.6 | 21.4 | 21.2 |
| the same: p99, ms | 23 | 25.9 | 25.9 | 26.0 | 26.2 | 23.6 | 25.3 |
| the same: thousands of messages a second | | 48 | 48 | 48 | 71 | 73 | 72 |
| 90 stock clients at 30,000 a second: p99, ms | 45 | 85.0 | 84.5 | 84.0 | 44.5 | 43.3 | 42.8 |

**Our client** could have eight batches in flight, and so could its frontend, so a request waited for up to 2.5 ms in each. They may now
have 16 and 32 ("batch: allow more batches in flight on a long path"). The host was short of CPU in the first run after.

We then measured that commit by itself, with nothing else on the 32 cores, of which the members had 10. The peak here is 2,500 even gateways at 1.5
million a second, without routes. The host was short of CPU in every run but the second without. The lab's own forwarding of delayed packets may be part of the peak's figures.

| p99 in ms | target | without, run 1 | run 2 | run 3 | with, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|---|
| 90,000 a second | 23 | 25.9 | 25.9 | 26.0 | 22.8 | 22.8 | 22.9 |
| the peak | 23 | 47.9 | 33.3 | 47.1 | 50.9 | 46.8 | 49.2 |

So the target is met at a light load, for half as many messages again, and missed at the peak. There the members are saturated, and the change gains
nothing. These runs cannot rule out that it costs a few ms. The three runs with it also froze the leader's site once each, at that peak.

| longest wait in ms | target | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| three zones 2 ms apart | 100 | 50 | 46 | 48 |
| 2+2+1 | 250 | 311 | 274 | 244 |

The second is missed in two runs of three. At 3,000 a second it was 141 ms at worst.

**A stock client** has one batch in flight, so its p99 is twice the time of a batch. That was 40 ms wherever its frontend was in
another site. It cannot name its zone.

| how to find a stock client's zone | verdict |
|---|---|
| The operator lists each zone's subnets | Not built. It is one more setting to keep right. |
| Keep it at the first seed that it calls | Not built. Every gateway usually has the same list. |
| **Read TCP's least round trip, and try the zones that have not met its host** | Chosen (`pdapi/distance.go`). A host's first clients move twice at most. Each move may fail one request. |

## While the second near zone is down

In 2+2+1 every quorum check then crosses to the far zone. We built two ways round that, and kept neither.

- **A lease that trusts clocks** ("leadership: grant without a quorum check under a lease that trusts clocks"). For 150 ms after a
  majority has answered, a grant needs nobody else. A successor waits that long.
- **An early start timestamp** ("txn: read with a start timestamp while its quorum check is under way"). A member foretells its grant.
  The first read runs at once, and is held back until that same grant is confirmed. It gives up at any lock, since passing one would store the timestamp.

These are medians in ms from `bench zones`: one gateway in east, one call at a time, on 64 accounts of which a few are far busier than
the rest. Every balance was checked. A run has only 8 or 9 transfers without west, and each takes a whole number of far round trips.

| call | neither, run 1 | run 2 | run 3 | clocks, run 1 | run 2 | run 3 | early, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|---|---|---|
| timestamp | 3.3 | 3.2 | 3.1 | 0.4 | 0.3 | 0.3 | 3.2 | 3.0 | 2.9 |
| read | 17 | 15 | 14 | 13 | 11 | 11 | 17 | 15 | 13 |
| transfer | 85 | 85 | 73 | 81 | 73 | 72 | 90 | 88 | 61 |
| timestamp, west frozen | 31 | 31 | 31 | 0.3 | 0.3 | 0.2 | 31 | 31 | 31 |
| read, west frozen | 94 | 94 | 95 | 64 | 64 | 63 | 65 | 65 | 65 |
| transfer, west frozen | 412 | 412 | 417 | 350 | 349 | 349 | 384 | 383 | 445 |

The lease loses outright. With it, `TestALeaderThatWakesWithStoppedClocksIsNotBelieved` gets a timestamp that goes back, on its first
seed. And a frozen leader stalls the simulated group for 178 ms, and not 18 ms.

The early timestamp trusts no clock, and gains a read as much as the lease does. We had guessed that timestamps would be a large part of a
transaction. But the storage nodes need the far zone too, so it saves one of a transfer's 13 crossings, and only during an outage. Against that:

- It doubles a member's answers, just when a third of the frontends are gone. Real machines were limited by packets. This cost was not measured.
- It gains nothing through a relay. A stolen one could foretell a time in the future, and a read at that time would hold up commits.
- Equal timestamps do not confirm a forecast, since a relay or a holder that was put back could produce the same one after the read. So answers
  must name their grant, which is a second rule on which safety rests.

It is worth another look if reads come to need only near nodes. It was argued and benchmarked, but not run under faults.

## The lab

Delays need network namespaces, so `dev --delays` can be reached only through `nsenter`, and is off by default. The benchmarks'
`--hide-zones` is for builds that have no `--zone`. `bench zones` at first
took `status --strict` for proof that its rule was met, and twice in about 20 runs a range then stopped with west. It probably had four of its five voters.
Torture's bank runs in the first zone, and goes on when that zone's servers fail.
