# The whole target on real machines

## The questions

One machine of 32 cores carries either the target's gateways or a few hundred real storage nodes, and not both. 4 million real ranges do not fit in its memory at all.

1. Where each machine is limited in packets, how many relays give the lowest p99, and does pacing their polls help? The aim is 20 ms, and at most twice the bare counter's p99.
2. Does the whole target hold together, through the faults of [the plan for 1,000 machines](thousand-machines.md), the silent loss of a zone, its return, and a restart of the fleet?

## The machines

This is the smallest cluster that we expected to carry the load. Each zone has a third of every row but the last.

| machines | cores each | what runs on each |
|---|---|---|
| 3 | 8 | a member |
| 63 | 4 | 8 of the 504 storage nodes; three machines are a rack |
| 24 | 2 | a relay |
| 36 | 4 | about 278 of the 10,000 gateways |
| 1 | 8 | the probe, the bank, and the operator's commands |

Everything uses mutual TLS. There are 4 million ranges, which declare 16 MB each and are empty but for the bank's accounts. The gateways ask for 2 million timestamps and 10,000 routes a second,
by Zipf's law over the whole fleet, in bursts of three times the rate. The settings are the defaults, but for `repair_wait=10s`, `rack_wait=20s` and `merge_bytes=1MB`.

The same scripts were first rehearsed on one machine, with 16 network namespaces, 12 storage nodes and 60 gateways.
