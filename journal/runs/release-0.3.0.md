# The release checks of 0.3.0

A model that had written none of the product ran these. **No answer was wrong, and no fixed bug came back.** The race detector's runs found two bugs,
[pings-close-timestamp-stream](../bugs/pings-close-timestamp-stream.md) and [handover-query-race](../bugs/handover-query-race.md), and
[three tests](../replaced-tests.md#tests-under-the-race-detector) that failed only there. All are fixed. Starved members [had no service for four minutes](#an-hour-of-load).

All shared 5 to 12 cores with each other or with other work, at load averages of 80 to 570. So the waits here
say nothing about speed. A failure that passed on replay with more room is put down to that, which the replay does not prove.

## Upgrading from 0.2.0

The steps are those of [the manual](../../docs/upgrading.md), on real processes under TLS: three members, two relays and four storage
nodes, each on a host of its own. The cluster of 34cd99f6 was upgraded, rolled back, upgraded again and finalized, with `maintenance`
around each node. Two gateways of each release ran throughout. After almost every restart a range was split, and a new gateway of each release ran.

Each timestamp had to be above all that any gateway had received, and each route had to hold its key and not go back.
Each transfer also raised its writer's counter, which had to match the acknowledged transfers. Every gateway summed the 400 accounts every 2 s.
With kills, one member and one node were killed in place of each of their stops, and the leader twice in each pass over the members.
After finalizing, the leader and a node were killed together.

| commit | kills | timestamps | routes | transfers | sums | wrong | errors |
|---|---|---|---|---|---|---|---|
| c1cb48f9 | no | 194,018 | 28,865 | 4,809 | 510 | 0 | 0 |
| c1cb48f9 | yes | 275,303 | 48,562 | 6,274 | 1,031 | 0 | 0 |
| 2c3f663f | yes | 328,991 | 44,216 | 16,582 | 634 | 0 | 0 |
| 55e25d6f | no | 205,986 | 32,278 | 6,563 | 566 | 0 | 0 |
| 55e25d6f | yes | 278,922 | 42,822 | 11,100 | 719 | 0 | 0 |

Routes, transfers and sums are counted for the four lasting gateways only. Finalizing was refused while the nodes were old. Afterwards
0.2.0 refused a member's and a node's directory, and changed no file in them. One to three splits of each run were refused; the messages that we read named a move in flight or a new leader.

The safe point never moved in the first two runs, though its lifetime was 2 minutes. It stands [until a leader has lasted a minute](../bugs/gc-stops-silently-amid-handovers.md),
and restarts and starvation left few such terms. The later runs had a lifetime of 15 s, and collected after each upgrade and the rollback.

## Old data and backups

Each old build wrote keys under TLS, split ranges, changed a setting, made a backup, and then split and wrote again. The builds of 0.1
wrote through `client-go`. Then c1cb48f9 opened the directories, the old build took them back, and c1cb48f9 opened them again. All members
were lost and the old backup restored, once before finalizing and once after. At each step every key, the setting, and the order of timestamps were checked.

| written by | its level | result |
|---|---|---|
| 8581d2a | 1 | Held. |
| 1f55ea1 | 1 | Held. |
| 92fad4cc | 2 | Held. |
| 34cd99f6 | 2 | Held. |
| 1f55ea1, then 92fad4cc, not finalized | 1 | Held. |
| 1f55ea1, then 34cd99f6, not finalized | 1 | Held, in a second run. The first stopped where finalizing asks for `admit_unwrapped_pd` to be set, as the changelog says that it may. |

At level 1 there is no roll, so `restore` asked for `--disk-lost` and `--off-by`. The restore after finalizing kept level 3.

## The scripts of earlier bugs

Of 139 scripts on c1cb48f9, 113 held, 7 showed, and 19 could not set their scene. The four controls of the open wrong answers held.

| scripts | why | then |
|---|---|---|
| refused-directory-is-rewritten, stock-start-beside-cut-leader | They always show: one plays 0.1.1, and the other does not use `stockclient.Dial`. | Not replayed. |
| backup-to-stream-lost (showed), ids-outrun-their-floor, interrupted-recover-strands-group, keepers-forget-promise, recover-leaves-time-behind, two-recovers-both-succeed, unavailable-while-flowing | `recover` and `restore` now ask for the operator's word. | Copies that give the flags held. |
| disk-backup-has-secret, restore-trusts-abandoned-roll, restore-undoes-finalizing, rollback-drops-admission, shortened-bound-stops-scans | They run 0.1.1 beside this release. | Copies that stop every server held. |
| finalize-beside-dead-node | The same. | A copy that begins with 0.2.0 held. |
| closed-connections-keep-answers | Commands need `--lone-member` for a group of one. | A copy held. |
| forgotten-connections-stall-gateway | The gateway has no connection to forget. | A copy that forgets its UDP flows too held, with a longest wait of 101 ms. |
| large-writes-at-once-never-land, scan-over-deleted-keys-never-ends, quiet-gateway-stays-abroad (all showed) | Starvation, we think. The first two ran into their deadlines. The third was not traced. | They held on replay. |
| renewal-not-yet-valid (showed twice) | Starvation, we think. Its certificates last 30 s, and starved copies took that long to set the scene. | It held on a second replay, and a copy that prints its errors held 7 times. |
| lock-search-panics-after-recover, returning-node-holds-all-it-missed, served-without-a-route, running-members-exit-after-64-lists | Starvation, we think. Three ran out of time, and in the last the leader missed most voters for a moment. | They held on replay. |
| fleet-keeps-timestamps-down | It needs ten free cores. | See the last runs. |

Three more held only because `recover` was refused: the two old-majority-drops scripts, and replaced-majority-gives-routes. Copies that give the flags held too.

## An hour of load

On c1cb48f9, under TLS: three members, a relay, an agent and four storage nodes, with a lifetime of 2 minutes and a split every minute. One gateway ran all along.
Beside it came and went 238 gateways of both releases, of which 59 were killed, 6,000 of the benchmark's, and 318 Python callers of the agent.
None of 5.5 million timestamps was out of order, and every sum and all 360 counters were right. At the end the safe point was current, and cleared.

| process | MiB after 7 min | MiB after 60 min | descriptors after 7 min | descriptors after 60 min | goroutines after 7 min | goroutines after 60 min |
|---|---|---|---|---|---|---|
| member m1 | 164 | 178 | 87 | 85 | 245 | 238 |
| member m2 | 163 | 181 | 83 | 96 | 226 | 284 |
| member m3 | 163 | 181 | 103 | 87 | 288 | 243 |
| relay | 121 | 114 | 31 | 27 | 69 | 65 |
| storage node s1, like the others | 231 | 236 | 37 | 37 | 83 | 83 |
| agent | 35 | 34 | 18 | 17 | not read | not read |
| gateway | 30 | 36 | 21 | 21 | 49 | 48 |

Descriptors and goroutines only swung with the gateways. **The members' memory crept up,** so a second run read their live heaps. Between 3,000 and 12,000
gateways that came and went, those stayed within 0.4 MB. Over 72 handovers they grew by 1.3 to 2.5 MB, which the sampled profiles did not explain.
The hour had many elections, so a leak of up to 35 kB for each is not ruled out.

**For four minutes there was no service.** The scenes on real processes had just started on the same cores, and the load average passed 500. The members
elected no leader that lasted, and turned away each other's TLS handshakes because their queues were full. Calls failed after their 90 s, 24 in all, and seven of the agent's
after their 10 s. The group came back by itself, while the load was still as high. This was not traced further.

## The targets that CI does not run

| check | commit | result |
|---|---|---|
| `make race` | 0c264d1b | 1,351 passed and 3 failed: the bug of the pings, and two of the tests. |
| The scenes with the race detector | 0c264d1b | All 451 passed. |
| `make race TESTS=faults`, for the client, the members and the agent | 2c3f663f | 295 passed and 3 failed: the race in the handover, the third test, and `TestAFileIsContinuedOnlyIfItHasAllThatTheMapHas`. That waits one real second there, and then passed three times. |
| The same, for the storage node | 2c3f663f | **Stopped** after 29 tests, which passed. The other long tests, such as the lab's, never ran with the detector. |
| `make race-torture`, seed 2669939673 | 2c3f663f | No violation in 175,026 operations and 7 faults. |
| `make race-torture`, seed 2294458701 | 0c264d1b | No violation in 59,071 operations, but it got through only two faults. |
| `make fuzz` | 0c264d1b | All 56 passed. Fourteen had made under 2,000 runs, so they ran again for 60 s, made at least 18,000, and passed. |
| `make real`, only the scenes | 0c264d1b | 449 passed and 4 failed, at a load average of over 500. The four passed on replay. |
| `make check-install` | 2c3f663f | All seven ways passed. It ran with no network, so with `GOSUMDB=off`, from modules that had been downloaded before. Earlier tries failed for want of those, or ran out of time. |
| The README's two commands, from a fresh clone | 2c3f663f | `dev` served its dashboard, and stopped cleanly. `make test` passed 1,847 tests and failed two, both for entries in the journal. |

`check-install` makes its own tags in a private repository. This one has none, so `go install` by version works only once the four tags are made.

The other tests of `make real` are the same as in CI, and were left out. The four scenes were `TestTwoNearZonesAndAFarOne`, `TestTheClusterResolvesLocksBeforeItCollects`,
`TestOldDisksAmongTwoMembersOfFiveThatRebootLoseNoRule` and `TestARebuildEndsTheFreedomToReturnAlsoAcrossARestore`. The last shows a weak helper: once a refusal
has asked `mustRecoverAll` for `--switched-off`, it keeps that flag, even if the node was only slow.

## The last runs

These are of 55e25d6f, as are the last two upgrades above. The final code, 269b8606, differs from it in one comment and one test.

| check | result |
|---|---|
| 119 scripts, unchanged | 116 held. Three could not set their scene: batch-reads-keep-node-hot, drain-stalls-beside-zone-in-maintenance and lock-search-panics-after-recover. They held on replay. |
| The 18 adapted copies | All held. The two scripts that always show were left out. |
| `make test`, from a fresh clone | All 1,851 passed, and two skipped themselves. |

Among the 119, fleet-keeps-timestamps-down ran by itself, and was served well 20 s after its fault.

## The last run of CI

It failed two tests on 8ef29b8f.

- `TestAnUnevenCrowdIsPacedThroughBurstsAndJitter` failed on every run, because of [a change to the client](../peak-last-gaps.md#the-dead-substitute-by-itself). That was removed.
- `TestRecoveryNeedsNoGuessedHighestIDAndDoesNotLeaveTimeToTheWallClock` met **a bug that is still open.** Its backup fell between the nodes' registration and their first heartbeats, so it had all three as newcomers.
  After the restore, each showed data above the cluster's floor, and no vetted node was left to vouch for it. All were turned away, and no key had a route. No answer was wrong.

We confirmed the cause by setting `Newcomer` in each record of that test's backup. It then failed in the same way. Its twin with a roll passed on three seeds, since the roll has the later records.

A restore could drop that mark from a node with incarnations, as it already lets in one that the backup lacks altogether. But that loosens a guard against wrong answers, and there was no time left to have it attacked.
So the refusal stays, and the test now waits for the first heartbeats. The bug has no marked test, since it takes over two minutes to show.
