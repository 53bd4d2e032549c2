# A second reading of the clients, the commands and the upgrade

A model that wrote none of this code read it, and then tried it on real processes, on three crowded cores. Each run was made once, unless it is now a test.

## What held

| trial | result |
|---|---|
| Release 0.1.1's own `meridian-lab` under TLS and the bank's load: upgrade, roll back, upgrade, finalize, reboot a node and a member, wipe all members, and restore that release's backup. | No wrong answer and no gateway error, in 136,898 timestamps and 882 transfers. The restored group was at level 2. It is now `TestTheUpgradeFromTheLastReleaseAndARestoreOfItsBackup`, which needs `MERIDIAN_LAB_0_1_1`. |
| `client/txn` for 45 s with TLS, and 45 s without. 16% of calls were dropped, lost their answers or came up to 5 s late. Deadlines were random, up to 400 ms. Ranges split, merged and changed leaders, GC was under 2 s behind, and a node was killed every 9 s. | 1,368 updates committed, 3,073 failed, and 46 stayed unknown. Among all those, 652 had needed `TxnStatus`. Every known outcome matched the final keys, and 92 pairs of forward and reverse scans were whole and consistent. The test was not kept, since it is slow and has no seed. |
| Switching `admit_client_go` on after unrecorded reads. | No fault was found, by reading only. |
| `raw convert --start-over`, and a deleted record of progress. | By reading only: both check every copy's key before they write it, and a drop without a record is refused. |

## What did not

| finding | state |
|---|---|
| [former-replica](../bugs/former-replica.md) | open |
| [missed-finalizing](../bugs/missed-finalizing.md) | fixed for one member |
| [operator-believes-revoked](../bugs/operator-believes-revoked.md) | fixed |
| [drop-without-copies](../bugs/drop-without-copies.md) | fixed |
| Octal numbers, and an empty `--spread` ([misread-labels](../bugs/misread-labels.md)) | fixed |

About 40 doubtful command lines were tried. These are still taken without a word, and were left: an empty `--start` or `--end` is no bound, as the
syntax of keys says; `member handover ""` picks any member; `--certs ""` is no TLS; and `raw convert --prefix hex:00` takes those six characters.
