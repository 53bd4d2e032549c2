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

## The lab

Delays need network namespaces, so `dev --delays` can be reached only through `nsenter`, and is off by default. The benchmarks'
`--hide-zones` is for builds that have no `--zone`. Torture's bank runs in the first zone, and goes on when that zone's servers fail.
