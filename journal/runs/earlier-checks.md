# The checks of releases 0.1.0 and 0.1.1

A **control** is a violation that is planted in the record on purpose, to show that the check would find it. The first fourteen runs
are of release 0.1.1 as it was being fixed. The others are older, and did not provoke the faults behind the known issues.

| run | commit | faults | checked | violations |
|---|---|---|---|---|
| [Check of every promise](promise-check.md), 129 scenarios in one run, seed 6877561 | f81739d | 1,907 | 4.1 million timestamps and 1,051,505 writes, against all [96 promises](../../check/PROMISES.md); 4,957 controls caught | 21 promises, in 13 scenarios, and 75 held. Twelve of those scenarios provoke [known issues](../../docs/known-issues.md). In one, a whole cluster that was suspended, and replaced, [**lost 22 acknowledged raw writes**](../bugs/suspended-range.md). In the thirteenth, service [resumed 4.1 s after a reboot](promise-check.md#the-slow-reboot-in-run-13) on an overloaded machine, where the limit is 2 s. |
| [Check of every promise](promise-check.md), 123 scenarios in one run, seed 115618056 | 8c3ead0 | 1,896 | 5.1 million timestamps and 1,167,785 writes, against all [96 promises](../../check/PROMISES.md); 4,520 controls caught | 19 promises, in 11 scenarios, and 77 held. All of those scenarios provoke [known issues](../../docs/known-issues.md). In one, a whole cluster that was suspended, and replaced, [**lost 124 acknowledged raw writes**](../bugs/suspended-range.md). |
| [Check of every promise](promise-check.md), 123 scenarios in one run, seed 172525917 | 2a52ab3 | 1,854 | 3.8 million timestamps and 997,611 writes, against all [96 promises](../../check/PROMISES.md); 4,520 controls caught | 19 promises, in 11 scenarios, and 77 held. All of those scenarios provoke [known issues](../../docs/known-issues.md). In one, a whole cluster that was suspended, and replaced, [**lost 92 acknowledged raw writes**](../bugs/suspended-range.md). |
| [Check of every promise](promise-check.md), 122 of 123 scenarios in one run, seed 24833389 | 326690a | 1,758 | 3.2 million timestamps and 893,862 writes, against all [96 promises](../../check/PROMISES.md); 4,443 controls caught | 19 promises, in 12 scenarios, and 77 held. Ten provoke [known issues](../../docs/known-issues.md), and two [failed in their set-up](promise-check.md#the-other-failures-of-run-10) on an overloaded machine. One of those was run again, and broke three more: a whole cluster that was suspended, and replaced, [**lost 93 acknowledged raw writes**](../bugs/suspended-range.md). |
| [Check of every promise](promise-check.md), 108 scenarios in one run, seed 45275 | 803697f | 1,670 | 3.0 million timestamps and 855,666 writes, against all [96 promises](../../check/PROMISES.md); 3,667 controls caught | 23 promises, in 14 scenarios, and 73 held. Seven provoke [known issues](../../docs/known-issues.md), and one of those **lost 110 acknowledged raw writes**, as in the next row. In one, a node [was repaired during its maintenance](promise-check.md#repair-in-maintenance). Six failed for [an overloaded machine or their set-up](promise-check.md#the-other-failures-of-run-9). [New scenarios](promise-check.md#the-scenarios-that-were-added-in-run-9) then broke two more for `client-go`: service in an outage, and safety from a thief if it is not guarded. |
| [Check of every promise](promise-check.md), 108 scenarios in one run, seed 152192 | 5dac505 | 1,814 | 4.9 million timestamps and 1,126,329 writes, against all [96 promises](../../check/PROMISES.md); 3,745 controls caught | 17 promises, in the 7 scenarios that provoke [known issues](../../docs/known-issues.md), and 79 held. Ranges that were suspended whole, and rebuilt, [**lost 126 acknowledged raw writes**](../bugs/suspended-range.md) of a client other than `client-go`. One promise that held, service in an outage, was [not kept for `client-go`](promise-check.md#what-run-8-cannot-see), which the check did not yet judge. |
| [Ten new scenarios of the next check](promise-check.md#the-scenarios-that-were-added-in-run-7), seed 13528 | 4e5fb1b | 177 | The 7 promises that had no scenario, and more of 6 others; 325 controls caught | In 2 scenarios. Ranges that were suspended whole with their clocks, and rebuilt, **lost 128 acknowledged raw writes**, which is [a known issue](../bugs/suspended-range.md). A restore [forgot a removed member's name](promise-check.md#a-name-that-a-restore-forgets). |
| [Check of every promise](promise-check.md), 98 scenarios in one run, seed 1876805820 | 4e5fb1b | 1,500 | 3.4 million timestamps and 844,088 writes, against 84 of [96 promises](../../check/PROMISES.md); 3,215 controls caught | 22 promises, in 13 scenarios, and 62 held. Six of those scenarios provoke [known issues](../../docs/known-issues.md), and five failed while [the machine's disk stalled](promise-check.md#the-disk-in-run-7). One had slow reboots, and in one a handshake [missed a renewed certificate](promise-check.md#a-handshake-that-misses-a-renewal). No acknowledged write was lost, beyond what `range recover` had listed. |
| [Check of every promise](promise-check.md), 98 scenarios in one run, seed 3097479914 | 6081c74 | 1,566 | 3.8 million timestamps and 941,445 writes, against 89 of [96 promises](../../check/PROMISES.md); 3,323 controls caught | 15 promises, in 7 scenarios, and 74 held. Six of those scenarios provoke [known issues](../../docs/known-issues.md). In the seventh, the first timestamps after a pause of all members were [45 s behind the clock](promise-check.md#old-time-after-a-late-election), but in order. No acknowledged write was lost, beyond what `range recover` had listed. |
| [Check of every promise](promise-check.md), 87 scenarios in one run, seed 106566182 | f963405 | 1,335 | 2.7 million timestamps and 827,242 writes, against 84 of [96 promises](../../check/PROMISES.md); 2,734 controls caught | 22 promises, in 12 scenarios: the six of the next row, and six that were slow or far from the clock, on [a starved machine whose clock was stepped](promise-check.md#the-machine-in-run-5). No acknowledged write was lost, beyond what `range recover` had listed. |
| [Check of every promise](promise-check.md), 87 scenarios in one run, seed 770125 | f963405 | 1,539 | 5.0 million timestamps and 1,090,264 writes, against the same promises; 2,740 controls caught | 14 promises, in the 6 scenarios that provoke [known issues](../../docs/known-issues.md). After one of those, [a member took no more entries](promise-check.md#a-member-with-a-forked-log). No acknowledged write was lost, beyond what `range recover` had listed. |
| [Check of every promise](promise-check.md), 87 scenarios in one run, seed 230548735 | 523d686 | 1,582 | 5.0 million timestamps and 1,077,185 writes, against 84 of [96 promises](../../check/PROMISES.md); 2,739 controls caught | 15 promises, in 7 scenarios. Six of those provoke [known issues](../../docs/known-issues.md), of which four give wrong timestamps. The seventh [took a move in flight for a repair](promise-check.md#held-repair-in-run-3). No acknowledged write was lost, beyond what `range recover` had listed. |
| [Check of every promise](promise-check.md), 87 scenarios in one run, seed 987850648 | 30c3006 | 1,449 | 3.1 million timestamps and 776,540 writes, against the same promises; 2,573 controls caught | 20 promises: from the same known issues, two bugs that have been fixed since, and one slow reboot. Two scenarios did not end. |
| [Check of every promise](promise-check.md), 69 scenarios in one run, seed 1057141788 | 5c993f7 | 1,182 | 2.3 million timestamps and 584,543 writes; 2,179 controls caught | In 6 scenarios: one known issue, two bugs that have been fixed since, one slow reboot, and two that needed a change of the check. |
| [Independent check](independent-check.md#the-run-with-seed-8), 39 scenarios in one run, seed 8 | ddba08b | 1,532 | 4.8 million timestamps and 1,015,757 writes, against P1 to P9; 766 controls caught | 0 |
| [Independent check](independent-check.md#the-runs-with-seed-5), 37 scenarios in one run, seed 5 | 9242bfc | 1,553 | 4.5 million timestamps and 1,002,449 writes, against P1 to P9; 653 controls caught | 0. A run just before had one false "unavailable" from `status`. |
| [Independent check](independent-check.md#the-run-after-the-last-fixes), 37 scenarios in one run, seed 4 | 294ebf8 | 1,517 | 4.5 million timestamps and 1,008,267 writes, against P1 to P9; 653 controls caught | 0 |
| [Independent check](independent-check.md#the-runs-after-the-ban-check), 37 scenarios in several runs, seed 3 | d05e2f1, acaac6e and 20db1c3 | 1,484 | 3.3 million timestamps and 727,977 writes, against P1 to P9; 653 controls caught | 0 |
| [Independent check](independent-check.md#the-runs-for-issues-13-to-16), 33 scenarios, seed 3 | e0f8b74 | 1,212 | 1.5 million timestamps and 503,596 writes, against P1 to P9; 579 controls caught, and 2 planted nothing | 0 of safety; one reboot took 5.2 s. A run just before had a stock client stuck after `range recover`. |
| [Independent check](independent-check.md), 25 scenarios, seed 3 | 0ec8dcc | 710 | 1.4 million timestamps and 505,388 writes, against P1 to P9; 411 controls caught | 0 |
| [Torture](../torture.md), 10 minutes with TLS, seed 41 | 668c996 | 40 | 2.4 million operations | 0 |
| [Independent check](independent-check-a3ea655.md), from the documents alone | f369e76, the earlier version | 1,447 | 3.0 million timestamps, and all of P1 to P7; 21 of 21 controls caught | 0 |
| [Full size](full-size.md), 104 machines | f369e76, the earlier version | 15 phases | 1.35 billion timestamps, 180,740 transfers, 513,752 commands | 0 |
| [Torture](../torture.md), an hour under the race detector | f369e76, the earlier version | 1,515 | 12.4 million operations | 0 |
| Group simulator, 100,000 seeds | f369e76, the earlier version | | 115 million answers, 487,027 leaderships | 0 |
| Placement simulator, 5 scenarios of 20 seeds | f369e76, the earlier version | | every step | 0 |

The earlier version's runs drew too few kinds of fault: that commit repeated timestamps and lost writes in cases that
[the journal](../rejoining.md) lists. In an earlier run a stock client stalled for over 15 s in its own kernel's back-off, which is not fixed and may recur.
