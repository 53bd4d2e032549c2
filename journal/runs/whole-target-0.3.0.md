# The whole target on real machines, for 0.3.0

## The questions

One machine cannot carry the target's gateways beside 500 real storage nodes. It has no real links, and a killed process there loses no unsynced write.
[The runs for 0.2.0](whole-target.md) left five questions.

| | question | 0.2.0 | must reach |
|---|---|---|---|
| 1 | Does a fleet's restart still fill the members' links? | a stall of 12 s, and unfinished after 40 s | all served in 10 s |
| 2 | Do lingering batches help where packets are the limit? | a p99 of 50 ms, with 48 relays | 25 ms, or the same with half the relays |
| 3 | The leader's zone is cut off, and returns. How long are the longest transfer and route? | 8 to 20 s; 14 s | 3 s each |
| 4 | Two members lose power. How soon after their start is the usual p99 back? | 7 s | 3 s |
| 5 | How long does a rack's repair take, to its end? Does the cluster return from a power cut of all machines? | never run | 1.3 times the bound; no operator |

A question goes to real machines only once its figures on one machine hold, and then to the smallest cluster that answers it. Every timestamp and balance is checked.
