# What the fixes of format level 2 cost the peak

Nothing that these runs can show. Release 0.1.1 (1f55ea1) and the commit "torture: take the notaries' round out of the mutant for stale reads too" ran
alternately on a 32-core EPYC VM, with 2,500 gateways, 1.5 million timestamps a second, TLS, and no storage nodes. So notaries and the roll were idle.
Each run lasted about 6 s, and none had a wrong answer.

    meridian-lab bench failover --kinds none --faults 3 --tls

| series | figure | 0.1.1, least | 0.1.1, most | level 2, least | level 2, most |
|---|---|---|---|---|---|
| five runs each, quiet host | p99 wait, ms | 3.4 | 4.4 | 3.2 | 3.6 |
| | longest stall, ms | 10 | 123 | 10 | 119 |
| | server CPU for a million timestamps, s | 6.21 | 6.33 | 6.17 | 6.31 |
| three runs each, noisy host | p99 wait, ms | 7.3 | 27.6 | 4.3 | 52.2 |
| | longest stall, ms | 23 | 83 | 94 | 501 |

The noisy series came first, and its stalls looked like a regression. In its worst run the VM's cores had waited 19 s for the host's. In the quiet series both
builds had such stalls, and the load generator itself was then late by over half as much.
