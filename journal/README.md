# The journal

The journal says why Meridian is built as it is. It keeps every decision, with its numbers and our
wrong guesses.

- **[Lessons](lessons.md)** gives the few causes behind many bugs. Read it first.
- **[Results](results.md)** has every figure that was asked of release 0.1.0, met or missed.
- **Decisions** are the other files in this directory. Each opens with a summary of three sentences:
  the problem, the choice and the result. Where a decision has been replaced, a note at its top
  links to its successor.
- **[Bugs](bugs/README.md)**, in `bugs/`, have one short entry each: how it showed, its cause, its fix, what
  that cost, and its test. [The known issues](../docs/known-issues.md) list those that are open.
- **[Runs](#runs-and-checks)**, in `runs/`, are the logs of benchmarks and checks.

The separate commits between a3ea655 and 6d9b616 were lost, and 6d9b616 holds all of their work. The
entries still name them, to tell builds apart, but they cannot be checked out. That includes the
commits of designs that were built and then removed.

The journal is history, and [the documents](../docs/architecture.md) describe the system as it is
now. [CONTRIBUTING.md](../CONTRIBUTING.md#the-journal) says how to add an entry.

## Timestamps, and the path to the gateway

| entry | what it decides |
|---|---|
| [ceiling](ceiling.md) | Why a failover moves time ahead by at most 3 s, and why the group keeps its own clock. |
| [moving-in](moving-in.md) | How a cluster begins above another oracle, and which storage nodes it turns away. |
| [quorum-check](quorum-check.md) | Why a majority confirms every batch of timestamps, and how that became nearly free. |
| [fast-lane](fast-lane.md) | Why our client uses datagrams and one batch in flight, and how retries fed an overload. |
| [new-frames](new-frames.md) | The frames for lingering, errands as datagrams and tickets, and why not QUIC. |
| [links-without-connections](links-without-connections.md) | How a gateway keeps sessions without connections, and leaves a broken flow without feeding an overload. |
| [agent](agent.md) | How gateways in other languages get the Go client's failover, and what that adds. |
| [one-owner](one-owner.md) | How the agent's clients outlast forks, signals, finalizers and shortages. |
| [choosing-a-cluster](choosing-a-cluster.md) | Whose word a process takes for which cluster is its own. |
| [the-clocks-lead](the-clocks-lead.md) | How floors allow for a lead over the wall clocks, and when keepers' clocks are believed. |
| [first-contact](first-contact.md) | How a gateway gets all its tickets with one handshake, and what bounds a fleet's start. |
| [fleet-start](fleet-start.md) | The roofline of a fleet's start, what held it above that, and what a member's restart costs. |
| [tickets](tickets.md) | A frontend's sessions without connections: the table, its sharing, and what a fleet's start now takes. |
| [gateway-reports](gateway-reports.md) | What gateways say of themselves, and how it reaches an operator. |
| [lookups-in-ticks](lookups-in-ticks.md) | What a lookup costs the members, and what ticks and datagrams each save. |
| [af-xdp](af-xdp.md) | Serving gateways through AF_XDP, with no table of routes. |
| [every-core](every-core.md) | Pacing polls, using the leader, and what sharing a core costs a loop. |
| [target-load](target-load.md) | What limits 10,000 uneven gateways: a quicker pacer, prefetching, and a polled client. |
| [load-generator](load-generator.md) | Why the generator drives its clients from an event loop, and how it measures its own lag. |
| [where-the-time-goes](where-the-time-goes.md) | The stages of a request at the whole target, beside the limit; spells; and the flood. |
| [spells](spells.md) | What starts a second of long waits with no fault, and what sustains it: each suspect by itself. |
| [collections](collections.md) | What a member's garbage collections cost the loops, and whether those need a process of their own. |
| [busy-loops](busy-loops.md) | Why a frontend's event loops spin, steal work and steer packets. |
| [pacing](pacing.md) | How a busy frontend tells gateways how often to ask, so that it has no queue. |
| [own-cores](own-cores.md) | Pinning the loops and confining all else, convoys of large batches, and a closer linger. |
| [linger-from-load](linger-from-load.md) | Why the linger follows from the loops' measured load, and not from queues. |
| [stalls-at-the-peak](stalls-at-the-peak.md) | The parts of a stall at the peak, and what collections cost clients with connections. |
| [peak-last-gaps](peak-last-gaps.md) | Why a member's return stalls gateways, and why confining its other threads lost. |
| [lingering](lingering.md) | Why a batch waits from its first request, and the controller that holds that between bursts. |
| [choosing-a-frontend](choosing-a-frontend.md) | Why gateways race frontends instead of believing them, and how they hedge. |
| [zones](zones.md) | How gateways keep to their zone, where the leader goes, and what a far site costs. |
| [saturated-gateways](saturated-gateways.md) | What gateways leave undone while frontends pace, and why the leader is no longer spared. |
| [client-cost](client-cost.md) | What a message costs the client, and why a process's clients share event loops. |
| [cheaper-client](cheaper-client.md) | Why callers read each other's answers, and why a retry is timed by the kernel. |
| [retries-in-a-failover](retries-in-a-failover.md) | When frontends and gateways ask again while the leader is replaced. |
| [everything-at-once](everything-at-once.md) | How gateways, routes and storage nodes are measured together, and where each figure started. |
| [tuning-numbers](tuning-numbers.md) | Which tuning numbers lie between a gateway and its answer, and why deriving them lost. |
| [one-meaning](one-meaning.md) | Which meaning *turn*, *lease*, *epoch*, *ticket* and *linger* keep, and what the others are now called. |

## PD's stock client

| entry | what it decides |
|---|---|
| [transaction-client](transaction-client.md) | Why transactions have a client of our own, and `client-go` is refused by default. |
| [turns](turns.md) | How a transaction that keeps losing conflicts gets its turn, with no lock. |
| [stock-client](stock-client.md) | Why its timestamp stream bypasses grpc-go. |
| [stock-steering](stock-steering.md) | How it is sent to followers and relays, and moved without errors. |
| [stock-shortcut](stock-shortcut.md) | How its request is served without a goroutine of its own. |
| [pd-tools](pd-tools.md) | Which of `pd-ctl`'s writes are served, and why some are refused. |

## Failed and sick leaders

| entry | what it decides |
|---|---|
| [timestamp-lease](timestamp-lease.md) | Why timestamps move to another member without an election, and what each step gained. |
| [failure-detection](failure-detection.md) | Why unanswered polls, and not heartbeats, show that the leader is gone. |
| [takeover](takeover.md) | How a new leader learns of 640,000 ranges without having them all report. |
| [after-the-election](after-the-election.md) | How three bursts of work, which cost more than the election itself, were avoided. |
| [sick-links](sick-links.md) | How a frontend goes round a bad link, and when leadership moves. |
| [lagging-leaders](lagging-leaders.md) | How a leader behind a full link is replaced, and what noisy members, blocked UDP and zones needed. |
| [detours-between-members](detours-between-members.md) | How a member gets its vote, or learns of its removal, beside a cut link. |
| [trial-calls](trial-calls.md) | How a leader that is heard, but cannot be called, loses the lead. |
| [dialling-by-name](dialling-by-name.md) | Why no reconnection waits for DNS. |
| [operating-assumptions](operating-assumptions.md) | What the servers assume of their hosts and libraries. |
| [forwarding](forwarding.md) | How routes, IDs and heartbeats reach the leader through any member or relay. |

## Old disks, clones and recovery

| entry | what it decides |
|---|---|
| [rejoining](rejoining.md) | Why each process of a member has its own Raft ID, so that an old disk cannot vote. |
| [small-groups](small-groups.md) | When one or two voters may regroup, and why a demoted member cannot stand in for a voter. |
| [members-time-floor](members-time-floor.md) | How timestamps stay in order when a member is put back with its memory. |
| [doubt](doubt.md) | The one rule by which a voter that may have been put back counts in no majority. |
| [upgrades](upgrades.md) | How releases run side by side, and why data from before 0.1.0 is refused. |
| [dropping-0-1-1](dropping-0-1-1.md) | What went with the rolling upgrade from 0.1.1, and what stays for its disks. |
| [recovery](recovery.md) | How `recover` and `restore` work without a guessed number. Partly replaced. |
| [storage-node-old-disks](storage-node-old-disks.md) | Why a storage node with an old disk becomes a new node. Partly replaced. |
| [storage-node-incarnations](storage-node-incarnations.md) | How a storage node's clones are fenced out, and an old disk is proved old. |
| [nodekit](nodekit.md) | How any engine becomes a storage node, and why the library has two layers. |
| [keepers](keepers.md) | How a cluster without our storage nodes gets a roll, and how its keepers are kept from replicas. |
| [conformance](conformance.md) | How anyone's storage node is tested, without taking silence for a refusal. |
| [notaries](notaries.md) | How a storage node is kept to one history without its peers, and what that costs a write. |
| [roll](roll.md) | What storage nodes keep so that no recovery rests on a clock, or forgets a rebuild. |
| [shorter-roll](shorter-roll.md) | Why a roll still lasts 30 s, although 10 s would halve the stall of a reboot beside a lost member. |
| [asking-the-operator](asking-the-operator.md) | One rule for when a recovery goes on unasked, and what it asks otherwise. |
| [reboot-after-recovery](reboot-after-recovery.md) | How a storage node reboots beside a dead one, after a recovery. |
| [range-recover](range-recover.md) | How ranges that have lost a majority are rebuilt, without ever having two groups. |
| [four-quorums](four-quorums.md) | How members, replicas, keepers and notaries are judged together, and placed to outlast the same racks and zones. |
| [notary-seats](notary-seats.md) | Who a storage node's notaries are, why the log takes a seat in three zones, and how seats change. |
| [double-failures](double-failures.md) | Which double failures a cluster comes back from by itself, and why a lost zone is not among them. |
| [half-working-nodes](half-working-nodes.md) | Why a storage node with a failing disk exits, and how the simulator compares it with a dead one. |
| [silent-nodes](silent-nodes.md) | Why a storage node is challenged on demand, and only the ranges in use replace it at once. |
| [pinned-routes](pinned-routes.md) | How one live replica can vouch for a route, so that a dead zone causes no lookups. |
| [ban-check](ban-check.md) | Why the lease covers only requests with timestamps, why notaries replaced the outsiders, and when a rebuild asks the operator. |
| [serving-lease](serving-lease.md) | How a range stops whose replicas are all cut off together, and what that costs in an outage. |

## Routes and the range map

| entry | what it decides |
|---|---|
| [report-floods](report-floods.md) | Why nodes keep their backlog of reports, and `status` counts ranges in the background. |
| [checked-digests](checked-digests.md) | Why one recovery made all ranges report in every later term, and how routes are bulk loaded. |
| [placement-beside-timestamps](placement-beside-timestamps.md) | What the leader's garbage collections cost at the target's load, and what was tried. |
| [millions-of-ranges](millions-of-ranges.md) | What stopped the coordinator at 1,000 nodes and 4 million ranges. |
| [range-map](range-map.md) | How the leader holds 640,000 ranges without pointers, and absorbs their reports. |
| [memory-and-first-reports](memory-and-first-reports.md) | The bytes of a range, and the time of its first report. |
| [what-the-log-holds](what-the-log-holds.md) | Why routes are not in the Raft log. Partly replaced. |
| [route-sync](route-sync.md) | How a watermark in the log keeps routes from going back. |
| [deadlines](deadlines.md) | Why no clock can cut short a backup's hold or a node's maintenance. |

## Repair and balancing

| entry | what it decides |
|---|---|
| [freshness-gate](freshness-gate.md) | Which ranges a new leader may act on. |
| [budgets](budgets.md) | Why each copy reserves its rate. Partly replaced. |
| [copy-grants](copy-grants.md) | How the budgets hold for copies that the planner cannot reach, or has inherited. |
| [throttle](throttle.md) | Why copies are slowed only on evidence, and how repair compares with PD's. |
| [repair-that-finishes](repair-that-finishes.md) | How repair copes with busy ranges, and with nodes that are cut off or slow. |
| [replacing-a-dead-voter](replacing-a-dead-voter.md) | Why a dead voter is replaced by joint consensus. |
| [dead-zone](dead-zone.md) | Why a silent zone is waited for, and what is repaired meanwhile. |
| [rules-for-zones](rules-for-zones.md) | How rules give zones their counts and leaders their order. |
| [copy-slots](copy-slots.md) | Why small ranges are copied many at a time, and only by nodes that keep up. |
| [spreading-a-span](spreading-a-span.md) | How ranges that are split ahead of a sale are dealt out, and kept so. |
| [balancing](balancing.md) | How balancing comes to rest, and does not undo the moves for load. |
| [growth](growth.md) | How bulk loads, appends and new nodes are handled. |
| [copysets](copysets.md) | Why replicas are placed freely, and not on a few sets of nodes. |

## The reference storage node

| entry | what it decides |
|---|---|
| [epochs-and-fencing](epochs-and-fencing.md) | How the node refuses late, repeated and deposed commands, and how ranges merge. |
| [taking-the-node-apart](taking-the-node-apart.md) | Which package or type owns each part of the storage node and of a member, and how the moves were checked. |
| [resting-replicas](resting-replicas.md) | Why an idle node looks at no replica, and a restarted one wakes few. |
| [waking-in-turn](waking-in-turn.md) | Why the return of a zone stopped transfers, and how idle ranges now yield. |
| [elections-in-lists](elections-in-lists.md) | How thousands of idle ranges change their leaders without waking, and what else a lost zone cost. |
| [quiescing-ranges](quiescing-ranges.md) | How idle ranges cost no messages. |
| [keys-and-versions](keys-and-versions.md) | How raw and transactional keys share one range. |
| [every-write-has-a-timestamp](every-write-has-a-timestamp.md) | Why raw writes and `DeleteRange` are refused, and how stored raw keys are converted. |
| [request-fields](request-fields.md) | Why no field of a request can be ignored in silence. |

## Security

| entry | what it decides |
|---|---|
| [one-port-and-roles](one-port-and-roles.md) | How one port serves four protocols, and which role may make which call. |
| [revocation](revocation.md) | Why a certificate's revocation can never be undone. |
| [sharing-by-identity](sharing-by-identity.md) | Why one certificate cannot take all the timestamps, connections or memory. |
| [relay-proofs](relay-proofs.md) | How a gateway checks each answer from a relay. |
| [shield](shield.md) | Why a large fleet takes turns at the members, and otherwise leaves them alone. |
| [congested-members](congested-members.md) | How members keep their paths, their regrouping and their term behind a full queue. |
| [storms](storms.md) | How a fleet's handshakes and hedges are kept from feeding themselves. |
| [run-queues](run-queues.md) | Why the target's load collapsed in spite of the work gate, and what ended that. |
| [work-gate](work-gate.md) | How lookups, reports and handshakes are kept from taking the processors from timestamps. |
| [saved-routes](saved-routes.md) | How members answer from their files after a start, and gateways catch up from theirs. |
| [route-feed](route-feed.md) | How gateways get all routes in advance, from servers that need not be believed. |
| [garbage-collection](garbage-collection.md) | How old versions are collected with no outside program, and how gateways hold their snapshots. |
| [one-connection](one-connection.md) | Why a gateway's routes and revocations travel over its fast lane sessions. |
| [own-secrets](own-secrets.md) | Why each member has its own secret for proofs, and how a gateway gets the keys. |
| [zone-as-news](zone-as-news.md) | Why a lost zone costs a message for each node, and how lookups find new leaders before they report. |
| [corroboration](corroboration.md) | Why no route changes on one certificate's word. |
| [request-limits](request-limits.md) | What one request may cost a storage node. |
| [lanes](lanes.md) | Why one peer or gateway cannot fill a storage node's memory, or take its loop. |
| [invented-timestamps](invented-timestamps.md) | Why a storage node refuses a timestamp that the oracle has not reached. |
| [bound-tickets](bound-tickets.md) | Why a stolen state directory lets nobody pose as a frontend. |
| [one-budget](one-budget.md) | What all callers together may hold, in memory and descriptors. |

## For operators

| entry | what it decides |
|---|---|
| [status](status.md) | How `status` knows whether data is served and safe. |
| [dashboard](dashboard.md) | How the dashboard works without slowing a timestamp. |
| [settings](settings.md) | Which settings there are, and why. |
| [kubernetes](kubernetes.md) | Why each process has a StatefulSet of its own. |
| [the-manual](the-manual.md) | What the manual keeps, and where the rest went. |
| [undetectable](undetectable.md) | Five faults that look like harmless events, and which of each pair we serve. |

## How we test

| entry | what it decides |
|---|---|
| [load](load.md) | Why the load generator can be believed. |
| [impaired-networks](impaired-networks.md) | How the lab makes slow, lossy and one-way links on one machine. |
| [torture](torture.md) | How real processes are broken at random, and what is checked. |
| [group-simulator](group-simulator.md) | How the members' simulator reaches the hard states, and what its mutants show. |
| [storage-simulator](storage-simulator.md) | How whole storage nodes run repeatably from a seed. |
| [model-check](model-check.md) | How Spin checks the members' rules, and the seven holes that modelling found. |
| [quick-tests](quick-tests.md) | How simulated time, shared builds of mutants and one scheduler shortened a run of all tests. |
| [simulated-scenes](simulated-scenes.md) | How whole clusters run repeatably from a seed, on a kernel in memory below package syscall. |
| [ci-in-twelve-minutes](ci-in-twelve-minutes.md) | How kept seeds, shared builds and a quicker C compiler took repeated work out of CI. |
| [flaky-tests](flaky-tests.md) | How rare test failures were brought out, and the defects behind them. |
| [getting-through-ci](getting-through-ci.md) | Each failure that kept this version out of CI, with its cause and its rate before and after. |
| [regression-tests](regression-tests.md) | Which test guards each case of issues 11 and 12, and whether it reaches that case. |
| [judging-greed](judging-greed.md) | How greedy and hoarding peers are judged on a starved machine, and why handshakes take turns. |
| [outcomes](outcomes.md) | What became of each known limit, unsafe default and loosened test. |
| [leads](leads.md) | Which suspected holes in 0.1.0 could be reproduced, and what became of each. |
| [replaced-tests](replaced-tests.md) | Every fault test that was changed, with a second opinion on each. |

## Runs and checks

| release 0.3.0, and the fixes since | what it records |
|---|---|
| [breaking-the-core-0.3.0](runs/breaking-the-core-0.3.0.md) | A record of 600,000 timestamps and 50,000 commits under faults, checked against the promises. |
| [breaking-clients-0.3.0](runs/breaking-clients-0.3.0.md) | Trials of the clients, the agent and the example engine. |
| [breaking-tools-0.3.0](runs/breaking-tools-0.3.0.md) | Trials of upgrades, restores and keepers. |
| [breaking-fixes-of-clients](runs/breaking-fixes-of-clients.md) | Forks, signals, scans, revocation and saved tickets. |
| [breaking-the-clocks-lead](runs/breaking-the-clocks-lead.md) | The lead over wall clocks, floors, and when a safe point is told. |
| [breaking-witnesses-and-foundings](runs/breaking-witnesses-and-foundings.md) | Keepers as witnesses, newcomers, and two foundings of one ID. |
| [breaking-the-budgets](runs/breaking-the-budgets.md) | Large reads and writes, dead gateways, and abandoned calls. |
| [breaking-the-choice-of-a-cluster](runs/breaking-the-choice-of-a-cluster.md) | Starts beside strangers, the node kit, holds, and slow keepers. |
| [cost-of-the-fixes-since-0.3.0](runs/cost-of-the-fixes-since-0.3.0.md) | The peak and single calls, timed against 0.3.0 on a noisy host. |

| releases 0.1.0 to 0.2.0, and their builds | what it records |
|---|---|
| [breaking-elections](runs/breaking-elections.md) | Attempts to lose a write through elections in lists, and to stall gateways. |
| [breaking-lookups-and-refusals](runs/breaking-lookups-and-refusals.md) | Trials of lookups as datagrams, gateways' reports, the dashboard, recoveries and moving in. |
| [breaking-nodes-and-agents](runs/breaking-nodes-and-agents.md) | Trials of keepers, the agent and its clients, an engine from the documents, health by node, and spreads. |
| [breaking-saved-state](runs/breaking-saved-state.md) | Trials of moving in, pinned loops, saved routes and tickets, and a first contact that lies. |
| [breaking-tickets](runs/breaking-tickets.md) | Trials of tickets and saved state, of routes from a saved table, and of shared event loops. |
| [second-reading-of-clients](runs/second-reading-of-clients.md) | Trials of `client/txn`, the commands, stolen keys and the upgrade from 0.1.1. |
| [second-reading-of-gc-and-doubt](runs/second-reading-of-gc-and-doubt.md) | Trials of garbage collection beside unread locks, and of floors under congestion. |
| [second-reading-of-pacing](runs/second-reading-of-pacing.md) | The pacer, stock clients' distances, probes for a successor, and the switches that are off. |
| [second-reading-of-members](runs/second-reading-of-members.md) | Trials of the members' floors, small groups, the roll and recoveries. |
| [second-reading-of-limits](runs/second-reading-of-limits.md) | A reading of the arguments that thirteen limits have no whole fix. |
| [issues-12-to-16](runs/issues-12-to-16.md) | The single runs on one machine that are behind the results. |
| [after-the-rewrite](runs/after-the-rewrite.md) | The peak, the stalls and repair, timed before and after issue 17's rewrite. |
| [real-machines](runs/real-machines.md) | The peak load, sick machines and a lost leader on 67 machines, against a3ea655. |
| [against-pd-0.3.0](runs/against-pd-0.3.0.md) | Release 0.3.0 against PD and against the first working version, on one machine. |
| [figures-of-0.2.0](runs/figures-of-0.2.0.md) | The figures that the manual gave for 0.2.0 and earlier builds. |
| [against-pd](runs/against-pd.md) | The peak load and a lost leader on nine machines, against PD. |
| [thousand-machines](runs/thousand-machines.md) | The run at full size on 1,000 machines, beginning with its plan. |
| [whole-target](runs/whole-target.md) | 10,000 gateways and 4 million real ranges in three zones, on real machines. |
| [whole-target-0.3.0](runs/whole-target-0.3.0.md) | Five questions for real machines, their figures on one machine, and the answers. |
| [release-checks](runs/release-checks.md) | Long searches, fuzzing and torture before the release, with the failures that are open. |
| [cost-of-0.1.1](runs/cost-of-0.1.1.md) | The peak load on releases 0.1.0 and 0.1.1, alternately. |
| [earlier-checks](runs/earlier-checks.md) | One row for each check of the promises before format level 2. |
| [cost-of-level-2](runs/cost-of-level-2.md) | The peak under TLS, before and after the fixes of format level 2. |
| [full-ranges](runs/full-ranges.md) | Gigabytes of real rows, through restarts, repairs, a drain, GC and a deletion. |
| [torture-0.1.1](runs/torture-0.1.1.md) | Eight runs of 15 minutes, with three members and five, with and without TLS. |
| [long-checks-0.1.1](runs/long-checks-0.1.1.md) | The race detector, fuzzers, models and simulators, and the tests on two cores. |
| [long-checks-0.2.0](runs/long-checks-0.2.0.md) | The same for 0.2.0 but for the models, with installing, old data, and the layout of the modules. |
| [promise-check](runs/promise-check.md) | The same check, extended for release 0.1.1, with a verdict on each promise. |
| [promise-check-of-routes-and-zones](runs/promise-check-of-routes-and-zones.md) | Its scenarios for the route feed, pins, zones and garbage collection, and what they found. |
| [promise-check-of-fleets](runs/promise-check-of-fleets.md) | Its scenarios for large fleets, bad links between members, digests and contention. |
| [promise-check-of-the-shield](runs/promise-check-of-the-shield.md) | A record under TLS, with five members, relays and a large fleet, judged by another checker. |
| [last-promise-check](runs/last-promise-check.md) | Each promise as held, broken or not checked, with upgrades, rollbacks and the fuzzers. |
| [later-promise-check](runs/later-promise-check.md) | The same for the core, after the fixes that the check above led to. |
| [promise-check-beside-lasting-faults](runs/promise-check-beside-lasting-faults.md) | A record of the clients under TLS, in uneven zones, beside faults that stay. |
| [check-of-the-leads](runs/check-of-the-leads.md) | Which leads could be shown, which held, and which were not examined. |
| [promise-check-of-recoveries](runs/promise-check-of-recoveries.md) | A record of every client, through power cuts, recoveries and a restore, with a verdict on each promise. |
| [cost-of-the-fixes-since-92fad4cc](runs/cost-of-the-fixes-since-92fad4cc.md) | Timestamps, failovers and transfers, timed alternately against 92fad4cc. |
| [outages-without-a-script](runs/outages-without-a-script.md) | Tries at repeating the pauses beside a lost zone, and the slow return of a fleet. |
| [threat-model](runs/threat-model.md) | Each thing that the threat model says a thief cannot do, how it was tried, and the result. |
| [independent-check](runs/independent-check.md) | The check from outside, written from the documents alone. |
| [notaries-second-reading](runs/notaries-second-reading.md) | Notaries, seats, the ban check and the time of a rebuild, read for holes and tried under payments. |
| [second-reading-of-doubt](runs/second-reading-of-doubt.md) | Rollbacks at the edges of the timing margins, and during slow elections. |
| [second-reading-of-the-lease](runs/second-reading-of-the-lease.md) | Trials of the timestamp lease: restarts, changes of members, finalizing and rollbacks. |
| [second-reading-of-letters](runs/second-reading-of-letters.md) | Trials of the letters between notaries, and of restores that name nodes as switched off. |
| [second-reading-of-recovery](runs/second-reading-of-recovery.md) | Trials of a lost zone, of swapped addresses, and of ranges that stay quiesced after a restart. |
| [peak-with-lingering](runs/peak-with-lingering.md) | Lingering and datagram lookups against 0.2.0, and a trial of later TCP copies. |
| [peak-with-linger-from-load](runs/peak-with-linger-from-load.md) | The linger that follows the load, against 0.2.0 and against the build before. |
| [peak-with-tickets](runs/peak-with-tickets.md) | Tickets, pinned loops and the cheaper client against 0.2.0, row by row against the marks. |
| [peak-0.3.0](runs/peak-0.3.0.md) | Release 0.3.0 against 0.2.0, under each load that has a mark. |
| [second-reading-of-the-refusals](runs/second-reading-of-the-refusals.md) | Trials of what a recovery asks, of moving in, of the role observer, and of an upgrade that was not finalized. |
| [independent-review](runs/independent-review.md) | The new protocols, read as an attacker would read them. |
| [independent-reader](runs/independent-reader.md) | What a newcomer could explain from the repository alone, and where they stumbled. |
| [release-0.3.0](runs/release-0.3.0.md) | Upgrades by hand, old data, the scripts of earlier bugs, an hour of load, and the targets that CI does not run. |
| [fresh-reader-0.3.0](runs/fresh-reader-0.3.0.md) | The manual of 0.3.0, followed from the release archive, and a gateway built from it. |
| [torture](runs/torture.md) | Every long run of torture, of both its versions. |
| [takeover](runs/takeover.md), [sick-links](runs/sick-links.md), [choosing-a-frontend](runs/choosing-a-frontend.md) | The first runs of those three designs. |

| earlier versions | what it records |
|---|---|
| [a3ea655](runs/a3ea655.md) | Every figure that was asked of the version before 0.1.0. |
| [full-size](runs/full-size.md) | Its run at full size, on 104 machines. |
| [impaired-networks](runs/impaired-networks.md) | What sick machines and links did to it. |
| [second-reading-of-the-shield](runs/second-reading-of-the-shield.md) | A second reading of the shield and of checked digests. |
| [independent-check-a3ea655](runs/independent-check-a3ea655.md), [fuzzing](runs/fuzzing.md) | Its check from outside, and its fuzzers. |
| [measurements](runs/measurements.md), [fast-lane](runs/fast-lane.md), [budgets](runs/budgets.md), [placement-simulator](runs/placement-simulator.md) | Runs of the commits that led to it. |
| [independent-check-baseline](runs/independent-check-baseline.md) | The check from outside of the baseline. |

## Reading older entries

**Two commits recur.** a3ea655 is the previous version, against which 0.1.0 was measured. 3eba114
is the baseline, the first working version, against which a3ea655 was measured. In an entry, "now"
means when that entry was written.

**Commands are recorded as they were run.** Older commits have one program. Their `meridian dev`,
`bench`, `torture` and `sim` are today's `meridian-lab dev`, `bench`, `torture` and `sim`, and their
`meridian store` is `meridian-store`.

**P1 to P9** are [the promises](../docs/promises.md). A case such as 11.6 is the sixth numbered case
of issue 11. These words recur too:

| word | meaning |
|---|---|
| the peak load | 2,500 gateways that ask for 1.5 million timestamps a second |
| stall | the longest time that any request waited, retries included |
| floor | a bare counter with no consensus, over TCP or UDP, under the same load |
| the bank | a workload of transfers between accounts, whose balances must add up |
| roster | the list of frontends and their loads, which gateways receive |
| flood | all ranges reporting to the leader at once |
| mutant | a build with one safeguard edited out, which a test must catch |
| storm, drill | a run of random faults in a simulator; a scripted test on real processes |

**Older commits use other words** than the code and the journal now do:

| then | now |
|---|---|
| door | frontend |
| witnesses; vouch | quorum check; poll reply |
| view, atlas; mirror; shape | range map; route sync; range descriptor |
| mark; a peer vouches for a disk | rollback marker; a peer verifies a disk |
| a range sleeps | a range quiesces |
| question; patience; heat | batch; timeout; load |

[The last runs of 0.2.0](runs/release-0.2.0.md) has its timings and its independent check.
[The independent check of 0.3.0](runs/promise-check-0.3.0.md) has a verdict for each promise.
