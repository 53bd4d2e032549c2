# A dashboard that does not slow timestamps

**Summary.** The dashboard must show waits, ranges and load at full size, and keep working through a
failover, without adding work to the path of a timestamp. It samples figures that the frontends
already announce, sweeps the ranges slowly for its heat map, and keeps its history on every member.
With 1,000 nodes and 640,000 ranges the page appears in 0.51 s, and it raised the leader's CPU time
over about 25 s from 8.1 s to 9.0 s.

## Where the figures come from

The first plan had each member poll every frontend's counters over HTTP. It was never built.
Frontends already announce their rate and their longest wait four times a second, so that gateways
can choose among them, and every member has that roster. The dashboard's history only samples it.

The price is that the page shows the *longest* wait of each second, and no percentile. `/metrics`
has each frontend's histogram. Both are measured at the frontend, so they leave out the network to
the gateway, and a frontend that dies never reports the requests that it was holding.

Each member keeps ten minutes of history. Once a second it asks the leader for the backlog of
repairs and the latest heat map. If only the leader kept the history, it would vanish in a failover,
which is just when people look.

## The heat map reads every range, slowly

We could keep sums of load up to date on each report. But that would add work under the range map's
lock on its busiest path, and the sums would need key bounds that survive splits. A sweep over all
ranges is simple, and takes 23 ms for 640,000 ranges. (That is `BenchmarkHeat` on a shared machine,
in pages of 2,048 ranges. The sweep now uses placement's pages of 1,024.) It is paced to 50,000
ranges a second, so at that size the map is renewed about every 13 s.

Two things were wrong at first. While all ranges were reporting for the first time, a sweep put the
newly arrived ones in the map's last row. That row then looked hot, and set the colour scale for ten
minutes. Such a sweep is now thrown away. And a perfectly even load came out bright everywhere, so
the top of the scale is now at least six times the mean.

## The page outlives its member

A newcomer's first click kills the leader, which is often the member that served the page. If the
same page then called the other members, we would have to open the API to other origins (CORS).
Instead the page finds a member that answers, and navigates there, where the history already is.
That cannot work behind a port forward or a load balancer. There the page says that its member is
silent, and keeps asking.

The buttons that kill processes call `meridian-lab dev` itself, which accepts only its own members'
origins. So no member has an endpoint that kills anything, and a cluster whose members are all dead
can still be revived.

## At full size

This is one run with three members, `bench reports --stores 1000 --ranges 640000 --stay` and
headless Chromium. The machine had 32 cores, and was shared and overloaded, with a load average of
about 130.

| what was measured | result |
|---|---|
| time from navigation until the 1,000 nodes are on the page | 0.51 s |
| use of the browser's main thread | 5% |
| the browser's heap | 7 MB |
| size of the nodes and decisions, which are fetched each second | 282 kB |
| time to fetch them | median 11 ms, worst 34 ms |
| time to fetch the cluster's verdict, each second | median 10 ms, worst 437 ms |
| `/metrics` on the leader | 389 kB, in 23 ms |
| the leader's CPU time in about 25 s, with the page closed | 8.1 s |
| the same, with the page open | 9.0 s |

We did not compare the p99 wait at the peak load with the page open and closed, because that
machine's noise was larger than any effect. [A later run](runs/a3ea655.md) did, without a browser.

## Under TLS

At d675d11a, a model opened the page in Chromium with an observer's certificate, imported as the manual says, beside a bank and 20 gateways. It searched for a key, killed a storage node
and opened its tile, killed the member that served the page, and froze a second one for 7 s. The card followed, the tile named its ranges and then the end of their repair, the page moved
twice with its search and a note, and it explained the time without a leader. **The count of gateways read 30 for 22** just after the outage: it sums the frontends' counts, and one that has
moved is in two of them until its old report expires. `gateway list` counts each once.
