# A check of the leads

This was an independent check of commit 25aa22c0, by a model. [The outcomes](../outcomes.md) say what has been fixed since.
A source is a section of [the leads](../leads.md), or the subject of one of the checks of 92fad4cc.

The machine's load was 80 to 340 throughout. "Entry only" means that the journal's account of the fix was read, and not its code. Fixes are untried.

| source | the lead in a few words | outcome |
|---|---|---|
| clients | `evict` switches the feed off until the next poll | by reading, still possible (`routeCache.evict` still raises `neededPoll`, now only if the table lacks that route. Whether it can last was not shown. Fix: a floor for that span alone) |
| clients | A Client's Router waits 7.6 s for a relay | by reading, still possible (client/detour.go:226 still waits out `rosterPeriod`, 8 s. Fix: skip the wait if no member has ever answered) |
| clients | `Issue` replaces another role's directory | by reading, no longer possible (entry only: cert-issue-overwrites-other-role) |
| clients | `reload` takes another name | by reading, no longer possible (`Identity.checkSuccessor`) |
| clients | `cert revoke --wait` asks no relay | by reading, still possible (`endorsers` lists members and nodes only, by the design in revocation/spread.go. Fix: say so in the message) |
| clients | Not tried: frames, limits, 50,000 connections, idle time, lapses, `--trust-relays`, `Polled`, store certificates | not examined |
| guards | A rule's name has no limit | shown (a name of 100,000 bytes was accepted, once; no script, and the loss of the majority was not tried) |
| guards | Member `..`, a name of 70,000 bytes, address 0.0.0.0 | shown (slips-still-accepted) |
| guards | A budget of 0.5 stores 0 | tried and held (refused with exit 2, once) |
| guards | `100Mb` is megabytes | shown (slips-still-accepted) |
| guards | `gc hold` in 2187 | shown (slips-still-accepted) |
| guards | Full members use all of 256 descriptors | not examined |
| guards | `unreachableWaits*RepairWait` overflows | shown (once, no control and no script: with repair_wait=300000h and rack_wait=10s, a node cut from the members was replaced after 15 s. planner/repair.go:157; cap the setting. `forever` is refused) |
| guards | A follower's forwarded HTTP connections are not counted | by reading, still possible (`Dialer.HTTP` has no `MaxConnsPerHost`. Fix: set one) |
| guards | Dead neighbours fill a UDP send buffer | not examined |
| place | `spoilsMaintenance` and `CheckLoss` ignore cut links | by reading, no longer possible (entry only: maintenance-beside-cut-link; `CheckLoss` is unchanged on purpose) |
| place | Drains and balancing drop a briefly absent replica | by reading, still possible (`voterToRemoveBeside` still ranks `missed` before `meant`, as in the open move-replaces-wrong-replica. Fix: wait for a voter that may return) |
| place | Keepers leave out nodes in maintenance | by reading, no longer possible (`choose` and `standIns` in roll/keepers.go) |
| place | A rule raised during maintenance breaks a hard spread | shown (raised-rule-breaks-spread-in-maintenance) |
| place | Five replicas to three stalls beside two nodes in maintenance | tried and held (1 run, one range: it had three voters within 40 s) |
| place | A repair whose only target is cut from the leader never ends | tried and held (1 run: repaired in 15 s, with repair_wait=10s) |
| place | `CheckDrain` skips the check of room for an empty node | by reading, still possible (planner/check.go returns at `d.Replicas == 0`. Fix: only if no repair or drain waits) |
| place | Rules that fit singly, but not together | by reading, still possible (`checkRule` judges one rule. Fix: with the open drain-accepted-without-room) |
| place | `maintenance start` waits during a pause | shown (once, no script: it waited all 40 s, but says "planning is paused: resume it to go on") |
| place | `range split --key` succeeds after any split | shown (split-reports-another-split) |
| place | `drain --dry-run` of a removed node fits | shown (once, no script) |
| place | `evict-leader-scheduler` shortens a maintenance | shown (slips-still-accepted) |
| place | Not tried: TLS, full disks, heat, budgets | not examined |
| record | A group keeps its own network congested | not examined |
| record | No route for 8 s after a recovery, while called served | by reading, no longer possible (entry only: served-without-a-route covers the status; the 8 s were not examined) |
| record | Routes wait 5.6 and 6.7 s with slow syncs, or without TCP | not examined |
| record | The feed's date stood for 10.3 s | not examined |
| record | Not tried: thieves, memory rollbacks, DNS, floods, a lossy rebuild | not examined |
| reports | An emptied boot directory makes a crash a reboot | shown (emptied-boot-dir-costs-recovery) |
| reports | A node cannot restart with a full boot directory | shown (once, no script: it refuses with a clear message) |
| reports | A frozen node does not find replaced members | shown (frozen-node-misses-new-members) |
| reports | Closing after a large commit leaves locks | by reading, still possible (`closePatience` is still 1 s; readers resolve the rest. Fix: wait while cleanups make progress) |
| reports | `backup -` writes a file `-` | shown (once, no script) |
| reports | Not tried: exhausted inodes | shown (node-panics-without-inodes) |
| reports | Not tried: merges on full disks, corruption on the wire | not examined |
| rescue | A second restore trusts an abandoned roll | by reading, no longer possible (`Survey.isAbandoned`, recovery/roll.go) |
| rescue | A rebuild, or a 0.1.1 node, after a restore undid finalizing | by reading, still possible (only by the journal's restore-undoes-finalizing: the leader finalizes again, but not while a member or node is away, which is when one rebuilds. Not staged. Fix: judge rebuilds by the nodes' level) |
| rescue | Purge numbers restart after a recovery | by reading, no longer possible (`Copy.Apply`, with a purge numbered by the generation; `TestAPlanOutranksThePurgesThatItsLogLacks`) |
| rescue | An old route after `range purge --key` | by reading, no longer possible (entry only: purge-by-key-leaves-piece; `Map.Forget` still clears all tombstones, which R1 allows) |
| rescue | A restore forgets a revocation that the roll lacked | by reading, no longer possible (entry only: restore-forgets-revocation, by its status and docs/recovery.md) |
| rescue | A copy evicts a running node after a restore | not examined (suspects has 4 runs that held; `mayBeRunning` still needs `End == 0`) |
| rescue | The backup's silences let `node remove` pass | shown (restore-revives-silence) |
| rescue | `Convert` does not look at the copies | by reading, no longer possible (`countLostCopies`, rawkeys/convert.go) |
| rescue | `backup --data` prints the same time for two logs | by reading, no longer possible (entry only: disk-backups-look-alike; a live backup was seen to print its position) |
| rest | A repair at a tenth of its rate | by reading, still possible (`throttle.allowed` still applies `trialSlowShare` after the floor. Fix: the sentence in the guide) |
| rest | `status` blames a member for a cut between followers | shown (once, no script: each follower says "no answer from" the other, and only the leader names the link) |
| rest | A certificate's warning comes late | by reading, still possible (`recheckCertificate` is still 10 minutes. Fix: shorten it) |
| rest | `range recover` is silent for 55 s | by reading, still possible (`giveOrders` still sets no timeout of its own; `attempt.call` was not read. Fix: print progress) |
| rest | A merge's source stays frozen while the target's replica lags | not examined (only the entry cut-link-keeps-merge-frozen was read) |
| rest | Batched writes and scans split badly | not examined (batch-reads-keep-node-hot is open) |
| rest | Not tried: a hung disk amid a merge, DNS, etcd calls, forgeries | not examined |
| store | A keeper's batch is lost unseen | by reading, no longer possible (`Keeper.write` moves a marker, and answers carry `HasOldDisk`; a reboot erases that marker) |
| store | `parseLog` takes many zeroed lines for one torn write | by reading, still possible (member/disk.go: zeros have no newline. It needs a reboot and a second damaged member, which the promises exclude. No fix needed) |
| store | `successor` and `handOver` ignore unapplied log | by reading, still possible (`successor` asks only `mayLead`. By the journal, a lagging follower asks for no votes and gets no transfer, so it should cost a turn. Not staged) |
| store | 16 MiB for each leader of a dead follower, unbounded | by reading, no longer possible (entry only: returning-node-holds-all-it-missed: `unloadLogs`, at 64 MiB in all) |
| store | A node whose flushes fail hangs | by reading, no longer possible (`exitOnFaults`, engine/faults.go. But see node-panics-without-inodes) |
| store | A full log is answered with NotLeader | by reading, still possible (`node.propose` in apply.go maps every refusal to it. Fix: answer "busy") |
| store | A cut of 140 s leaves links dead | tried and held (`CUT=140` of dead-node-connection-not-redialled, 1 run: writes went on after 0 s) |
| store | Not tried: errors amid a copy, split or merge; TLS; level 1 | not examined |
| stress | Overload ends in no service | not examined |
| stress | A frozen zone stalls gateways for 6 s | not examined |
| stress | Five members with syncs of 900 ms stop for 5 s | not examined |
| stress | Nothing paces relays by a member's queue | not examined |
| stress | `detours.search` opens tunnels in an outage | by reading, no longer possible (entry only: fleet-keeps-timestamps-down: a large fleet opens none) |
| stress | Members cannot connect beyond a round trip of 500 ms | not examined |
| stress | Retries are copied to TCP in a stall | not examined |
| stress | `fleetBackoff` goes by messages | by reading, no longer possible (it goes by `Fleet.TurnGap`, the size of the fleet) |
| stress | Not tried: pauses of transfers, many ranges, memory growth | not examined |
| suite | A request grows eightfold uncharged | by reading, no longer possible (`meteredCall.decoded` charges all of `protolimit.Overhead`) |
| suite | An answer's buffer is larger than its charge | not examined (the pool still has powers of two; the charge was not read) |
| suite | `checkBalancing` sees only 40 decisions | not examined |
| suite | The erased count is only in memory | by reading, still possible (`reclaimErased`; collected-space-stays admits it. Fix: store it with the replica) |
| suite | A failed compaction counts as done | by reading, still possible (`reclaimer.add` drops the error, though `BackgroundError` now ends the process, except for EMFILE. Fix: repeat it) |
| suite | `drain` keeps started jobs | by reading, no longer possible (`clear(due)` in workgate/gate.go; the other two queues were not read) |
| suspects | KB4's other corners | not examined (needs a live snapshot) |
| suspects | KB7, a sliver amid a merge | not examined |
| suspects | A rebuild after restore-undoes-finalizing | not examined (see the row of rescue) |
| suspects | `RaiseSafePoint` shows an unsaved point | by reading, no longer possible (entry only: unattended-recovery-lowers-safe-point; it now goes through `decide`) |
| suspects | A purge by key brings back a merged range | by reading, no longer possible (entry only: purge-by-key-leaves-piece) |
| suspects | `raw convert` overlooks a deleted copy | by reading, no longer possible (`countLostCopies`) |
| suspects | The 15 folders under "Shown" | not examined (the journal has all as fixed; they were not played again) |
| suspects | Colliding purge numbers | by reading, no longer possible (as for rescue) |
| suspects | A backup's silences | shown (restore-revives-silence) |
| time | `settleSkipped` drops a long pause | by reading, no longer possible (entry only: old-majority-drops-long-pause: the roll ends by the monotonic clock) |
| time | A repeated `member add` skips `durably` | by reading, no longer possible (entry only: member-add-retry-not-durable) |
| time | `RaiseSafePoint` before `AwaitDurable` | by reading, no longer possible (entry only: unattended-recovery-lowers-safe-point) |
| time | IDs outrun their floor | by reading, no longer possible (entry only: ids-outrun-their-floor: `State.WaitForIDs`) |
| time | A short gap starts a needless recovery | by reading, no longer possible (recovery/timer.go needs a majority that is heard, waits `afterReturn`, and abandons the survey once a leader shows) |
| time | `keepers` prefers a dead node to one in maintenance | by reading, no longer possible (publisher.go puts that node first) |
| time | `status` ends with "no member leads" under a leader | shown (in the output of maintenance-just-after-election. cli/status.go:63; use the summary there) |
| time | Four members took 10 s to be ready | not examined |
| time | Not tried: `restore` | tried and held (restores in the fault runs below; TLS, relays, rollbacks, vmclock and the reserve were not examined) |
| txn | `DB.GC` ends live transactions before a hold stops it | by reading, still possible (client/txn/gc.go clears locks first, as its comment says. Fix: ask how far it may go first) |
| txn | Handovers stretch the lifetime | by reading, no longer possible (entry only: gc-stops-silently-amid-handovers) |
| txn | A scan of limit 1 crawls over locks | by reading, no longer possible (`Snapshot.scan` grows its pages by `rest.hidden`) |
| txn | Only about ten undecided transactions end in a second | by reading, still possible (`maxExpiriesPerS` is still 20, and `searchRange` stops at `isSameLock`. Fix: wait for the limiter. Not measured) |
| txn | 16 replies of 64 MiB lose the connection | by reading, no longer possible (entry only: wide-batch-gets-lose-connection: cut-off calls are repeated two at a time) |
| txn | Abandoned large scans hold the shares | by reading, no longer possible (entry only: abandoned-scans-block-reads; `readLarge` releases on an error) |
| txn | `conflict` and `garbage` copy whole values | not examined |
| txn | Reading does not free a lock of `Txn.Lock` | by reading, still possible (`mayPrecede` still skips it, so the advice is wrong for such a key. But in 1 run, collection passed a dead gateway's `Lock` by itself in 16 s. Fix: the advice) |
| txn | `DB.Get` takes no hold | by reading, still possible (client/txn/update.go. Fix: repeat on `ErrTooOld`. One try with a delaying interceptor gave the right value) |
| txn | Not tried: TLS, `client-go`, `range recover` | not examined |
| user | `gc hold` in nanoseconds | shown (slips-still-accepted) |
| user | `gc set --max-hold 0s` asks nothing | shown (once, no script) |
| user | A node's renewal under another name | by reading, no longer possible (`Identity.checkSuccessor`) |
| user | A payment waits 4.7 s after a pod's restart | not examined |
| user | The example gateway waits 14 s on 0.1.1 | not examined |
| user | `MeridianLinkDegraded` on saturated cores | not examined (`status` likewise called 19 of 20 links degraded here, at a load of 340) |
| user | `MeridianZoneSilent` pages in maintenance | by reading, still possible (deploy/alerts.yml has no exception; how `Silent` is counted was not read. Fix: leave out zones in maintenance) |
| user | `recover` prints a raw log line | not examined |
| user | `80Mb` is megabytes | shown (slips-still-accepted) |
| user | A BOM before `ca.crt` | not examined |
| journal: review of 0.1.0 | The advice after `init`; a boot directory on a disk | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | A lost node that is taken back | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | An empty node at a witness's address | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | A node restored with its memory | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | A rebuild takes the worse side of a merge, or deletes a sealed replica | tried and held (3 runs killed two of three nodes amid eight merges, once the first had ended; in 2 the survivor lagged by 0.4 s. 3 more killed them about as the merges began. All 96 earlier writes were kept, and all spans took writes. That a replica was sealed just then was not confirmed) |
| journal: review of 0.1.0 | Going back to a removed node's disk | not examined |
| journal: review of 0.1.0 | Old copies join as real nodes | not examined |
| journal: review of 0.1.0 | A thief's timestamp blames an honest node | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | Two store certificates delete a last copy | not examined (by design) |
| journal: review of 0.1.0 | The secret for proofs outlasts a revocation | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | A restore forgets revocations | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | A connection outlasts its certificate | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | The Router gets no revocations | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | Handshakes with each relay | not examined (the journal has it as fixed) |
| journal: review of 0.1.0 | Five leads of the fixes' readers | not examined (the journal has it as fixed) |
| journal: may hang | A withheld vote | not examined (the journal has it as fixed) |
| journal: may hang | A resent split walks again | not examined (the journal has it as fixed) |
| journal: may hang | `committedAt` walks a hot key | not examined (the journal has it as fixed) |
| journal: may hang | A returning rack starts an avalanche | not examined |
| journal: may hang | A false follower slows kept logs | not examined (the journal has it as fixed) |
| journal: may hang | A leaving voter destroys an entry | not examined (the journal has it as fixed) |
| journal: may hang | Versions of type Lock | not examined (the journal has it as fixed) |
| journal: may hang | Down time stops at 18.2 hours | not examined (the journal has it as fixed) |
| journal: may hang | The whole list of suspect spans | not examined (the journal has it as fixed) |
| journal: may hang | Three stand-ins wait | not examined (the journal has it as fixed) |
| journal: may hang | A leader with a capped link keeps its ranges | not examined |
| journal: stalls | A slow handover is called an outage | not examined (the journal has it as fixed) |
| journal: stalls | Stock clients see errors in a restart | not examined |
| journal: stalls | Stalls on starved machines | not examined |
| journal: stalls | Routes stall on a starved group | not examined (the journal has it as fixed) |
| journal: stalls | Gaps of 4 to 7 s under TLS | not examined |
| journal: readers | Log recovery asks no learner | not examined (the journal has it as fixed) |
| journal: readers | A later voter's term | not examined (the journal has it as fixed) |
| journal: readers | A thief's `EpochNotMatch` | not examined (the journal has it as fixed) |
| journal: readers | Transfers stall beside a frozen node | not examined |
| journal: readers | Questions use up ports | not examined (the journal has it as fixed) |
| journal: readers | Six more, and a new node that joins a thief | not examined (the journal has it as fixed) |
| journal: latest testers | A panic in a failed start | not examined (the journal has it as fixed) |
| journal: latest testers | A forwarded `ScanRegions` | not examined (the journal has it as fixed) |
| journal: latest testers | etcd's client at a reused address | not examined (the journal has it as fixed) |
| journal: latest testers | Two of four lost is "unknown" | not examined (meant) |
| journal: latest testers | `recover` at a stranger | not examined (the journal has it as fixed) |
| journal: latest testers | Syncs of 400 and 900 ms in the simulator | not examined |
| journal: latest testers | A crowd starts slowly under TLS | not examined |
| journal: latest testers | `rawkv` waits in `long-outage` | not examined |
| journal: latest testers | A retired witness | not examined (the journal has it as fixed) |
| journal: latest testers | 18 s beside a hung leader | not examined (the journal has it as fixed) |
| journal: no time | A failover amid `range move` drops another replica | by reading, still possible (`voterToRemoveBeside` chooses for itself if `meant` is 0. Fix: log requested moves. Whether a new leader learns `meant` was not read) |
| journal: no time | A lookup through a relay takes 2 s | not examined |
| journal: no time | Status calls timed out in torture | not examined |
| journal: no time | A rotation missed three windows | not examined |
| journal: no time | A raw test failed once | not examined |
| journal: no time | Raw `BatchPut` with unknown outcomes | not examined (raw writes are refused now) |
| journal: no time | A panic in Pebble at an I/O error while opening a log | shown (node-panics-without-inodes is a like panic, in `rotateWAL`; it may not be the same) |
| journal: no time | "No longer being moved"; a raw client at a dead node | not examined |
| journal: no time | A node of 0.1.0 could get a `DeleteRange` | not examined (`DeleteRange` is refused now) |
| journal: no time | `WrapPD` ends after its client | by reading, no longer possible (`call.Wait` checks `life` itself, and `Close` marks first) |
| journal: no time | `lost-primaries` stuck | not examined |
| journal: no time | Late resumption after a reboot | not examined (the journal has it as fixed) |
| journal: level 2 | What Spin's models lack | not examined |
| journal: level 2 | The first request waits for a pin | not examined |
| journal: level 2 | The costs of notaries and the roll | not examined |
| journal: scale | Three elections at 4 million ranges | not examined |
| journal: scale | Routes late after a dead zone | not examined |
| journal: scale | Idle ranges unlisted for 35 s | not examined |
| journal: scale | Cold starts and 10 million ranges | not examined |
| journal: lease and gate | Storms | not examined |
| journal: lease and gate | Fifteen members on one core | not examined |
| journal: lease and gate | A hung disk stalled for 878 ms | not examined |
| journal: lease and gate | `TestASuddenQueue...` with seed 4 | not examined |
| journal: lease and gate | No storm of rollbacks changes members | not examined |
| journal: lease and gate | A seed used up 2 GiB | not examined |
| journal: lease and gate | A rollback whose clock gains in small steps | shown later in the simulator, and fixed (catching-up-clock-hides-rollback) |
| journal: lease and gate | `TestASlowTransactionGetsItsTurn` | not examined |
| journal: lease and gate | A cut link slows `client-go` | not examined |
| journal: lease and gate | Seeds do not repeat | not examined |
| journal: zones | The last copy waits 60 s after `rule set` | not examined |
| journal: 0.2.0 | `range move` replaces the wrong replica | by reading, still possible (`voterToRemoveBeside` is unchanged; open as move-replaces-wrong-replica) |
| journal: 0.2.0 | Two tests under overload | not examined |
| journal: 0.2.0 | A `BatchGet` has 256 replies under way | by reading, no longer possible (entry only: wide-batch-gets-lose-connection: 16 again) |
| journal: time, recovery, guards | `TestPaymentsGoOn.../three` failed | not examined |
| journal: time, recovery, guards | `stores-apart` missed its mutant | not examined |
| journal: time, recovery, guards | 128 large transactions timed out | not examined |
| journal: time, recovery, guards | A shielded gateway had no route for 20 s | not examined |
| journal: time, recovery, guards | Holds may lapse above 7,000 gateways | not examined |
| journal: time, recovery, guards | An interrupted `restore` blames running nodes | shown (interrupted-restore-blames-running-nodes) |
| journal: time, recovery, guards | After a restore, ranges wait for a removed newcomer | tried and held (2 runs, with 3 and 7 nodes: a node joined, died and was removed just before the loss. Writes went on at once) |
| journal: time, recovery, guards | `raw convert` after a drop revives keys | shown (convert-after-drop-revives-keys) |
| journal: time, recovery, guards | An unproven leader's "no member leads" | by reading, still possible (cli/status.go:63 says so for any UNAVAILABLE; see the row of time) |
| journal: time, recovery, guards | `admit_client_go` comes back after 92fad4cc | not examined |
| journal: time, recovery, guards | HEALTHY with a full log, or refused certificates | not examined |
| journal: time, recovery, guards | Batch streams charge a ninth | not examined |
| journal: time, recovery, guards | `1.000` stores 1, and `backup -` | shown (slips-still-accepted; `backup -` once) |
| journal: time, recovery, guards | `"gave_up": false` | not examined |
| journal: time, recovery, guards | `reaches` charges skipped time | by reading, still possible (leadership/holder.go still subtracts `SkippedMillis`. The effect was not measured, and no fix is suggested) |
| journal: time, recovery, guards | A deleted directory "hangs or is full" | shown (once, no script) |
| journal: time, recovery, guards | A late reset fails a slow transfer | not examined |
| journal: d4217329 | Killing the leader stalled timestamps for 4 s | tried and held (12 kills, each for 5 s, in groups of three and five on crowded cores: no gap over 2 s) |
| journal: d4217329 | The safe point stood at a killed gateway's hold after 15 s | tried and held (2 kills with a lifetime of 10 s: `cleared` passed the hold after 16 and 17 s, and not while the gateway lived. That includes the search for locks) |
| journal: d4217329 | Commits stopped for 60 s after finalizing and a restart | tried and held (3 runs from 0.1.1, by stop, crash and power cut: a commit after 3, 5 and 6 s) |
| journal: d4217329 | `split_bytes=0100MB` | shown (slips-still-accepted) |
| journal: d4217329 | Raising a lock rewrites its value | not examined |
| journal: d4217329 | `Txn.Scan` copies buffered values | by reading, still possible (`Txn.scan` clones all in the span before the limit. Fix: clone after it) |
| journal: d4217329 | `ResetTSOClient` bypasses `WrapPD` | by reading, still possible (only by a type assertion on the unwrapped client: PD marks it "only for test", and Meridian names one service mode. No fix needed) |
| journal: d4217329 | Three full disks end three nodes | by reading, still possible (`exitOnFaults` does so on purpose; the README lists it) |
| journal: d4217329 | A bad block keeps a second node down | by reading, still possible (`checkSuspectTables` does so on purpose, and its message names the way out) |
| journal: d4217329 | Syncs of 5 to 9 s are blamed on the nodes | not examined |
| journal: d4217329 | `TestSimulatorRepeatsItself` | not examined |
| journal: d4217329 | A newer keeper is never asked | shown (newer-keeper-never-asked) |
| journal: d4217329 | The 31st unverified keeper is dropped | by reading, still possible (`takeMissed`, at `2*maxKeepers`. Fix: keep it in `Unread`, and warn) |
| journal: d4217329 | Maintenance just after an election | shown (maintenance-just-after-election) |
| journal: d4217329 | Five replicas, three zones, two dead keepers | shown (once, no script, since the README lists it: zones of 3+1+1 went onto the reserve, and stopped when the leader died. `status` had warned) |
| journal: d4217329 | Five replicas, two of four keepers, an unproven log | tried and held (racks of 3+1+1, both small racks killed: timestamps returned after all members crashed (2 runs) or rebooted (2 runs) at that moment, and in 4 runs with the election later. That the log was unproven, with two of four keepers, was not confirmed) |
| journal: d4217329 | `hearLeadersClock` takes an old answer's time | by reading, still possible (timekeeping.go: `clock.Follow` is outside the test of `wakingUntil`. Fix: move it inside. Not staged, for lack of a live snapshot) |
| journal: d4217329 | A forgotten answer sets `confirmed` | by reading, still possible (peer.go:481 lacks `isOfContact`. Fix: test `!n.sendings.excludes(m.Echo)` there. Not staged, likewise) |
| journal: d4217329 | Throttled followers stop timestamps | shown (throttled-followers-stop-timestamps) |

## The fault runs

Groups of three and five, with five nodes, went through 56 rounds: 12 kills, 18 of short pauses (10 beside a cut leader), 8 emptied boot directories, 8 recoveries beside an old majority, 4 power cuts, 2 freezes, 2 emptied disks and 2 restores.
None of 255,502 timestamps, 38,481 IDs, 15,187 commits and 15,162 reads was wrong. The run of five ended early, since `status` stayed DEGRADED for slow links at a load of 340.

## A new lead

`maintenance start` of 15 of 19 nodes once said "node 21 is still needed as a notary" for all 90 s, with planning paused. Six more tries without a pause passed. By reading, `pool.shortlist` (internal/seats) can miss the few nodes outside maintenance, and `Table.reviewed` then keeps that choice.
