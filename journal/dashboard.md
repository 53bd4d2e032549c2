# A dashboard that costs the timestamps nothing

## Where the figures come from
The first plan had each member poll every door's counters over HTTP. It was never built: doors already announce their
rate and their worst wait four times a second, so that gateways can choose among them, and every member has that
roster. The history only samples it. The price is that the page shows the *slowest* wait of each second and no
percentile; `/metrics` has each door's histogram. Both are measured at the door, so they leave out the way to the
gateway, and a door that dies never reports the requests that it held.

Each member keeps ten minutes, and asks the leader once a second for the backlog and the latest heat. History kept
only by the leader would vanish at just the moment that people look.

## The heat map reads every range, slowly
Sums kept up to date on each report would put work under the view's lock on the busiest path, and would need bounds
that survive splits. A sweep is simple: 23 ms for 640,000 ranges (`BenchmarkHeat`, shared machine, in pages of 2,048;
it now uses placement's pages of 1,024). It is paced to 50,000 ranges a second, so about every 13 s at that size.

Wrong at first: a sweep during the flood of first reports put all the newcomers in the last row, which then looked
hot and set the scale for ten minutes. Such a sweep is now thrown away. And a perfectly even load came out bright
everywhere, so the scale now tops out at six times the mean or more.

## The page outlives its member
A newcomer's first click kills the leader, which is often the member that served the page. Calling the other members
from the same page would have meant opening the API to other origins. Instead the page finds a member that answers,
and goes there: the history is already on it. Behind a port forward or a load balancer that cannot work, and the page
says that its member is silent and keeps asking.

The buttons call `meridian dev` itself, which accepts only its own members' origins. So no member has a path that
kills anything, and a cluster whose members are all dead can still be revived.

## At full size
Three members, `bench reports --stores 1000 --ranges 640000 --stay`, headless Chromium, one run, on a 32-core machine
that was shared and overloaded (load average about 130):

| | |
|---|---|
| from navigation until the 1,000 nodes are on the page | 0.51 s |
| the browser's main thread, and its heap | 5% busy, 7 MB |
| nodes and decisions, each second | 282 kB; median 11 ms, worst 34 ms |
| the verdict, each second | median 10 ms; worst 437 ms |
| `/metrics` on the leader | 389 kB, 23 ms |
| the leader's processor time in about 25 s, page closed and then open | 8.1 s and 9.0 s |

Not measured: the peak's p99 with the page open against closed. On that machine the noise was larger than any effect.
