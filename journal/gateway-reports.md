# What gateways say of themselves

The cluster knew nothing of how long its gateways wait, nor of [which of their calls
fail](bugs/healthy-beside-cut-gateway.md). Now each gateway puts a self-report into the
[CheckIn](new-frames.md#check-ins) that it sends to its current frontend every 2 s. The session keeps
the latest. Nothing more is sent until an operator asks, and then the member that was asked calls
every frontend in its roster.

| step | cost, on crowded cores, in three runs |
|---|---|
| The client counts one answer's wait (`BenchmarkCountingAWait`) | 10 to 11 ns |
| A frontend takes one report (`BenchmarkTakingASelfReport`) | 144 to 155 ns, and no allocation |

By that sum, the 5,000 reports a second of 10,000 gateways take under 0.1% of one core in the whole
cluster. Each adds about 90 bytes to a frame that was sent anyway. We did not time a whole fleet with
and without them. The options for gathering were weighed on paper, and only one was built.

## How reports reach an operator

| option | for | against |
|---|---|---|
| **Ask the frontends on demand** (chosen) | No cost while nobody looks. One path serves `status` and the list, and the list needs no leader. | Members must be able to connect to relays. `status` notes a relay that does not answer in 0.5 s. |
| Add them to the frontends' reports on links | Those reach the leader by any path. | They have 4 KB, and are sent several times a second. A list of 10,000 would need a second path. |
| Send every report on to the leader | The leader could answer at once. | It is steady work for the busiest member, and a new leader starts with nothing. |

For `status` and the dashboard, a frontend walks its sessions once, and gives their number, the median of their
p99s, its five slowest, and examples of those in trouble. A slow gateway gets a note and no warning, since one
report after a stall would otherwise change the verdict.

The end of a gateway's certificate is in its report too. A server could read it in the handshake, and so cover PD's clients.
But a gateway with tickets shakes hands only every few hours, so the warning would outlast the renewal by as long.

## What a report has of the waits

It has the median, the p99 and the longest, and not a histogram. Adding up histograms would give the
fleet's true p99 over requests. But then one liar that claims four billion slow requests owns the
fleet's figure. So `meridian_gateway_p99_wait_seconds` counts each *report* once, and at most one a
second for a session. It answers "what share of gateways wait long?", in which a quiet gateway weighs
as much as a busy one. Three numbers are also easier for a client in another language.

The client counts each request with the wait of the oldest in its batch, since that is known without
reading a clock for each. Its buckets add up to a sixteenth. So both percentiles err on the high side.
A request that its caller gave up is not counted. While none is answered, the report has the age of
the oldest that still waits.

The first client counted in 40 lines of its own (21b56d1a), to spare every gateway a dependency. That
took 3 to 6 ns and 1 KB. HdrHistogram takes 10 to 11 ns and under 4 KB, and links no other module. Neither
matters beside an answer's system call, so the library replaced it.

## Liars

A row is known by its source (certificate and host), its name and a random ID, so a gateway cannot
replace another's. One source gives `status` at most 8 of a frontend's 256 examples. A report whose
text is not printable is dropped whole. A relay can say anything of gateways, so a member bounds its
answer in bytes and rows, and escapes its texts again. A certificate that opens many sessions gets
many rows, and that weight in the metric.
