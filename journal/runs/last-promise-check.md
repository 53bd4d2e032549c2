# A check of every promise, on c4ece6f1

Three independent checks, by models that had written none of the code, ran on commit c4ece6f1. Each had three cores of a crowded machine, so **no stated time was judged**.
The ids are those of the 139 promises of 92fad4cc. Each bug's entry says what has been done since. [A later check](later-promise-check.md) repeated most of it after those fixes.

| part | faults | what was recorded and checked |
|---|---|---|
| Timestamps, recovery and security | About 70 rounds, on three and five members, with and without TLS: kills, reboots, power cuts, pauses, cuts, old and empty disks, `recover` and `restore` | 439,000 calls for timestamps, 93,000 IDs, 92,000 reads of the safe point, 20,000 commits |
| Upgrades and clients | Ten runs, three of them with random faults, and two of those on mixed releases | 632,000 calls for timestamps, 21,800 commits, 54,000 lookups |
| Placement and operators' tools | 29 rounds on eight nodes in uneven zones, beside two random operators | 29,515 payments, 788,834 values, 5,282 answers of `StatusOf`, 80,000 lookups |

None of those records had a lost payment or a wrong answer. The bugs came from scenes that were staged after reading the code.

## Verdicts

| verdict | promises |
|---|---|
| Held | A1, A7, B3, B4, B10, B12, C1 to C7, D2 to D4, D7, D9, G2 to G4, G6, K2 to K7, M4, M10, M11, N1, O2, R1, R3, R6, T6, T8, U1 to U4, X1 to X6, X8, X9 |
| Held in the part that was tried | A2, A8, A9, B2, B9, C9, D5, D6, D13, D14, G8, M8, R4, T2, U5 to U7, X14, X15 |
| Broken | A5, B1, B11, D1, G1, G5, G7, K1, M3, M6, M7, M9, O1, T1, T3, X7 |
| Not checked | A3, A4, A6, B5 to B8, C8, D8, D10 to D12, F1 to F5, K8 to K14, M1, M2, M5, M12, M13, N2 to N8, O3 to O8, R2, R5, R7, T4, T5, T7, T9, T10, X10 to X13 |

| promises | bug |
|---|---|
| B1, G1, K1, T1 | [off-keeper-beside-old-disk](../bugs/off-keeper-beside-old-disk.md) |
| A5, B11, D1 | [empty-member-forwards-revoked-admin](../bugs/empty-member-forwards-revoked-admin.md) |
| G1 | [unsaved-hold-is-shown](../bugs/unsaved-hold-is-shown.md), [gc-call-ignores-gc-worker](../bugs/gc-call-ignores-gc-worker.md) |
| G5, G7 | [gc-worker-hold-outlives-upgrade](../bugs/gc-worker-hold-outlives-upgrade.md) |
| M3 | [repair-keeps-sender-that-cannot-dial](../bugs/repair-keeps-sender-that-cannot-dial.md) |
| M6, M7, M9, O1 | [move-in-pause-ignores-inner-rule](../bugs/move-in-pause-ignores-inner-rule.md), [drain-takes-node-that-rule-needs](../bugs/drain-takes-node-that-rule-needs.md), [copy-to-excluded-node-gets-vote](../bugs/copy-to-excluded-node-gets-vote.md) |
| T3 | [stock-start-beside-crowded-member](../bugs/stock-start-beside-crowded-member.md), [stock-start-trusts-earlier-greeting](../bugs/stock-start-trusts-earlier-greeting.md) |
| X7, by other checks of the same commit | [gateway-without-timestamps-keeps-locks](../bugs/gateway-without-timestamps-keeps-locks.md), [reader-hangs-on-lock-that-is-gone](../bugs/reader-hangs-on-lock-that-is-gone.md), [cut-gateway-relocks-behind-lock](../bugs/cut-gateway-relocks-behind-lock.md) |

## Upgrades

From both 1f55ea1 and 92fad4cc, a cluster under load was upgraded, rolled back, upgraded again and finalized, and the old release's backup was restored. Gateways of three releases ran together.
Our client had no error unless its deadline was short. The changelog lacked four steps, which it now has.

## The scripts of the known bugs

All 128 were played unchanged on the last code, 24 at a time, and 124 held.

| script | result |
|---|---|
| fleet-keeps-timestamps-down | **It showed in 2 runs of 3.** Once, with little else running, timestamps were still collapsed 30 to 40 s after the fault. It was [no regression, and is now mended in part](../bugs/probes-copied-to-tcp.md). |
| quiet-gateway-stays-abroad | It showed beside the 23 others, and held in both runs afterwards. |
| refused-directory-is-rewritten | It shows, since it runs release 0.1.1, which cannot change. |
| stock-start-beside-cut-leader | It shows, since a new cluster refuses `WrapPD` alone. Adapted to `stockclient.Dial`, its scene passed at c4ece6f1. |

## Not run

`make check` was not run whole on the last code, and `make race` was stopped after 23 tests, with no race reported.

## The last whole run of `make check`

It was on a build between 0.2.0-dev and 0.2.0, on one overloaded machine with its disks in memory. No timestamp, read, balance or write was wrong. Of its 173 scenarios, 157 passed, and in 16 service was late or a step got stuck. Fourteen of those were replayed, and two failed again: writes paused for 5 s and for 15 s beside a lost zone.

## Fuzzers

Each of the 47 ran for ten minutes at 40d0d348, on two cores' worth of idle time. The slowest tried 126,000 inputs. One failed, because [its own limit was wrong](../replaced-tests.md#the-fuzzer-of-a-sessions-frames), and passed ten more minutes once that was mended.

## Leads that were not followed

- By reading, a member with an empty disk that is cut off may endorse a revoked member, and `recover` does not check its caller against the revocations that its survey learns.
- Of 1,500 writers of one key, 785 got `ErrConflict` after a minute. With 300, none did. Beside 520 gateways, lookups took up to 6.3 s for a while after a cut.
- `rule set` once accepted a rule whose nodes were full of other files. By reading, raising a rule can fill disks to 95%, and a drained node is not removed while any range is unreported.
- Five members on starved cores twice had no leader for over a minute. Both scenes passed on quiet cores.
- A drain once made no progress for 70 s, while one voter was cut from both another voter and the only target. A rule that is set inside a range during `range move` once left the named replica in the pieces, although the command succeeded.
