# A second reading of pacing, distances and probes

A model that wrote none of this code read it. It found no wrong answer, and one bug that cost time.

| what was read | what held | what did not, or is only a lead |
|---|---|---|
| The frontend's pacer | Every interval is bounded, and changes only when a batch leaves. | [two-fleets](../bugs/two-fleets.md), shown in a simulation and fixed. |
| `client/batch/pace.go` | No word of a frontend puts a request into a batch that has left, or allows more batches than the window holds. | |
| `api/pdapi/distance.go` | A false or negative distance only attracts clients to a frontend that may have them anyway. The longest answer fits its limit. | A lead: a host that is far from every zone, and shows each zone another address, is moved every 10 s. |
| `client/txn/successor.go` | A call that is given up always counts as lost, and never as refused. A probe's answer only changes whom to ask next. | A lead: probes are not merged, so a stalled leader's followers get five a second for each late call, at first. |

## Tests that were missing

The longer silence that a large fleet's sessions are allowed, the cut-off for handshakes, and the turnstiles' lulls now have tests in simulated time, and six mutants. None of them found a fault.

## Switches that are off by default

We read the comment beside each flag of the servers, each cluster setting, each option of the clients, and each flag by which a command accepts a risk.
Seven lacked the gain, the reason, the occasion or the journal's entry, and now have them. Flags that only choose what a command does or prints were left alone.
The variable `TRIAL_NATIVE`, left from [a trial](../af-xdp.md), still changed how the XDP program was attached. It is gone.
