# The run on 1,000 machines

## The plan

**The run has not been made yet.** This page has its schedule, fixed in advance, and its rehearsal.

| machines | cores each | what runs on each |
|---|---|---|
| 3 | 8 | a member |
| 20 | 3 | a relay |
| 320 | 1 | a storage node, in one of 16 racks |
| 656 | 1 | three or four of the 2,500 gateways |
| 1 | 8 | the probe, the bank, and the operator's commands |

Everything uses mutual TLS, with one certificate for each machine. There are 640,000 ranges. The
gateways ask for 1.5 million timestamps a second, open loop. Their machines carry from a quarter to
seven quarters of the mean rate, and the gateways on one machine follow Zipf's law. The bank makes 200
transfers a second. The settings are the defaults, but for `repair_wait=10s` and `rack_wait=20s`.

A fault that needs a known leader follows a handover to the first member, 5 to 10 s earlier. Each
phase begins 1 s before its fault.

| at, s | fault |
|---|---|
| 0 | None: the quiet peak. |
| 50 | The leader loses power, and boots again 1 s later. |
| 54 | Its successor is frozen for 5 s. |
| 70 | A handover, and the new leader is frozen for 5 s at once. |
| 90 | A handover. |
| 105 | The leader's link gains 20 ms, for 15 s. |
| 135 | The relays cannot reach the leader, for 15 s. |
| 165 | Half of the relays lose power, and boot again after 15 s. |
| 200 | The leader, 5 relays and a quarter of the gateways are cut off from the rest, for 10 s. |
| 250 | Two members lose power, for 10 s. |
| 285 | A member loses power, for 30 s. |
| 300 | A second member reboots while that one is down. |
| 330 | Two members' clocks and a rack's step by an hour, for 20 s. The member that is ahead leads, and then the one that is behind. |
| 360 | A storage node's disk is cloned, and the clone runs beside it with the same certificate, for 22 s. |
| 390 | A storage node dies for good. |
| 600 | The budgets' rates are raised 20 times, so that a rack's repair takes minutes and not an hour. |
| 615 | A rack of 20 nodes dies for good. |
| 670 | The leader loses power during that repair, and boots again after 5 s. |
| 800 | The leader returns with an empty disk. |
| 830 | The next leader returns with its disk from before the run. |
| 900 | A storage node returns with an empty disk, and 10 s later another with its disk from before the run. |
| 960 | The end. |

```
deploy/machine.sh member SELF a,b,c DIR
deploy/machine.sh relay SELF a,b,c
COPY_BYTES_PER_S=2000000000 deploy/machine.sh stores SELF a,b,c DIR 320/16/640000 INDEX
deploy/machine.sh load SELF a,b,c FOUR-OTHERS GATEWAYS RATE START-AT 960s --skew 1
meridian-lab bench probe --start-at START-AT --duration 960s --phases-at 39s,49s,... \
    --rate 200 --workers 16 --accounts 2000 --seed 1
meridian-lab bench merge 33-FILES... --save GROUP.ticks     # on each of 20 machines
meridian-lab bench merge GROUP.ticks... --phases-at 39s,49s,...
```

## The rehearsal

It ran on fbb03bb, on 56 machines: 3 members, 4 relays, 32 storage nodes with 64,000 ranges, and 61
gateways at 36,600 timestamps a second. The faults up to 390 s ran on schedule under load. **The later
ones were not started in time**, so the raise of the budgets and the four disk faults were tried after
the load had ended, and the loss of a rack was not rehearsed.

There was no violation in 35,125,348 timestamps, 50,342 transfers and 28,325 commands. The quiet p99
was 16 ms. The dead node's 6,012 ranges were repaired in 264 s. The cluster's budget allows 144 s, but
31 nodes that each take 80 MB/s allow no less than 232 s.

The member that was given its old disk refused to start, because the copy was corrupt at its first
line. The copy had never been synced, and that machine lost power after it was made. We take that
for the cause, without having examined the file, and the copy is now synced.
