# A later check of the promises, on 6cece6d9

This repeats [the check of c4ece6f1](last-promise-check.md) after its fixes. A model that wrote none of the code made it, with a checker of its own.

**No promise was seen broken.** Nine recorded runs on real processes, about 120 rounds of faults, with three, four and five members and four to seven storage nodes. Five runs had TLS.
Faults: kills, reboots, power cuts, pauses, cuts, loss and delay, old, empty, copied, swapped and damaged disks, wrong wall clocks, handovers, replaced members, purges,
`recover`, `restore`, a mistaken `init` and `range recover`, all amid splits, merges and moves.

The record has 1,603,050 timestamp answers (114,645 of PD's client), 30,127 IDs, 308,820 routes in 3,884 epochs, 20,301 routes of the feed, 29,760 reads of the safe point, 124 holds,
21,974 commits, 16,054 aborts, 896 undetermined commits, 17,467 answers of `StatusOf`, 379,556 values read and 3,474 sums of all accounts.
The checker caught each of six kinds of error that were planted in a copy of one record.
The machine's load was 200 to 500, so **times under a second were not judged**. "In part" says what was tried. The known bugs' own scripts were not played.

| id | verdict | evidence |
|---|---|---|
| B1, T1, K1 | held | No repeat or step back, also across `recover` (by hand and unattended) and `restore`. No keeper had to be named. |
| B2, T2 | held | None of 11,589 calls begun without a majority was answered before it returned. |
| B3, R1 | held | No epoch went back (10 s after each purge left out). A write at an old epoch was refused. |
| B4, B10, B12, X1 to X6, X9 | held | Every value read was the latest committed one at its timestamp. No overlapping writers, wrong sum or changed verdict. Of X5 and X6, a second `Commit` and own writes were not tried. |
| B11, D1, D2, D7 | held | Old and empty disks of members and nodes, and power cuts, gave no wrong answer. |
| B6, T4, T5 | times not judged | A killed, frozen or cut-off leader stalled gateways for 0.02 to 0.33 s. One slow member or relay: at most 0.17 s. See the leads. |
| B9, M3 | in part | Lost and emptied nodes were repaired. No full or hot node. |
| T3 | held, 2 rounds | A gateway that reached only a relay got timestamps through a failover. |
| T6 | held | The greatest lead was 2,947 ms. No flood. |
| T7, T8 | in part, 1 round | Timestamps went on for 55 s without most keepers, through a failover. The reserve was not used up. |
| T9 | held, 1 round | A leader that got no large packets was replaced within 14 s. The 6 s were not measured. |
| R3 | held | No route of the feed was behind a lookup from before its date, and no Router behind its own lookup. |
| R7 | held, 3 rounds | Commits paused for at most 1.8 s after `purge --all`. |
| X7 | in part | Transactions resumed after every round. |
| X10 | held, 1 round | Commits paused for 1.0 s beside a frozen node, and 0.3 s beside a killed one. |
| X11 | held, 1 round | Reads were served until 37.5 s into an outage, and commits resumed after it. |
| X13 | in part | With two of five nodes dead, commits paused for 3.9 s. |
| G1, G2 | held | The safe point never fell, or passed the lifetime or a hold. 199 long transactions kept their snapshots. 223 reads got `ErrTooOld`, and none a wrong value. |
| G3, G4 | in part | Nothing wrong amid outages and wrong clocks, with a lifetime of 10 s. |
| M6 | held, 1 scene | A drain, maintenance, a rule and a setting survived a failover. |
| M12 | in part | A preferred member led 4 s after it was ready. No zones. |
| M13 | in part, 2 rounds | Five replicas survived two old or empty disks. No racks. |
| D3 | held, 4 rounds | Served after 33, 34, 35 and 43 s. |
| D8 | in part, 1 round | Commits resumed 4.8 s after a power cut, with one node of five absent at first. No zone. |
| D10 | held, 2 rounds | A copy of a directory evicted nobody. |
| D11 | in part | Two nodes swapped addresses. The regaining of an ID was not shown: the old node had been removed first, which the promise excludes. |
| D12 | held, 2 rounds | A damaged table and a damaged log each made the node exit. |
| D13, D14 | in part | Three replacements, each beside a killed leader. |
| K3 | in part | Refused beside a leader. |
| K4, K6 | held | Timestamps returned 37 to 40 s after the members were lost, restarts included. Four restores. |
| K8 | held, 1 round | Nodes ignored a mistaken `init`, and served after the restore. |
| K10, K11, K14 | held, 3 rounds | Lost nodes were frozen or cut off, and exited on their return. Refused within 10 s. Each run was interrupted, met a failover, and finished when repeated. One was followed by the restore of an earlier backup. No wrong read. |
| K12 | in part, 1 scene | A `Commit` that was retried across a rebuild got `ErrUndetermined`. |
| K13 | held, 1 scene | Refused without `--accept-total-loss`. Only the listed keys began empty. The dry run changed no node or rule. |
| O3, O6 | in part | Without a majority, `status` named the absent members and the command. A member, a node and a relay were not ready. |
| O4, O5, N4 | held | 17 commands and 3 HTTP bodies were refused, and changed nothing. A second `init` changed nothing. |
| O7 | in part | 13 commands gave valid JSON. |
| O8 | in part | It warned of a member's certificate with 5 days left, and named slow links. |
| C1, C2, C5 | in part | Bad counts and `ErrClosed`. PD's wrapped client kept B1 under deadlines from 3 ms. No overload or revoked server. |
| C8 | in part | Each member served timestamps, IDs, routes and safe points. |
| A2, A5, A8 | in part | A gateway and a store could not pause. A revoked gateway was refused. Actions were logged. |
| N1 | in part | The largest key and value were taken, and one byte more was refused. |
| N2 | held | All five were refused. The write was 20 s ahead. |
| F1 | in part | The secured-cluster commands worked as printed. `meridian-lab dev` was not run. |
| B5, B7, B8, T10, R2, R4 to R6, X8, X12, X14, X15, G5 to G8, M1, M2, M4, M5, M7 to M11, D4 to D6, D9, K2, K5, K7, K9, U1 to U7, O1, O2, C3, C4, C6, C7, C9, A1, A3, A4, A6, A7, A9, N3, N5 to N8, F2 to F5 | not checked | A3, A4 and A6 need a lying server, which is outside a tester's limits. |

## Leads

- Five members stalled timestamps for 11 s, once, with 1 to 61 ms of delay and 5% loss between them, and a third lost on six random links. Round trips of 260 to 420 ms gave stalls of 2 to 11 s.
  The delaying program was starved, and round trips were seen above the documented 0.5 s, so these are no finds. Repeat them on quiet cores, beside a build from before c520bdb3.
- `gc hold` accepts a timestamp that is an hour in the future.
- `range split` was several times refused with "is being moved already" in a cluster that had just become HEALTHY. It is probably balancing.
- The kernel has no netem. The first rounds with delay did not take effect, and are not counted as such.
