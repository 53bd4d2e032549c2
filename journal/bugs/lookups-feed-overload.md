# lookups-feed-overload: late lookups of routes made a slow group slower

**Status:** fixed.

**How it showed.** Five members and two relays shared one core, under duplicated and reordered packets. A `client.Router`
that began 100 lookups a second waited 22 s and 38 s, or was still waiting long after the fault. Timestamps waited for
at most 1.6 s.

**Found by** the check of every promise, as a [lead](../leads.md), and a second reader on real processes.

**Cause.** Two things multiplied the work just when the group was slow. Each late lookup waited for a connection to
every address, up to three times. And while any forwarded call was late, each frontend sent a probe to every member up to
200 times a second, however long the answers took.

**Fix.** A hedge now needs a free connection, unless it leads from addresses that have stalled to one that answers
(`client/lines.go`). Races of probes are half a round trip apart, up to 250 ms (`race` in `internal/api/pdapi/path.go`).
With both, the longest wait in four such faults was 2 s. To see it, run this on three cores:

    meridian-lab bench failover --members 5 --relays 2 --gateways 50 --rate 5000 \
        --kinds duplicated-reordered --faults 2 --hold 20s

**What failed.** The limit on hedges alone. A lookup still waited 38 s.

**Cost.** After a slow answer, a frontend may find a new leader up to 250 ms later. A Router that asks for more than its
16 connections to each address can carry still falls behind.

**Second reader.** A Router asked three real members, with and without the limit on hedges, over links that its
dialer made dead, slow or lossy, in 24 cases. At a steady 1,000 lookups a second with one good link, none waited
over 37 ms. Where every live link added 300 ms, the longest wait at 40 a second fell from 3 s to under 1 s. Bursts
were mostly as fast or faster. The worst exception was a burst of 1,000 beside a lossy and a dead link, which took
0.64 s for 0.36 s. Each case ran once. The gap between races was only read.

**Tests.** `TestHedgesDoNotOverloadASlowGroup` and `TestALookupLeavesADeadAddressForABusyOne` in `client`, and
`TestRacesDoNotOverloadASlowGroup` in `internal/api/pdapi`.
