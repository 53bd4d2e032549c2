# What became of the known limits, defaults and loosened tests

A check of commit 92fad4cc, by models, numbered the unsafe defaults (KD), the limits that stood in place of a fix (KL), the loosened tests (KT) and the bugs without a script (KB).
Models made these outcomes too. [Another table](runs/outages-without-a-script.md) has the outages.

| id | what it was | outcome | test or proof |
|---|---|---|---|
| KD1 | PD's unwrapped Go client was served. | Fixed. A new cluster refuses it timestamps, and `stockclient.Dial` dials, marks and wraps. | [unwrapped-pd](bugs/unwrapped-pd.md) |
| KD2 | An upgraded cluster lacks most defences until it is finalized. | Stays, as the price of a rollback. | [Upgrading](../docs/upgrading.md) |
| KD3 | Unknown clients' transactions were served without guards. | Fixed while `client-go` is refused. While it is admitted, a prewrite without `min_commit_ts` is still unguarded. | [unknown-client-unguarded](bugs/unknown-client-unguarded.md) |
| KD4 | With three replicas, two lost disks can lose writes. | Stays. Three replicas are the stated default. | [Recovery](../docs/recovery.md#when-to-keep-five-replicas) |
| KD5 | Servers run without a VM generation counter. | Stays where the hypervisor has none. | [The second reading](runs/second-reading-of-limits.md) |
| KD6 | Nodes could share a certificate name. | Fixed for a live node's name. A node that has been silent for 2 s does not keep its name. | [shared-node-name](bugs/shared-node-name.md) |
| KD7 | `deploy/machine.sh` turned TLS off by itself. | Fixed. It needs `INSECURE=1`. | [machine-script-insecure](bugs/machine-script-insecure.md) |
| KD8 | Keys have no access control, and data is not encrypted. | Stays. Both would be features. | [The threat model](../docs/threat-model.md) |
| KL1 | Two damaged members lost changes that the keepers knew of. | Fixed. | [regroup-ignores-later-roll](bugs/regroup-ignores-later-roll.md) |
| KL2 | A member that is put back with its memory loses changes. | Stays for changes that no roll has covered. | [The second reading](runs/second-reading-of-limits.md) |
| KL3 | `TxnStatus` at another key could say "rolled back". | Fixed. | [status-at-other-key](bugs/status-at-other-key.md) |
| KL4 | `recover` and `restore` lose rules, lifetimes and holds, and then delete by the older ones. | Fixed: deletions wait for `meridian resume --deletions`, unless the roll shows that none is lost. | [recovery-deletes-by-older-rules](bugs/recovery-deletes-by-older-rules.md) |
| KL5 | A replaced majority answered for routes. | Fixed, except with stopped clocks. | [replaced-majority-gives-routes](bugs/replaced-majority-gives-routes.md) |
| KL6 | A node's old disk passes if its notaries forgot too. | Stays. | [The second reading](runs/second-reading-of-limits.md) |
| KL7 | A false `--switched-off` lets two groups serve. | Stays. | [The second reading](runs/second-reading-of-limits.md) |
| KL8 | `range recover` loses writes. | Stays for bytes that only lost disks had. The rest is fixed. | [The second reading](runs/second-reading-of-limits.md) |
| KL9 | Without a roll, slow clocks send timestamps back. | Stays. | [The second reading](runs/second-reading-of-limits.md) |
| KL10 | Stock clients can spoil right answers. | Stays, but a new cluster refuses both. | [The second reading](runs/second-reading-of-limits.md) |
| KL11 | Timestamps stop 30 s after most keepers, if a member is away too. | Open, with no marked test. | [floor-ends-reserve](bugs/floor-ends-reserve.md) |
| KL12 | A power cut that loses two machines needs an operator. | Stays, as a choice. | [The second reading](runs/second-reading-of-limits.md) |
| KL13 | Nodes stop 40 s into an outage of the coordinator. | Stays for writes. Reads of old snapshots look fixable, and no fix was tried. | [The second reading](runs/second-reading-of-limits.md) |
| KL14 | After a demotion, two live members may not serve. | With a roll, they recover by themselves in about 45 s. | [The second reading](runs/second-reading-of-limits.md) |
| KL15 | Losing most notaries pauses a node for 7 to 12 s. | Open, with no marked test. | [notary-seats](notary-seats.md) |
| KL16 | Operators' commands can believe a revoked member without bound. | Open, with a marked test. The fix would stop commands at a group of one, and at a last survivor. | [command-reaches-only-revoked-member](bugs/command-reaches-only-revoked-member.md) |
| KL17 | A boot directory on a disk verified an old disk. | Fixed. | [boot-dir-put-back](bugs/boot-dir-put-back.md) |
| KL18 | Catch-up copies escape the in-flight budgets, and a rack's repair is unseen. | Bounded by shares of the budgets. The rack's repair is still not measured: one try of `bench repair`, with 12 nodes on three crowded cores, had a median of 15 s before any fault, and was stopped. | [catch-ups-escape-bytes-in-flight](bugs/catch-ups-escape-bytes-in-flight.md) |
| KL19 | Five bugs were only written down. | Four are fixed. The collapse after a frozen zone's return was not tried again. | [The tries](runs/outages-without-a-script.md) |
| KL20 | Stock clients stall when their frontend fails. | Stays. | [The second reading](runs/second-reading-of-limits.md) |
| KL21 | One range without a majority stops collection everywhere. | Fixed for values. Each version's key and timestamps stay until the range is back, since its locks may need any of them. | [one-range-stops-all-collection](bugs/one-range-stops-all-collection.md) |
| KL22 | A stolen `store` certificate corrupts its own ranges. | Stays. | [The second reading](runs/second-reading-of-limits.md) |
| KT1 | Many tests of old disks had moved to format level 1. | Partly mended. Sixteen scenes of `store` run at both levels, and most others test guards that level 2 replaces on purpose. The 23 in `safety` were tried once at level 2: 11 passed, 9 were cut short, and 3 failed untraced, with no wrong answer reported. Those of `drill` were not tried. | `TestScenesOfLevel1PassAtLevel2`, [the record](replaced-tests.md#the-last-loosened-tests), and [the review](replaced-tests.md#a-review-of-the-loosened-tests) |
| KT2 | The check gives two rebooted voters 45 s, and recoveries 75 s. | Stays: the faster service was removed on purpose. | [small-groups](small-groups.md), [second-recovery](bugs/second-recovery.md), and [a second reading](replaced-tests.md#the-promise-check) |
| KT3 | A member that is put back with its memory may lose commits. | Stays: no server can pass the old test. | [The proof](bugs/memory-rolled-back.md). The dropped case [is back](bugs/restart-hides-terms.md). |
| KT4 | The test of a suspended cluster went, and another gained two nodes. | Stays, weaker only for a false `--switched-off`. | `TestASuspendedRangeThatNothingCouldStopIsNotRebuilt` demands a refusal in both scenes ([the record](replaced-tests.md#changes-that-came-with-the-new-ban-check)). |
| KT5 | No test covers the faults of an admitted `client-go`. | Removed on purpose: the promises do not cover that client. | See [the record](replaced-tests.md#the-last-loosened-tests). |
| KT6 | Tests of a lost zone run `recover` and `node remove`. | Removed on purpose. A test of a zone that is only cut off went too, and its checks of writes have no successor. | [Why](double-failures.md#taken-back), and [the review](replaced-tests.md#a-review-of-the-loosened-tests) |
| KT7 | One or two rebooted voters may wait for an operator. | Removed on purpose; the tests on real processes are now read too, and as strict about answers. | `TestAnOnlyVoterThatHasRebootedSaysHowToGoOn`, `TestACopyOfAnOnlyVoterGivesNothing` ([why](small-groups.md)) |
| KT8 | A new Raft leader gets 180 ms, not 30. | Restored at level 1; longer on purpose at level 2. | `TestAFrozenLeaderIsReplacedInAFewRoundTripsEvenInAnIdleGroup` |
| KT9 | Several mutants remove two safeguards at once. | Mended: each safeguard must also pass its test alone. | `TestEachMissingRuleIsCaught` ([the record](replaced-tests.md#the-last-loosened-tests)) |
| KT10 | The simulator lets timestamps lead by 10 s after any recovery. | Mended: no recovery has that allowance, and the storms pass. | `TestHardStorms`, `TestRollStorms` ([the record](replaced-tests.md#the-last-loosened-tests)) |
| KT11 | Twelve tests meet less contention, and CI runs neither `make race` nor `make check`. | Still so: CI would be flaky, or far longer. | [quick-tests](quick-tests.md), and [the record](replaced-tests.md#the-last-loosened-tests) |
| KT12 | The test of payments in 2+2+1 had a gentler load. | Fixed earlier. | `TestPaymentsGoOnThroughTheLossOfAZone/2+2+1` [has its first form](replaced-tests.md#payments-beside-a-far-zone). |
| KT13 | The test of what `client-go` is told of a lost commit was expected to fail. | Fixed earlier. | `TestClientGoIsNotToldThatALostCommitWasRolledBack` has no mark ([the bug](bugs/client-go-status-after-rebuild.md)). |
| KT14 | Tests of pausing relays, early repair and old tombstones demand less. | Stricter for relays and early repair; the tombstone test stays, since finalizing is refused in its scene. | `TestNoLengthOfPauseHoldsARequestUpForLong`, `TestASlowSurvivorShortensTheWaitToATenth`, [old-tombstone](bugs/old-tombstone.md) |
| KT15 | The whole benchmark's test plays no fault. | Restored. | `TestTheCommandPlaysEventsOnARealGroup` |
| KT16 | The upgrade from the real 0.1.1 skipped itself in CI. | Fixed earlier. | `TestTheUpgradeFromLevel1AndARestoreOfItsBackup` [builds it from the history](replaced-tests.md#tests-that-skipped-themselves). |
| KT17 | Tests skipped themselves after an election, without privileges, or on few cores. | Fixed earlier; skipped subtests are now printed too. | `TestASkipIsGivenWithItsReason`. In CI a lack of privileges fails, and mutants run by name. |
| KT18 | One test never reaches its safeguard, and many mutants counted any failure. | The mutants were fixed earlier; the test has a successor. | `TestCopyDoesNotGiveARolledBackNodeItsOldVote` ([the audit](regression-tests.md)) |
| KB3 | `range move` removed the wrong replica if the leading member died mid-move. | Fixed. | `TestASuccessorWithoutAHandoffDropsTheNamedReplica`; [the entry](bugs/failover-forgets-named-leaver.md) |
| KB9 | A stolen `store` certificate can take keys without a route. | Stays. `TestAFalseRouteDestroysNothingAndCanBePurged` gets such a route in, and `TestUnderTLSACopyNeedsRoutesThatNameBothEnds` such a copy. To refuse the copy [left an honest range unserved](bugs/unordered-copy.md). | [The threat model](../docs/threat-model.md) |
| KB10 | That thief can halt collection, hide locks, or fill the copy slots. | Stays, and no fix was tried. In unit tests, one replica's word cleared keys of which another had reported a lock, and one sender took all eight slots. A halted search now keeps only keys and timestamps (KL21). Real processes were not tried. | [The threat model](../docs/threat-model.md) |
| KB11 | It can leave 62,500 replicas on a node. | Stays. In a unit test, the allowance gave one name 62,499 in a day. Their memory was not measured. | [split-flood](bugs/split-flood.md) |
| KB12 | Two locks that name each other stop all collection. | Reproduced in a unit test, and fixed. The forced handovers of KB12 were not examined. | [circle-of-locks-stops-gc](bugs/circle-of-locks-stops-gc.md) |
| KB13 | Two stolen `store` certificates can delete a last copy. | Stays, by design. On nodes in one process, two names' word had a replica with no partner left destroyed, and one name's did not. | [The threat model](../docs/threat-model.md) |
| KB30 | `status` called timestamps unavailable while they flowed. | Fixed. | [unavailable-while-flowing](bugs/unavailable-while-flowing.md) |
| KB31 | `status` said HEALTHY while a range had a voter too many. | Fixed. | `TestASurplusIsShownAndExplainedAmidARequestedMove`, `TestRandomOrders`; [the entry](bugs/healthy-with-extra-voter.md) |
| KB32 | Under overload, timestamps lagged the clock by over 5 s. | Not tried. | [The run](runs/promise-check-of-routes-and-zones.md) |
| KB33 | `status` says HEALTHY while a capped or cut link slows payments. | Not fixed, and not run again. Every key is served in both cases, within what the link carries. A warning would need probes of links that nothing watches. The manual now says what HEALTHY leaves out. | [The leads](leads.md), [one-cut-link](bugs/one-cut-link.md) |
| KB34 | `range move` called a completed move abandoned. | Two ways to it are fixed. The run that showed it was not traced. | `TestAMoveThatEndsAfterAFailoverIsNotCalledAbandoned`; [the entry](bugs/move-misreported.md) |
| KB35 | `range list` could show overlapping ranges, and a refused `member remove` hid that it had moved the lead. | The list is fixed. The lead can still move, but the command says so and exits with 1. | `TestAListHasNoRangesThatOverlap` ([list](bugs/http-list-overlap.md)), `TestARefusedRemovalSaysWhetherItHasMovedTheLead` ([removal](bugs/replace-exit-code.md)) |
| KB41 | `TestASuddenQueueAtAPacingFrontendIsNotFed` fails with `-seed 4`. | A real regression, and fixed. Two seeds of 150 still fail, where 47 did. | `TestASuddenQueueIsNotTakenForSilence` ([the bug](bugs/queue-taken-for-silence.md)) |
| KB42 | The independent check failed 8 scenarios. | Not run whole again. | [The tries](runs/outages-without-a-script.md) |
| KB43 | Simulator seeds do not repeat under overload, and `lost-primaries` once stuck. | Not reproduced, and not fixed. The second half was not tried. | [the tries](storage-simulator.md#seeds-that-did-not-repeat) |

## Leads

[A check of the leads](runs/check-of-the-leads.md) has a row for each, and says which were not examined. These have been settled since.

| what it was | outcome | test or proof |
|---|---|---|
| The drain of an empty node was accepted although it was the only target of a repair or another drain. | Fixed. Not covered: a target for ranges that are only short of their rule, or on nodes that it excludes. | `TestAnEmptyNodeIsNotDrainedWhileItIsTheOnlyTarget`; [the entry](bugs/drain-accepted-without-room.md) |
| Rules that fit singly, but not together, were accepted. | Fixed. | `TestRulesMustFitTogether`; [the entry](bugs/drain-accepted-without-room.md) |
| `drain --dry-run` of a removed node said that it fits. | Fixed. | `TestTheDryRunRefusesARemovedNode` |
| A repair whose only target is cut off from the range's leader might never end. | Fixed earlier. | `TestOneCutLinkStopsNoDrainAndNoRepair`; [the entry](bugs/drain-never-ends-beside-cut-link.md) |
| `evict-leader-scheduler` cut a maintenance of 8 hours to one. | Fixed. | [The entry](bugs/eviction-shortens-maintenance.md) |
| `maintenance start` waits during a pause. | It still waits, since a pause holds all new moves. The command, `status`, a metric and an alert say why. | [The entry](bugs/waits-not-told.md) |
| A `repair_wait` of over 29 years overflowed. | Reproduced and fixed. | [The entry](bugs/repair-wait-overflows.md) |
| Just after an election, maintenance counted on a keeper that no member could call. | Reproduced and fixed. | [The entry](bugs/maintenance-just-after-election.md) |
| Drains and balancing drop a briefly absent replica, and break a hard spread. | Fixed for spreads, zones' counts, maintenance and pauses. Otherwise a copy under way still replaces a replica that is down, so that three stay live. | `TestAMoveDropsItsOwnLeaverBesideAnAbsentReplica`; [the entry](bugs/move-replaces-wrong-replica.md) |
| A rule raised during maintenance broke a hard spread. | Fixed. | `TestARaisedRuleKeepsItsSpreadFromAnAbsentReplica`; [the entry](bugs/raised-rule-breaks-spread-in-maintenance.md) |
| Lowering five replicas to three stalled beside maintenance. | Fixed. It still waits if every safe removal would break a hard spread. | `TestALoweredRuleIsMetBesideMaintenance`; [the entry](bugs/raised-rule-breaks-spread-in-maintenance.md) |
| `range split --key` reported success after any split of its range. | Fixed. | `TestAnotherChangeOfTheRangeDoesNotPassForTheOneAskedFor`; [the entry](bugs/split-reports-another-split.md) |
| A repeated `raw convert` after `raw drop` brought deleted keys back. | Fixed. | [convert-after-drop-revives-keys](bugs/convert-after-drop-revives-keys.md) |
| A plain renewal made servers trust a retired authority again. | Fixed. | [renewal-retrusts-retired-authority](bugs/renewal-retrusts-retired-authority.md) |
| A node that could not make its next log panicked, and never said why. | Fixed. | [node-panics-without-inodes](bugs/node-panics-without-inodes.md) |
| Odd names, doubtful sizes and a few other slips were taken without a word. | Fixed. | [slips-still-accepted](bugs/slips-still-accepted.md) |
| After its marker was deleted, a member took a plain restart for a reboot. | Fixed. | [emptied-boot-dir-costs-recovery](bugs/emptied-boot-dir-costs-recovery.md) |
| A storage node that was paused while all members were replaced does not find the new ones. | Fixed. | [frozen-node-misses-new-members](bugs/frozen-node-misses-new-members.md) |
| Among over 15 nodes, a restore never asks a newer keeper. | Reproduced, and fixed. | [newer-keeper-never-asked](bugs/newer-keeper-never-asked.md) |
| `takeMissed` drops claims beyond 30 keepers. | Reproduced in a unit test, and fixed. | [newer-keeper-never-asked](bugs/newer-keeper-never-asked.md) |
| After a restore, a copy of a node that the backup has as stopped might evict that node. | Not reproduced, in one more run on real processes, with the node's own calls to the members cut. The copy waited, and then joined empty. No read was stale. | None |
| An interrupted `restore` advises naming running nodes. | Reproduced, and fixed. | [interrupted-restore-blames-running-nodes](bugs/interrupted-restore-blames-running-nodes.md) |
| A restore revives a silence that had ended. | Reproduced, and fixed. | [restore-revives-silence](bugs/restore-revives-silence.md) |
| `DB.GC` ends live transactions before it learns of a hold, or that its certificate is refused. | Fixed. | [gc-commands-unguarded](bugs/gc-commands-unguarded.md) |
| `hasDeadlines`: frequent handovers stretch the lifetime. | Fixed earlier: at most an eighth of a term, or 2 s, goes uncounted. | [TestShortTermsCountTowardsTheLifetime](../internal/placement/autogc_test.go) |
| The advice for `gc-held` does not free a lock of `Txn.Lock`. | The advice was rewritten. No test checks its wording. | [circle-of-locks-stops-gc](bugs/circle-of-locks-stops-gc.md) |
| A node ends only 10 to 20 undecided transactions a second at another. | Read, not run. It stays: the limit bounds what a stolen certificate can write, and `gc-held` names such a lock. | [maxExpiriesPerS](../internal/store/primary/asking.go) |
| `gc hold` takes a timestamp in 2187, and `gc set --max-hold 0s` asks nothing. | Both fixed. | [gc-commands-unguarded](bugs/gc-commands-unguarded.md) |
| A stale replica stayed awake beside a cut link. | Fixed. A range that splits or merges during the cut can still stay awake. | [stale-replica-stays-awake](bugs/stale-replica-stays-awake.md) |
| A copy kept a mistyped rate. | Fixed. | [raised-budget-ignored](bugs/raised-budget-ignored.md) |
| A range that shrank unseen kept its old route. | Fixed, unless two removed voters miss their removal. | [only-replica-gets-no-route](bugs/only-replica-gets-no-route.md) |
| A range that is read in batches was split at its edge. | Fixed, for writes and scans too. | [batch-reads-keep-node-hot](bugs/batch-reads-keep-node-hot.md) |
| A restore after the members' certificates had expired forgot a revocation. | Fixed. | [entry](bugs/expired-signer-forgets-revocation.md) |
| A group that had grown since its backup did not form. | Fixed. | [entry](bugs/restore-of-older-group-never-forms.md) |
| `restore` found its directory locked only after the keepers had promised. | Fixed. | [entry](bugs/restore-locks-directory-late.md) |
| A rebuild at level 1, after a restore had undone finalizing. | Shown, and fixed. | [entry](bugs/rebuild-overlooks-forgotten-notaries.md) |
| False sentences and misleading messages about recoveries. | Fixed. | [entry](bugs/operators-told-what-is-not-so.md) |
| After a restore, `gc hold` accepted a collected snapshot. | Reproduced, and fixed where the latest roll is found. | [entry](bugs/hold-of-collected-snapshot.md) |
| Beside named keepers, slow clocks send timestamps back. | Reproduced. Fixed if most machines are keepers that have not restarted, and otherwise open, with a marked test. | [entry](bugs/named-keeper-beside-slow-clocks.md) |
| Keepers that one recovery named mislead the next. | Reproduced, also with three. Open, with a marked test. | [entry](bugs/named-keepers-mislead-next-recovery.md) |
| `recover` does not check its caller against the revocations that it learns. | Reproduced. Open, with a marked test. | [entry](bugs/revoked-admin-recovers-stale-member.md) |
| The proof of a log after a power cut hears only a bare majority of the keepers. | Read, not run. It stays: to be misled takes more damaged members than the promises allow, and an old keeper too. That looks like a power cut beside a dead keeper, which must need no operator. | [The promises](../docs/promises.md#what-cannot-be-detected) now say so. |
