# The bugs

Each entry says how a bug showed, its cause, its fix, what that cost, and its test. A title describes
the bug as it was found, and all are fixed except any in [the known issues](../../docs/known-issues.md).
[The lessons](../lessons.md) give the few causes behind many of them.

## Timestamps and elections

- [binary-names](binary-names.md): an etcd key or a service safe point was lost if its name was not UTF-8.
- [blocked-log](blocked-log.md): a log that nobody reads stops Raft.
- [bouncing-leader](bouncing-leader.md): leadership keeps moving, because whoever leads is slow.
- [change-while-stopping](change-while-stopping.md): a leader that was stopping could undo its last change.
- [commits-behind-tcp](commits-behind-tcp.md): timestamps fell 7 s behind the clock, because a lossy link stalled every commit.
- [creeping-queue](creeping-queue.md): a queue in the network came to pass for the path, until timestamps collapsed.
- [data-above-new-cluster](data-above-new-cluster.md): a new cluster gave timestamps below its nodes' data.
- [deaf-voter-prevents-floor](deaf-voter-prevents-floor.md): beside a link that was cut one way, five running members committed nothing.
- [demoted-for-full-disk](demoted-for-full-disk.md): a healthy voter is dropped in favour of one whose disk is full.
- [diverged-member](diverged-member.md): a member whose log had forked took no entries, and was called healthy.
- [fast-keeper-stalls-timestamps](fast-keeper-stalls-timestamps.md): one storage node's fast clock turns a pause of 3 s into half a minute without timestamps.
- [fleet-keeps-timestamps-down](fleet-keeps-timestamps-down.md): after two members were off for 10 s, the gateways' tunnels kept timestamps down.
- [floor-ends-reserve](floor-ends-reserve.md): two seconds without a leader stop timestamps until the storage nodes return.
- [full-batches-dropped](full-batches-dropped.md): the busiest gateways' batches were held or dropped, although they obeyed their pace.
- [keepers-in-one-zone](keepers-in-one-zone.md): the loss of the largest zone stops timestamps.
- [late-election-old-time](late-election-old-time.md): the first timestamps after a pause were as old as the pause.
- [lone-voter-clock](lone-voter-clock.md): one wrong date puts timestamps ahead for good.
- [misdelivery](misdelivery.md): a message that reached the wrong member deafened it, or stopped the leader.
- [pause-lag](pause-lag.md): time lags for minutes after a pause, and then jumps.
- [queue-hidden-in-deferrals](queue-hidden-in-deferrals.md): a pinned loop moved its queue to where the pacer could not see it.
- [regroup-full-disk](regroup-full-disk.md): with one full disk, a regrouping gets only one attempt.
- [regroup-large-log](regroup-large-log.md): no leader after a power cut, if a log was slow to send.
- [removal-as-disk-fills](removal-as-disk-fills.md): removing a member that is down, just as another's disk fills, stops the group.
- [requests-outrun-reads](requests-outrun-reads.md): a process of many clients that had fallen behind kept itself behind.
- [removal-no-election](removal-no-election.md): two of three members never elect after a removal.
- [removed-member-runs-beside-cut-link](removed-member-runs-beside-cut-link.md): a removed member does not stop while its link to the leader is cut.
- [replace-drops-live-member](replace-drops-live-member.md): `member replace` removed a running member at once, if its link to the leader was cut.
- [rival-proposers](rival-proposers.md): two members proposed to regroup, and waited for each other for ever.
- [running-members-exit-after-64-lists](running-members-exit-after-64-lists.md): members that had kept their `--peers` all exited after 64 further lists.
- [session-published-early](session-published-early.md): a frontend's loops could find a session before its features were set.
- [silent-leader-lengthens-log](silent-leader-lengthens-log.md): three members of five elected nobody beside one cut link.
- [slow-clock-stops-timestamps](slow-clock-stops-timestamps.md): one slow wall clock turned a pause into a lasting stop.
- [slow-disks-never-elect](slow-disks-never-elect.md): with slow disks, a short pause leaves running members without a leader for a minute.
- [slow-leader-keeps-lead](slow-leader-keeps-lead.md): a leader too slow for a lease kept a sound majority from serving.
- [stop-demotes-slow-member](stop-demotes-slow-member.md): stopping one member during another's slow write left no majority.
- [throttled-followers-stop-timestamps](throttled-followers-stop-timestamps.md): two followers that pause for over 0.2 s in every round trip stop timestamps.
- [two-fleets](two-fleets.md): a frontend paced only one of two identities at a time.
- [unapplied-demotion](unapplied-demotion.md): a deposed leader passed the quorum check.
- [vote-back](vote-back.md): a member that was paused stays without its vote for up to a minute.
- [backlog-keeps-sick-leader](backlog-keeps-sick-leader.md): a starved leader stays while lookups wait for it.
- [backlog-keeps-uncallable-leader](backlog-keeps-uncallable-leader.md): a leader whose link drops large packets never hands over while scans of routes queue there.
- [dead-sessions-inflate-fleet](dead-sessions-inflate-fleet.md): a fleet that restarts or is cut off counts two or three times, and is rationed for that.
- [fourth-relay-slows-fleet](fourth-relay-slows-fleet.md): a fourth small relay makes the fleet leave its idle members, and wait 20 times as long.
- [full-link-never-drains](full-link-never-drains.md): after a freeze of 3 s, a link that is 80% used stays full.
- [large-batches-starve-cut-relay](large-batches-starve-cut-relay.md): at a relay that is cut from the leader, one identity's large batches stall another's timestamps.
- [new-leader-needs-dns](new-leader-needs-dns.md): while DNS is down, a failover stops timestamps 27 s later.
- [shield-rises-before-tickets](shield-rises-before-tickets.md): gateways leave the members before they have a session with any relay.
- [starved-members-drown-in-own-messages](starved-members-drown-in-own-messages.md): starved members' own messages use up their processors, and they keep no leader.
- [swapped-members-poll-themselves](swapped-members-poll-themselves.md): two members with names in DNS swap addresses, and the third's loss then stops timestamps.

## Members with old disks or memory

- [catching-up-clock-hides-rollback](catching-up-clock-hides-rollback.md): a clock that catches up in small steps hides that its member was put back.
- [racing-clock-beside-late-messages](racing-clock-beside-late-messages.md): late messages, or a late poll, let a racing clock hide a rollback.
- [racing-clock-beside-lying-relay](racing-clock-beside-lying-relay.md): a gateway accepted a proof that a racing clock and a late poll had made.
- [boot-dir-on-disk](boot-dir-on-disk.md): a rollback marker that was put back with its disk verified that disk.
- [boot-dir-put-back](boot-dir-put-back.md): a boot directory on the data's volume verified an old disk.
- [emptied-boot-dir-costs-recovery](emptied-boot-dir-costs-recovery.md): after its marker was deleted, a member took a plain restart for a reboot.
- [late-answer-hides-rollback](late-answer-hides-rollback.md): a late message made a member that was put back support a deposed leader.
- [leader-put-back-quickly](leader-put-back-quickly.md): a leader that is put back within a second gives old timestamps.
- [members-rolled-back](members-rolled-back.md): members that are all put back to one snapshot repeat IDs, and are not obeyed.
- [memory-rolled-back](memory-rolled-back.md): a member that is put back with its memory loses commits, and time goes back.
- [only-voter-copied](only-voter-copied.md): two copies of an only voter both lead.
- [only-voter-old-disk](only-voter-old-disk.md): an only voter on an old disk regroups with empty learners.
- [outdated-log-obeys-revoked](outdated-log-obeys-revoked.md): an outdated log went without a revocation that the keepers had shown it.
- [outgrown-peers](outgrown-peers.md): a founder on an old disk leads a second group.
- [overwritten-roll](overwritten-roll.md): members on old disks replaced the keepers' roll.
- [pause-hides-rollback](pause-hides-rollback.md): two kinds of pause hid a member that was put back.
- [put-back-beside-restart](put-back-beside-restart.md): a member that was put back beside a restarted peer sent timestamps back.
- [put-back-earlier-process](put-back-earlier-process.md): a follower panics if it is put back to before its last restart.
- [put-back-never-exits](put-back-never-exits.md): a process whose VM was put back never exits if its log is blocked.
- [put-back-successors-clock](put-back-successors-clock.md): a voter that is put back takes the successor's time, and supports the deposed leader.
- [put-back-unchecked](put-back-unchecked.md): a lying relay, or a paused leader, lets a leader that was put back give old timestamps.
- [put-back-voter](put-back-voter.md): a voter that is put back forgets what happened during another member's short cut.
- [rare-rollbacks](rare-rollbacks.md): a voter that was put back elected a leader that lacked commits.
- [reboot-beside-cut-link](reboot-beside-cut-link.md): a rebooted member gets no vote while its link to the leader is cut.
- [reboot-beside-full-disk](reboot-beside-full-disk.md): a reboot beside a member with a full disk stops the group until an operator acts.
- [reboot-beside-slow-member](reboot-beside-slow-member.md): a reboot beside a member with very slow links stopped the group for good.
- [regroup-beside-cut-link](regroup-beside-cut-link.md): after a power cut, one cut link keeps three running members from electing a leader.
- [regroup-ignores-later-roll](regroup-ignores-later-roll.md): members regrouped on a log that the keepers knew to be old, and lost a confirmed hold.
- [removal-during-proof](removal-during-proof.md): `node remove` made a log that had lost only renewals pass for outdated.
- [restart-hides-terms](restart-hides-terms.md): a member that is put back with its memory, and then restarted, lets a fence repeat.
- [short-peers-again](short-peers-again.md): a founder with its old disk and its old `--peers` leads a second group.
- [stale-majority-recovers-itself](stale-majority-recovers-itself.md): two members that knew their disks to be stale recovered by themselves, and lost a hold.
- [two-old-while-growing](two-old-while-growing.md): two old disks of five lose commits while only three members vote.
- [lead-hides-put-back-member](lead-hides-put-back-member.md): in a group that was ahead, no member kept the time.
- [moved-in-lead-forgotten](moved-in-lead-forgotten.md): one fast clock deleted the record of the group's lead.
- [once-fast-clocks-send-time-back](once-fast-clocks-send-time-back.md): old disks repeated timestamps long after the clocks were set right.
- [right-keepers-do-not-count](right-keepers-do-not-count.md): old disks repeated timestamps although every keeper's clock was right.
- [slow-clock-beside-cut-repeats-time](slow-clock-beside-cut-repeats-time.md): old disks repeated timestamps beside one slow clock and one cut link.
- [rollback-throws-time-ahead](rollback-throws-time-ahead.md): after a rollback, release 0.3.0 moved time 30 days ahead.
- [founding-lead-overrules-keepers](founding-lead-overrules-keepers.md): a founding's lead that was long gone let slow members move time ahead.
- [cut-members-throw-time-ahead](cut-members-throw-time-ahead.md): members that were cut off bring back a lead that was shed.

## `recover` and `restore`

- [expired-roll-beside-removed-node](expired-roll-beside-removed-node.md): with one name for all nodes and an expired signer, an absent node makes a restore forget a revocation.
- [expired-signer-forgets-revocation](expired-signer-forgets-revocation.md): a restore after the members' certificates had expired forgot a saved revocation.
- [hold-of-collected-snapshot](hold-of-collected-snapshot.md): after a restore, `gc hold` accepted a snapshot that had been collected.
- [off-keeper-beside-old-disk](off-keeper-beside-old-disk.md): a recovery trusted a roll, though a switched-off keeper could hide a later one.
- [old-members-return](old-members-return.md): members that were truly off start on their disks after a recovery that heard too few keepers, and two groups give timestamps.
- [site-returns](site-returns.md): a site that was truly off for a `recover` starts again, and two groups give timestamps.
- [early-backup-brings-lead-back](early-backup-brings-lead-back.md): after moving in, restoring two backups in turn took time back.
- [refused-node-keeps-roll](refused-node-keeps-roll.md): nodes that were turned away became keepers, and stopped timestamps.
- [init-takes-over-meridian-nodes](init-takes-over-meridian-nodes.md): `init --cluster-id` took over nodes that needed `restore`.
- [learners-replace-suspended-voter](learners-replace-suspended-voter.md): learners recovered by themselves beside suspended voters, which then gave old timestamps.
- [silent-node-moves-in](silent-node-moves-in.md): a node that told no timestamp brought later data in without a floor.
- [clock-lets-later-node-in](clock-lets-later-node-in.md): a node with later data was let in once the clock had passed that, so an older transaction missed it.
- [suspended-only-voter](suspended-only-voter.md): `recover` replaced a suspended only voter without asking.
- [suspended-majority-after-recover](suspended-majority-after-recover.md): a suspended majority gives old timestamps after a `recover` that asked nothing.
- [named-keeper-beside-slow-clocks](named-keeper-beside-slow-clocks.md): a recovery that names keepers can send timestamps back under slow clocks.
- [named-keepers-mislead-next-recovery](named-keepers-mislead-next-recovery.md): a recovery that hears only the keepers which an earlier one named loses a hold.
- [unsaved-hold-is-shown](unsaved-hold-is-shown.md): `meridian gc` showed a hold that a restore then lost unnoticed.
- [undone-lifetime-is-shown-as-saved](undone-lifetime-is-shown-as-saved.md): `meridian gc` showed collection as off, and a restore turned it on unnoticed.
- [interrupted-restore-blames-running-nodes](interrupted-restore-blames-running-nodes.md): an interrupted `restore` advised naming running nodes as switched off.
- [lagging-keeper-blocks-expired-recovery](lagging-keeper-blocks-expired-recovery.md): a keeper that lags by seconds blocks a recovery, if the roll's signer has expired.
- [staggered-keepers-block-expired-recovery](staggered-keepers-block-expired-recovery.md): keepers that went down one by one blocked a recovery, if the roll's signer had expired.
- [operators-told-what-is-not-so](operators-told-what-is-not-so.md): commands and the manual misled an operator during recoveries and changes of members.
- [rebuild-overlooks-forgotten-notaries](rebuild-overlooks-forgotten-notaries.md): after a restore had undone finalizing, a rebuild skipped its check of notaries.
- [restore-locks-directory-late](restore-locks-directory-late.md): `restore` found its directory in use only after the keepers had promised.
- [restore-of-older-group-never-forms](restore-of-older-group-never-forms.md): a restored group did not form if a member had been added since the backup.
- [restore-revives-silence](restore-revives-silence.md): a restore brought back a silence that had ended, so `node remove` gave up a node that was away for 3 s.
- [newer-keeper-never-asked](newer-keeper-never-asked.md): after a restore in a large cluster, a removal or revocation could stay forgotten.
- [recovery-deletes-by-older-rules](recovery-deletes-by-older-rules.md): a restore deleted replicas and versions that a lost rule, lifetime or hold had protected.
- [backup-overwrites-device](backup-overwrites-device.md): `backup` overwrote a disk without asking.
- [bans-pending](bans-pending.md): after a restore, a healthy node can stay unaccounted for.
- [disk-backups-look-alike](disk-backups-look-alike.md): `backup --data` printed the same time for an older log.
- [disk-lost-across-restore](disk-lost-across-restore.md): after a slow restore, the ranges of a lost disk wait for an operator.
- [first-node-after-restore](first-node-after-restore.md): the first storage node cannot join a restored cluster.
- [forgotten-dead-node](forgotten-dead-node.md): one dead node that a restore forgot stops all its ranges.
- [full-log-blocks-restore](full-log-blocks-restore.md): one storage node's full log stops `restore`, which hides the reason and speaks of theft.
- [guessed-floor-takes-slow-clock](guessed-floor-takes-slow-clock.md): beside a roll that bounds no time, a plan believed the slower half of the clocks.
- [hasty-recovery](hasty-recovery.md): a recovery ended a regrouping that was under way, and was not finished.
- [id-beyond-horizon](id-beyond-horizon.md): a restore could give a new node's ID again.
- [ids-outrun-their-floor](ids-outrun-their-floor.md): large splits took IDs faster than their floor grew.
- [lone-recovery-wrong-date](lone-recovery-wrong-date.md): one wrong date at a reboot moved a group of one 300 days ahead.
- [member-add-retry-not-durable](member-add-retry-not-durable.md): a repeated `member add` succeeded before the change was saved.
- [interrupted-recover-strands-group](interrupted-recover-strands-group.md): after an interrupted `recover`, timestamps stopped, and running it again was refused.
- [keepers-forget-promise](keepers-forget-promise.md): keepers on old disks forgot a recovery's promise, and two groups gave timestamps.
- [name-reused-after-restore](name-reused-after-restore.md): a restore forgot which names had been removed.
- [named-survivor](named-survivor.md): a restore serves old data after a true `--switched-off`.
- [no-witness-left](no-witness-left.md): old data is served once every witness of the newer data is gone.
- [old-disks-overwrite-restore](old-disks-overwrite-restore.md): old members overwrote a restored directory.
- [old-generation-ids](old-generation-ids.md): an old leader hands out the new generation's IDs.
- [old-majority-drops-long-pause](old-majority-drops-long-pause.md): a replaced majority woke from one pause, and gave lower timestamps.
- [old-majority-drops-pauses](old-majority-drops-pauses.md): a replaced majority forgot its pauses, and gave lower timestamps.
- [outdated-group-overwrites-sound-log](outdated-group-overwrites-sound-log.md): a group that knows its log to be outdated overwrites a sound one.
- [overtaken-restore-succeeds](overtaken-restore-succeeds.md): a `restore` that a later run had voided still reported success.
- [purge-after-recover](purge-after-recover.md): a purge that a recovery had lost came back with an old member, and took routes back.
- [recover-at-stranger](recover-at-stranger.md): `recover` could ask a member that had never been added, and was refused.
- [recover-beside-live](recover-beside-live.md): `recover` starts a second group beside a majority that the operator can reach.
- [recover-leaves-time-behind](recover-leaves-time-behind.md): after `recover`, timestamps ran half a minute behind.
- [recover-unreached-majority](recover-unreached-majority.md): `recover` beside a majority that nobody can reach starts a second group.
- [recovery-needs-full-disk](recovery-needs-full-disk.md): one member's full disk stops every recovery, though a sound majority runs.
- [removed-keepers](removed-keepers.md): `node remove` lets a replaced majority serve timestamps again.
- [replaced-group-returns-with-routes](replaced-group-returns-with-routes.md): members that a `restore` had replaced gave old routes when they all returned.
- [replaced-majority-gives-routes](replaced-majority-gives-routes.md): a majority that `recover` had replaced gave old routes.
- [replaced-majority-gives-safe-point](replaced-majority-gives-safe-point.md): a majority that `recover` had replaced could give clients an old safe point.
- [reserve-by-name](reserve-by-name.md): a second machine under a member's name lets two groups serve.
- [restore-before-rebuild](restore-before-rebuild.md): a restore takes back storage nodes that a rebuild had given up.
- [restore-beside-off-keepers-forgets-removal](restore-beside-off-keepers-forgets-removal.md): a restore beside switched-off keepers forgets that a node was removed.
- [restore-calls-running-nodes-silent](restore-calls-running-nodes-silent.md): after a change of authority, `restore` said to start nodes that ran.
- [restore-drops-recovered-members](restore-drops-recovered-members.md): a backup from just after `recover` restored a group of one.
- [restore-flood](restore-flood.md): the flood of reports after a restore chokes on itself.
- [restore-floor](restore-floor.md): timestamps go back across a restore under slow wall clocks.
- [restore-forgets-removal](restore-forgets-removal.md): a restore took back a node whose removal had been confirmed.
- [restore-forgets-restarts](restore-forgets-restarts.md): after a restore, a node that had restarted since the backup counted as not answering.
- [restore-forgets-revocation](restore-forgets-revocation.md): a restore forgot a revocation that had been confirmed.
- [restore-ignores-newer-keepers-removal](restore-ignores-newer-keepers-removal.md): a removal was still forgotten if its keepers had joined after the backup.
- [restore-lead-adds-up](restore-lead-adds-up.md): restores in quick succession made timestamps go back, with every clock right.
- [restore-old-address](restore-old-address.md): after a restore, a running node kept the address and labels of the backup.
- [restore-overwrites-later-roll](restore-overwrites-later-roll.md): a restore beside switched-off keepers forgot a revocation that they all held.
- [restore-reused-address](restore-reused-address.md): after a restore, a node at a retired node's address is refused.
- [restore-revives-maintenance](restore-revives-maintenance.md): a restore brought back a maintenance that had ended.
- [restore-revocations](restore-revocations.md): a restore lets a certificate back in that was revoked after the backup.
- [restore-slow-clocks](restore-slow-clocks.md): timestamps go back if every machine has a slow clock at a restore.
- [restored-node-stops-gc](restored-node-stops-gc.md): a dead node that was newer than the backup passed for TiKV, and stopped garbage collection.
- [restore-trusts-abandoned-roll](restore-trusts-abandoned-roll.md): a second restore believed a roll that nobody had renewed.
- [restore-undoes-finalizing](restore-undoes-finalizing.md): a restore silently undid finalizing, and a drain then stopped every key.
- [retired-node-blocks-refinalizing](retired-node-blocks-refinalizing.md): a restore still undid finalizing, if its backup listed a node that was retired since.
- [retired-witness](retired-witness.md): after a restore, a drained node would not start to expose an old disk.
- [revoked-signer-hides-revocation](revoked-signer-hides-revocation.md): revoking the lost members' certificates after a restore erases a revocation that every keeper holds.
- [roll-late-joiner](roll-late-joiner.md): a restore shuts out a healthy node that joined after a rebuild.
- [second-recovery](second-recovery.md): a recovery just after another could make timestamps go back.
- [second-recovery-by-clocks](second-recovery-by-clocks.md): a recovery by the clocks, just after one by the roll, went back.
- [shut-out-on-roll](shut-out-on-roll.md): a second rebuild could let in the nodes that the first gave up.
- [stale-voucher](stale-voucher.md): a member that knew its disk to be old vouched for a recovery.
- [unattended-recovery-lowers-safe-point](unattended-recovery-lowers-safe-point.md): the safe point went down after the group had recovered by itself.
- [two-recovers-both-succeed](two-recovers-both-succeed.md): two runs of `recover` both reported success.
- [uncommitted-first-roll](uncommitted-first-roll.md): a recovery trusts a first roll that bound nobody.
- [undrained-retired-node](undrained-retired-node.md): after a restore, `drain --cancel` kept a node that takes no replica.
- [unmounted-newcomer](unmounted-newcomer.md): after a restore, an empty node kept a newer node from its own address.
- [unmounted-witness](unmounted-witness.md): an empty node in a witness's place let a rebuilt range serve old data.
- [unnamed-nodes-return](unnamed-nodes-return.md): nodes that a rebuild gave up without naming them return after a restore.
- [unpromised-survivor](unpromised-survivor.md): a member that only a recovery's second survey found counted as a survivor without a promise.
- [unstarted-member-blocks-recovery](unstarted-member-blocks-recovery.md): a member that was added and never started keeps the group from recovering by itself.
- [vacated-route](vacated-route.md): a healthy range never gets its route back after `recover`.
- [lost-members-serve-again](lost-members-serve-again.md): members that were called lost start again, and two groups give timestamps.
- [member-of-other-founding-takes-over](member-of-other-founding-takes-over.md): one rehearsal's directory replaced the whole group's log.
- [newcomers-backup-turns-nodes-away](newcomers-backup-turns-nodes-away.md): a restore from an early backup refused every sound node.
- [newer-backup-hides-bypassing-group](newer-backup-hides-bypassing-group.md): a restore from a newer backup does not ask about a group that began from an older one.
- [removed-nodes-vouch-for-old-roll](removed-nodes-vouch-for-old-roll.md): a restore believed storage nodes that knew of their removal.
- [untold-keepers-vouch-for-old-roll](untold-keepers-vouch-for-old-roll.md): a restore believes keepers that were all removed while they were off.
- [refused-keepers-vouch-for-old-roll](refused-keepers-vouch-for-old-roll.md): a second restore believed keepers that the first had bypassed.
- [restore-lowers-high-ids](restore-lowers-high-ids.md): IDs that were ahead of their floor went back after a restore.
- [logged-id-lead-lowers-later-ids](logged-id-lead-lowers-later-ids.md): a quick second restore, of an earlier backup, began with lower IDs.
- [slow-clock-backup-sends-time-back](slow-clock-backup-sends-time-back.md): a second restore without a roll can undo the false lead of the first.
- [restore-lowers-safe-point](restore-lowers-safe-point.md): the safe point went back after a restore that heard every keeper.
- [restore-takes-other-founding](restore-takes-other-founding.md): a rehearsal's backup passed for the real cluster's.
- [restore-turns-written-node-away](restore-turns-written-node-away.md): one recent write had a sound node refused for good.
- [second-founding-stalls-roll](second-founding-stalls-roll.md): new keepers refused every roll after a rehearsal.
- [second-init-sends-time-back](second-init-sends-time-back.md): `init` in place of `restore` gave timestamps again.
- [unsplit-range-moves-in-unvetted](unsplit-range-moves-in-unvetted.md): a database with later data moved in unnoticed.
- [rollback-to-0-1-1-ends-held-deletions](rollback-to-0-1-1-ends-held-deletions.md): a rollback to 0.1.1 deletes replicas that a restore had promised to keep.
- [slow-keepers-never-answer-survey](slow-keepers-never-answer-survey.md): keepers with slow disks counted as silent in every survey.
- [full-keeper-strands-recovery](full-keeper-strands-recovery.md): a keeper that cannot write makes a recovery end the old group, and never begin the new.
- [recover-counts-member-twice](recover-counts-member-twice.md): `recover` counts a member and its clock once for each spelling of its address.
- [recovery-takes-mistyped-nodes](recovery-takes-mistyped-nodes.md): a mistyped `--ignore-store` or `--stores` passes without a word.

## `range recover`

- [cached-lost-outcome](cached-lost-outcome.md): after `range recover`, a client stays stuck at a lock whose outcome it had cached.
- [client-go-status-after-rebuild](client-go-status-after-rebuild.md): `client-go` was told that a lost commit was rolled back.
- [consent-beyond-plan](consent-beyond-plan.md): `--accept-total-loss` covered keys that the confirmed plan had not listed so.
- [fast-clock](fast-clock.md): one fast clock ends the wait of `range recover` early.
- [json-rebuild-lists-nothing](json-rebuild-lists-nothing.md): an interrupted `range recover --json` never listed the keys that lost writes.
- [outdated-confirmation](outdated-confirmation.md): a node that had just been shut out could answer a waiting request.
- [plan-outlasts-restore](plan-outlasts-restore.md): `range recover` went on after a restore, and emptied keys that its plan had kept.
- [rebuild-beside-cut-link](rebuild-beside-cut-link.md): one cut link between the leader and any storage node stops `range recover`.
- [rebuild-commits-rolled-back](rebuild-commits-rolled-back.md): after `range recover`, `StatusOf` called a rolled-back payment committed.
- [rebuild-lost-lock](rebuild-lost-lock.md): half of a transfer commits after `range recover` has ended.
- [rebuild-old-route](rebuild-old-route.md): `range recover` rebuilt from an abandoned replica, and deleted the current one.
- [rebuild-revives-transaction](rebuild-revives-transaction.md): a transaction that was rolled back commits after `range recover`, without its other keys.
- [rebuild-rolls-back-committed-lock](rebuild-rolls-back-committed-lock.md): a rebuild discarded a committed write that its survivor held.
- [rebuild-starved](rebuild-starved.md): `range recover` never ends while leadership moves more often than every 45 s.
- [rebuild-unlisted-key](rebuild-unlisted-key.md): a rebuild lost a write to a key that it did not list.
- [rebuild-unnamed-node](rebuild-unnamed-node.md): `range recover` gave up a node that nobody had named, and emptied its keys.
- [rebuilt-epoch-back](rebuilt-epoch-back.md): a second rebuild set a key's epoch back.
- [refused-in-outage](refused-in-outage.md): some requests are not served in the first 40 s of an outage of the coordinator.
- [remove-unrouted](remove-unrouted.md): `node remove` gave up a range's majority for good.
- [status-after-rebuild](status-after-rebuild.md): a lost commit was called rolled back.
- [suspended-range](suspended-range.md): a range that was suspended whole wakes with its lease.
- [wide-rebuild](wide-rebuild.md): `range recover` never finishes for a wide span.
- [wide-survey](wide-survey.md): after a wide loss, `range recover` sends gigabytes in each survey.
- [empty-keeper-ends-witness-wait](empty-keeper-ends-witness-wait.md): an empty keeper had the one witness of a rebuild removed.
- [keepers-word-lost-at-failover](keepers-word-lost-at-failover.md): a witness's muster ended with the leader that heard it.
- [upgraded-keeper-accuses-survivor](upgraded-keeper-accuses-survivor.md): an upgraded keeper said that a rebuild had given up every node.
- [returning-keeper-undoes-rebuild](returning-keeper-undoes-rebuild.md): the keeper that knew of a rebuild ended the wait without telling.

## Storage nodes with old disks or memory

- [displaced-notary](displaced-notary.md): an old disk at its notary's address was accepted, and served old data.
- [fifth-voter](fifth-voter.md): an old disk does not ask a learner that has become the fifth voter.
- [foreign-node-blocks-restart](foreign-node-blocks-restart.md): a storage node could not start while another cluster's node had its old address.
- [forgotten-attestation](forgotten-attestation.md): a storage node that is killed forgets that a peer has just verified its disk.
- [forgotten-commit](forgotten-commit.md): a leader that is put back with its memory reads past a write that it had confirmed.
- [fourth-voter](fourth-voter.md): a write beside a promotion was on only two disks of four.
- [killed-while-starting](killed-while-starting.md): a node that was killed as it started then waited for a dead peer.
- [late-answers](late-answers.md): a node that is put back with its memory takes an old answer for a new read.
- [later-voters-term](later-voters-term.md): an old disk votes again in a term that only a later voter remembers.
- [leaving-voter](leaving-voter.md): a write beside a removal is lost with two bad disks of four.
- [lost-node-returned](lost-node-returned.md): an old disk did not wait for a lost node that had been taken back.
- [manifest-hole](manifest-hole.md): one damaged file made a storage node serve old data as current.
- [node-memory-rolled-back](node-memory-rolled-back.md): a storage node that is put back with its memory elects a stale leader.
- [old-list-recovery](old-list-recovery.md): an old disk does not ask a voter that joined after it was copied.
- [only-voter-early](only-voter-early.md): a range of one voter answers a write before it is countersigned.
- [outgrown-range](outgrown-range.md): two bad disks bring back the three voters that a range of five once had.
- [slow-roll-keeps-dead-notary](slow-roll-keeps-dead-notary.md): while the roll was slow to settle, a dead notary kept its seats.
- [stranded-seats](stranded-seats.md): two ordinary faults leave nodes without their notaries, and stop every range.

## Ranges' elections, splits and merges

- [cut-link-keeps-merge-frozen](cut-link-keeps-merge-frozen.md): one cut link during a merge stops the source range until the link is back.
- [cut-link-wakes-all-ranges](cut-link-wakes-all-ranges.md): one cut link between storage nodes keeps thousands of idle ranges awake.
- [stale-replica-stays-awake](stale-replica-stays-awake.md): a replica that has missed a change of its range stays awake beside a cut link.
- [deaf-leader](deaf-leader.md): a node whose port was blocked stopped the idle ranges that it led.
- [earlier-pause-hides-lost-zone](earlier-pause-hides-lost-zone.md): after storage nodes had paused, a zone's loss stopped transfers for about as long again.
- [early-commit](early-commit.md): a crash in a large turn gave a range two leaders.
- [endless-splits](endless-splits.md): a range that no bound divides is split without end.
- [huge-bound](huge-bound.md): a range that 0.1.0 split at a key of over 256 KiB has no route.
- [learner-resends](learner-resends.md): a leader sends a learner the same entries again, as fast as it can.
- [leaving-leader-deadlock](leaving-leader-deadlock.md): a range stops for good under a leader that has been removed.
- [leftover-without-routes](leftover-without-routes.md): without routes, one leftover replica stopped keys for good.
- [long-split-key](long-split-key.md): a split at a long key made ranges that the coordinator could never know.
- [merged-leftover](merged-leftover.md): a leftover replica kept a range from electing a leader.
- [old-tombstone](old-tombstone.md): a tombstone of release 0.1.0 can leave a range with two live voters stopped.
- [outage-election](outage-election.md): without the coordinator, a range could take many elections to find a leader.
- [outgoing-leader](outgoing-leader.md): an outgoing leader handed over to the same lagging voter for ever.
- [refusal-loop](refusal-loop.md): a follower that held an entry back made its leader resend without pause.
- [removal-forgotten](removal-forgotten.md): two healthy voters of a range never elected a leader after a removal.
- [repeated-split](repeated-split.md): each repeat of a split reads the whole range again.
- [skipped-split](skipped-split.md): a replica was deleted with the data of a range that it had yet to split off.
- [stranger-without-route](stranger-without-route.md): without a route, a voter ignored the only replica that it could elect.
- [unaware-voter](unaware-voter.md): a range elects nobody, because its new voter takes itself for a learner.
- [withheld-vote](withheld-vote.md): a range of five elects nobody, because of a voter that has been removed.
- [cut-off-node-hands-over-too-slowly](cut-off-node-hands-over-too-slowly.md): a node with 8,000 leaders that is cut from the members stops half of them for up to 35 s.
- [read-range-keeps-its-leader](read-range-keeps-its-leader.md): a range that is only read cannot be rid of its leader, so maintenance hangs.

## A storage node's disk, memory and loop

- [bad-block-forgotten](bad-block-forgotten.md): a node that had exited on a bad block restarted as sound, and was never repaired.
- [ballast-counts-against-memory-limit](ballast-counts-against-memory-limit.md): a small process under a memory limit collected garbage all the time.
- [bulk-removal](bulk-removal.md): removing a replica stopped its node, or crashed it.
- [collected-space-stays](collected-space-stays.md): much of a collected range's disk space was not given back.
- [copy-hides-read-error](copy-hides-read-error.md): a copy's sender hid its disk's read errors, so drains and repairs stalled.
- [copy-index](copy-index.md): one incoming copy could fill a node's memory, and eight its disk.
- [dead-node-connection-not-redialled](dead-node-connection-not-redialled.md): after a network cut healed, storage nodes stayed on their dead connections.
- [delete-range-stall](delete-range-stall.md): a DeleteRange that finds little stops the nodes of its range.
- [deleted-directory-counts-as-sound](deleted-directory-counts-as-sound.md): a node whose directory was deleted went on confirming writes.
- [deleted-space](deleted-space.md): deleting large values frees no disk.
- [deleted-tables-count-as-sound](deleted-tables-count-as-sound.md): a node whose tables were deleted went on confirming writes.
- [disk-size](disk-size.md): a storage node reports 1 TB, whatever its disk has.
- [dropped-log-space](dropped-log-space.md): deleted values kept their disk space in the log.
- [failed-open-panic](failed-open-panic.md): a storage node whose start meets an I/O error can panic before it says why.
- [new-leader-forgets-that-a-node-moved](new-leader-forgets-that-a-node-moved.md): after a failover, an empty node does not replace one that had moved to its address.
- [frozen-node-misses-new-members](frozen-node-misses-new-members.md): a storage node that was paused while all members were replaced does not find the new ones.
- [full-disk-node-spins](full-disk-node-spins.md): a storage node with a full disk burned a core and flooded its log.
- [hot-key-split-by-each-leader](hot-key-split-by-each-leader.md): with frequent failovers, the range of a hot key was split without end.
- [hot-key-outcome](hot-key-outcome.md): to find a transaction's outcome, the loop reads every later version of a key.
- [hung-disk-not-repaired](hung-disk-not-repaired.md): a node whose disk hung was not repaired while its ranges were only read.
- [install-stall](install-stall.md): catching up with one full range stops a node for seconds.
- [kept-logs](kept-logs.md): a node's return makes the others load all that it missed.
- [large-puts-never-land](large-puts-never-land.md): on a slow link, a value within the limit was never written.
- [lock-search](lock-search.md): abandoned locks in a full range stop a node's reads.
- [lock-versions](lock-versions.md): to find a key's value, the loop reads every version that only locked it.
- [node-files-readable-by-all](node-files-readable-by-all.md): every local user could read a node's data and its secret.
- [node-panics-without-inodes](node-panics-without-inodes.md): a node that could not make its next log panicked, and never said why.
- [read-error-empty-value](read-error-empty-value.md): a failed disk read makes a raw read return an empty value.
- [read-error-halts-replica](read-error-halts-replica.md): under TLS, a passing read error halts a replica until its node is restarted.
- [ready-without-split-off-replicas](ready-without-split-off-replicas.md): `ready` passed while a node lacked the ranges that split off in its absence.
- [refused-directory-is-rewritten](refused-directory-is-rewritten.md): a node rewrote a directory of a newer format before it refused it.
- [report-read-after-cancel](report-read-after-cancel.md): a storage node read a list that its loop was still writing.
- [returning-node-holds-all-it-missed](returning-node-holds-all-it-missed.md): a returning node held in memory all the log that it had missed.
- [full-port-ends-storage-node](full-port-ends-storage-node.md): callers took the descriptors that the database needed.
- [large-writes-fill-node-memory](large-writes-fill-node-memory.md): honest gateways got storage nodes killed.
- [dead-gateways-block-large-writes](dead-gateways-block-large-writes.md): dead gateways stopped everyone's large writes.
- [dead-gateways-block-large-reads](dead-gateways-block-large-reads.md): dead gateways stopped everyone's large reads.
- [abandoned-writes-fill-node-memory](abandoned-writes-fill-node-memory.md): writes whose callers gave up got storage nodes killed.

## Transactions, scans and garbage collection

- [cut-gateway-stalls-by-range](cut-gateway-stalls-by-range.md): a gateway with one cut link stopped a shared key once for each range beyond the cut.
- [cut-gateway-waits-holding-locks](cut-gateway-waits-holding-locks.md): a gateway kept its locks while it could not ask about another's.
- [cut-gateway-relocks-behind-lock](cut-gateway-relocks-behind-lock.md): a gateway that could not ask about an abandoned lock kept others from a shared key.
- [gateway-without-timestamps-keeps-locks](gateway-without-timestamps-keeps-locks.md): a gateway that was cut from the members renewed its locks for a minute.
- [reader-hangs-on-lock-that-is-gone](reader-hangs-on-lock-that-is-gone.md): a reader went on asking about a lock that had gone.
- [gc-call-ignores-gc-worker](gc-call-ignores-gc-worker.md): `DB.GC` ended transactions that a hold named `gc_worker` protected.
- [gc-commands-unguarded](gc-commands-unguarded.md): `DB.GC` ended transactions that a hold protected, and two `gc` commands took harmful input.
- [gc-worker-hold-outlives-upgrade](gc-worker-hold-outlives-upgrade.md): after the documented upgrade, an old collector's hold stopped garbage collection for good.
- [circle-of-locks-stops-gc](circle-of-locks-stops-gc.md): two locks that named each other as primary key stopped collection for good.
- [hold-on-collected-snapshot](hold-on-collected-snapshot.md): after a restore, a hold was accepted on a snapshot that was gone.
- [one-range-stops-all-collection](one-range-stops-all-collection.md): one range without a majority stopped garbage collection everywhere.
- [cut-gateway-holds-shared-key](cut-gateway-holds-shared-key.md): one gateway's cut link stopped every gateway's payments on a shared key.
- [cut-link-stops-gc](cut-link-stops-gc.md): one cut link and one abandoned lock stop garbage collection everywhere.
- [abandoned-scans-block-reads](abandoned-scans-block-reads.md): scans that were given up went on running, and blocked their gateway's other reads.
- [deadlines-stop-busy-key](deadlines-stop-busy-key.md): callers' deadlines stopped a busy key, 3 s at a time.
- [deadlines-waste-every-turn](deadlines-waste-every-turn.md): payments with deadlines stopped on a key that was asked for more than it could take.
- [empty-key-reverse-scan](empty-key-reverse-scan.md): a reverse scan repeated its keys without end.
- [forgotten-resolver](forgotten-resolver.md): a resolver is told that a collected commit was rolled back.
- [gc-call-ends-transaction-at-safe-point](gc-call-ends-transaction-at-safe-point.md): `DB.GC` rolls back a live transaction that began exactly at the safe point.
- [gc-half-transaction](gc-half-transaction.md): moving the safe point rolled back half of an acknowledged transfer.
- [gc-held-blames-healthy-range](gc-held-blames-healthy-range.md): `gc-held` blames a healthy range, and names no locked key.
- [gc-repeated-commit](gc-repeated-commit.md): a committed transfer was told to run again.
- [gc-stops-silently-amid-handovers](gc-stops-silently-amid-handovers.md): frequent changes of leader stop garbage collection, and its alert cannot fire.
- [gc-stuck](gc-stuck.md): the search for old versions cannot be stopped, and falls behind.
- [given-up-turns-stop-hot-key](given-up-turns-stop-hot-key.md): callers that gave up after their second conflict stopped all commits on a key.
- [large-transaction-gets-no-turn](large-transaction-gets-no-turn.md): a transaction of over 1,024 keys got no turn at a busy key.
- [lock-search-panics-after-recover](lock-search-panics-after-recover.md): a storage node crashed after a recovery, if it was searching for old locks.
- [lock-lives-as-long-as-begin-waited](lock-lives-as-long-as-begin-waited.md): a dead gateway's lock lasts as long as its `Begin` had waited.
- [large-page-never-crosses-slow-link](large-page-never-crosses-slow-link.md): a scan of large values never succeeded over a slow link.
- [large-writes-at-once-never-land](large-writes-at-once-never-land.md): large writes from one gateway kept getting their connection closed.
- [long-collection-drops-outcomes](long-collection-drops-outcomes.md): a collection kept no outcomes after its first step.
- [long-key-read-hangs](long-key-read-hangs.md): a read of a very long key hung instead of being refused.
- [one-cut-link](one-cut-link.md): a cut link between two storage nodes stops payments, and under TLS reads too.
- [own-deadline-denies-every-turn](own-deadline-denies-every-turn.md): a loop that gave each try its own deadline never got a turn.
- [questions-behind-stall](questions-behind-stall.md): a range that loses its majority holds up questions about others for seconds.
- [reader-kills-slow-commit](reader-kills-slow-commit.md): over a slow link, a reader rolled back every try of a large commit.
- [readers-starve-far-commit](readers-starve-far-commit.md): readers kept a distant gateway's commit from ever landing.
- [reverse-scan](reverse-scan.md): a reverse scan left out whole ranges, with no error.
- [safe-point-of-stock-nodes](safe-point-of-stock-nodes.md): the safe point moved although nobody resolved locks.
- [scan-over-deleted-keys-never-ends](scan-over-deleted-keys-never-ends.md): a scan over many deleted keys never succeeded.
- [short-scan-crawls-over-locks](short-scan-crawls-over-locks.md): a scan with a small limit crossed a dead gateway's locks one at a time.
- [shortened-bound-stops-scans](shortened-bound-stops-scans.md): no forward scan could cross a huge bound of release 0.1.0.
- [slow-loser-blocks-hot-key](slow-loser-blocks-hot-key.md): a transaction of over 3 s stopped a busy key at each try.
- [slow-update-blocks-key](slow-update-blocks-key.md): an `Update` of over 3 s kept others from its keys for a minute, and still failed.
- [starved-transfers](starved-transfers.md): a transfer could lose every conflict for a minute.
- [status-at-other-key](status-at-other-key.md): `TxnStatus` called a committed payment rolled back, at a key that it had only read.
- [suffixed-bound](suffixed-bound.md): a reverse scan left out a key at a bound that clients misread.
- [timestamp-without-time](timestamp-without-time.md): a transaction that started at 1 was told that committed keys do not exist.
- [timestamp-zero](timestamp-zero.md): a transaction was told that committed keys do not exist.
- [turn-lapses-in-long-commit](turn-lapses-in-long-commit.md): a large transaction lost its turn in the middle of its commit.
- [turns-starve-client-go](turns-starve-client-go.md): a writer that takes no turns never committed on a key where others did.
- [wide-batch-get-never-crosses-slow-link](wide-batch-get-never-crosses-slow-link.md): a `BatchGet` over many ranges never succeeded over a slow link.
- [wide-batch-gets-lose-connection](wide-batch-gets-lose-connection.md): concurrent `BatchGet`s over many ranges got their connection closed.
- [busy-range-has-writes-resent](busy-range-has-writes-resent.md): each large value crossed the network twenty times.
- [collection-crawls-beside-syncs](collection-crawls-beside-syncs.md): with syncs of 20 ms, a search for locks takes minutes.
- [dropped-hold-ends](dropped-hold-ends.md): a hold ended though it was never released.
- [gc-resumes-at-once](gc-resumes-at-once.md): after `gc off`, a new lifetime took effect at once.
- [hot-key-stays-jammed](hot-key-stays-jammed.md): one burst all but stops a hot key, and its ordinary load keeps it stopped.
- [kit-lock-search-hangs](kit-lock-search-hangs.md): with `nodekit`, a cut of 6 s stopped all collection for good.
- [probes-keep-gateway-collapsed](probes-keep-gateway-collapsed.md): after an outage of 30 s, a gateway at 40% of its capacity never recovers while its load lasts.
- [python-child-keeps-parents-hold](python-child-keeps-parents-hold.md): under gevent, a forked child kept a released hold, which stopped all collection.
- [uwsgi-idle-worker-keeps-hold](uwsgi-idle-worker-keeps-hold.md): an idle uWSGI worker kept a hold that it had released.
- [child-keeps-dead-parents-hold](child-keeps-dead-parents-hold.md): a dead gateway's hold lasted as long as its forked child.
- [idle-hold-stays-at-cut-relays](idle-hold-stays-at-cut-relays.md): an idle gateway's hold stayed at relays that were cut from the members.

## Raw keys and `DeleteRange`

- [convert-after-drop-revives-keys](convert-after-drop-revives-keys.md): a repeated `raw convert` after `raw drop` brought deleted keys back.
- [convert-blames-another-run](convert-blames-another-run.md): `raw convert` took the copies of a second run for obstacles, and said to delete them.
- [convert-overlooks-lost-copies](convert-overlooks-lost-copies.md): a repeated `raw convert` said that all bytes were checked, though a copy was gone.
- [delete-range-half-transaction](delete-range-half-transaction.md): a DeleteRange lost acknowledged writes outside its span.
- [delete-range-not-done](delete-range-not-done.md): `DeleteRange` of `txnkv` can return no error, and delete nothing.
- [delete-range-refused-per-range](delete-range-refused-per-range.md): a repeated DeleteRange is refused once for each range whose leader has moved.
- [delete-range-stops-old-learner](delete-range-stops-old-learner.md): during an upgrade, a `DeleteRange` beside a move stopped a node of 0.1.0.
- [drop-advises-deleting-only-copies](drop-advises-deleting-only-copies.md): after an interrupted `raw drop --unconverted`, the commands said to delete the only copies.
- [drop-without-copies](drop-without-copies.md): `meridian raw drop` deletes raw keys whose copies are gone.
- [late-delete-range](late-delete-range.md): a late copy of a transactional DeleteRange destroyed later commits.
- [late-first-try](late-first-try.md): a raw write of unknown outcome arrived after its caller had repeated it.
- [raw-bound-scans](raw-bound-scans.md): `GC` and transactional scans fail across a long raw bound.
- [raw-bounds](raw-bounds.md): rules and splits at raw keys were put elsewhere.
- [raw-swap](raw-swap.md): a raw write that was sent again took effect twice.
- [start-over-twice-loses-progress](start-over-twice-loses-progress.md): two runs of `raw convert --start-over` erased each other's progress.

## Repair and placement

- [adopted-copy-dropped](adopted-copy-dropped.md): a finished copy was thrown away after an outage of the coordinator.
- [adopted-move-in-rack](adopted-move-in-rack.md): after a failover, a move within a rack gave that rack two voters of four.
- [batch-reads-keep-node-hot](batch-reads-keep-node-hot.md): a range that is read in batches is split at its edge, and its node stays hot.
- [compressed-move](compressed-move.md): ranges that compress well are never repaired or drained.
- [copy-breaks-new-zone-counts](copy-breaks-new-zone-counts.md): a copy in flight breaks the `--zones` counts of a new rule.
- [copy-goes-on-to-full-node](copy-goes-on-to-full-node.md): the planner kept a copy going to a node that had filled up.
- [copy-grants](copy-grants.md): the grants for copies can keep a repair from finishing.
- [copy-to-excluded-node-gets-vote](copy-to-excluded-node-gets-vote.md): a copy goes on to a node that a new rule excludes.
- [crash-loop-goes-unnoticed](crash-loop-goes-unnoticed.md): a storage node that crashes every few seconds is given leaders again each time.
- [cut-and-dead](cut-and-dead.md): a range with one dead node and one that is cut off is never repaired.
- [dead-replica-unreported](dead-replica-unreported.md): a dead replica on a node that stalls is never reported.
- [drain-accepted-after-failover](drain-accepted-after-failover.md): just after a failover, a drain counts both ends of a move.
- [drain-accepted-amid-move](drain-accepted-amid-move.md): a drain that leaves too few racks is accepted while the node's ranges are moving.
- [drain-accepted-while-deletions-held](drain-accepted-while-deletions-held.md): a drain without room is accepted while deletions are held.
- [drain-accepted-without-room](drain-accepted-without-room.md): a drain that cannot fit is accepted, if two rules share the nodes.
- [drain-never-ends-beside-cut-link](drain-never-ends-beside-cut-link.md): a drain retries the same cut link, though another replica could send the copy.
- [drain-of-displaced-replica-never-ends](drain-of-displaced-replica-never-ends.md): the drain of a replica that was repaired into another zone is accepted, and cannot end.
- [drain-refused-beside-silent-zone](drain-refused-beside-silent-zone.md): under `--zones`, a silent zone makes drains in other zones fail.
- [drain-stalls-at-end-of-cut-link](drain-stalls-at-end-of-cut-link.md): a drain can stall if a hard spread leaves only nodes that a cut link parts.
- [drain-stalls-beside-large-zone](drain-stalls-beside-large-zone.md): a silent zone that has most of the nodes stops drains in the other zones.
- [drain-stalls-beside-zone-in-maintenance](drain-stalls-beside-zone-in-maintenance.md): while a zone is off under maintenance, drains in other zones move nothing.
- [drain-takes-down-node-that-rule-needs](drain-takes-down-node-that-rule-needs.md): a drain removes a rebooting node that a new rule needs.
- [drain-takes-node-that-rule-needs](drain-takes-node-that-rule-needs.md): a drain removes a node that a new rule still needs.
- [early-repair](early-repair.md): a range whose last copies are at risk is repaired before `repair_wait` is over.
- [ended-copy-adopted](ended-copy-adopted.md): after a failover, a copy that had ended could be granted again beyond a budget.
- [eviction-shortens-maintenance](eviction-shortens-maintenance.md): PD's `evict-leader-scheduler` cut a maintenance to an hour.
- [extra-voter-in-pause](extra-voter-in-pause.md): in a pause, an interrupted move leaves its range with an extra voter.
- [failed-split-not-retried](failed-split-not-retried.md): a step that timed out once was not tried again.
- [failover-forgets-named-leaver](failover-forgets-named-leaver.md): `range move` removes another replica if the leading member dies.
- [five-replicas-stop-at-two-nodes](five-replicas-stop-at-two-nodes.md): a range with five replicas stopped when two nodes died.
- [hard-spread-ignored](hard-spread-ignored.md): after a cancelled merge, two ranges ignore `--spread`, and `status` says HEALTHY.
- [healthy-before-leaders-move](healthy-before-leaders-move.md): `status` says HEALTHY while a range is led from a zone that its rule bars.
- [healthy-with-broken-spread](healthy-with-broken-spread.md): `status` says HEALTHY while a hard spread is broken and cannot be mended.
- [healthy-with-extra-voter](healthy-with-extra-voter.md): `status` says HEALTHY while a range has a voter too many.
- [large-rack](large-rack.md): nothing is repaired after the loss of a rack with most of the nodes.
- [leader-handed-to-unapplied-node](leader-handed-to-unapplied-node.md): a returning node was given leaders before it had applied its log, and those ranges stopped.
- [long-repair-wait](long-repair-wait.md): with a `repair_wait` of a day, a dead replica on a live node is never replaced.
- [maintenance-amid-move](maintenance-amid-move.md): a move could put a majority on nodes that were in maintenance.
- [maintenance-hangs-after-two-reboots](maintenance-hangs-after-two-reboots.md): planned reboots count as flapping, so the next `maintenance start` hangs.
- [maintenance-starts-repair-of-rebooted-node](maintenance-starts-repair-of-rebooted-node.md): maintenance of one node has another's replicas replaced, if that was rebooted twice.
- [maintenance-without-routes](maintenance-without-routes.md): maintenance was allowed for any nodes while routes were missing.
- [misread-labels](misread-labels.md): labels and lists are silently misread.
- [move-beside-dead](move-beside-dead.md): a move left a range without a majority while one node was down.
- [move-drops-node-in-maintenance](move-drops-node-in-maintenance.md): a move in flight deletes the replica of a node that is in maintenance.
- [move-in-pause-ignores-inner-rule](move-in-pause-ignores-inner-rule.md): in a pause, `range move` copies a rule's keys to a node that it excludes.
- [move-misreported](move-misreported.md): `range move` and `range split` misjudge how their move ended.
- [move-replaces-wrong-replica](move-replaces-wrong-replica.md): `range move` drops another replica than the one named, and breaks a hard spread.
- [moving-in-cuts-ranges-down](moving-in-cuts-ranges-down.md): a database that moved in lost two of its five replicas.
- [named-leaver-breaks-spread](named-leaver-breaks-spread.md): a lowered rule drops the only replica in a zone.
- [one-machine](one-machine.md): without labels, most of a range's replicas could share a machine.
- [last-voter-keeps-old-route](last-voter-keeps-old-route.md): a range that shrank to one replica kept its old route.
- [only-replica-gets-no-route](only-replica-gets-no-route.md): a range that has shrunk unseen to one replica keeps its old route.
- [pause-drops-voters](pause-drops-voters.md): a lowered rule deletes a replica during a pause, if a new leader adopts a copy.
- [purge-failover](purge-failover.md): after a purge, a new leader gave out the cluster's first route.
- [queued-voter](queued-voter.md): a voter that waits for its copy is reported as down.
- [catch-ups-escape-bytes-in-flight](catch-ups-escape-bytes-in-flight.md): copies to lagging voters ignore the budgets of bytes in flight.
- [raised-budget-ignored](raised-budget-ignored.md): a drain keeps a mistyped copy rate after the setting has been corrected.
- [repair-abandoned-under-raised-rule](repair-abandoned-under-raised-rule.md): a range that is short of a raised rule gives up a repair into the dead node's rack.
- [repair-in-maintenance](repair-in-maintenance.md): one slow disk had a node's replicas replaced during its maintenance.
- [repair-keeps-sender-that-cannot-dial](repair-keeps-sender-that-cannot-dial.md): a repair or drain retries for ever from a leader that cannot send to the only target.
- [repair-wait-overflows](repair-wait-overflows.md): a `repair_wait` of decades acted as a short one.
- [raised-rule-breaks-spread-in-maintenance](raised-rule-breaks-spread-in-maintenance.md): beside an absent replica, a raised rule breaks its spread and a lowered one stalls.
- [slow-copies](slow-copies.md): repair never finishes over slow links.
- [split-reports-another-split](split-reports-another-split.md): `range split --key` reports success after somebody else's split.
- [slow-flicker](slow-flicker.md): nodes that were slow in turn passed their leaders round without end.
- [spread-misses-uuids](spread-misses-uuids.md): a span of UUIDs was cut where no key can be.
- [stand-ins-wait](stand-ins-wait.md): stand-ins block every repair, and `status` names no way out.
- [survey-uses-the-slice-up](survey-uses-the-slice-up.md): while thousands of nodes joined, each waited for a survey of all the others.
- [voter-never-catches-up](voter-never-catches-up.md): a voter never catches up with a full range that compresses well.
- [walks-starve-registration](walks-starve-registration.md): after a power cut, 504 nodes took four minutes to register.
- [zone-with-empty-node-is-repaired](zone-with-empty-node-is-repaired.md): a silent zone is repaired in spite of `zone_wait`, if only one of its nodes holds replicas.
- [example-engine-misroutes-keys](example-engine-misroutes-keys.md): with the example engine, keys got the wrong route for good after the first split.
- [keeper-drain-stops-timestamps](keeper-drain-stops-timestamps.md): a drain removed a keeper that the roll needed.
- [kit-calls-stuck-copy-advancing](kit-calls-stuck-copy-advancing.md): with `nodekit`, a link that was cut during a copy stalled the repair for over 10 minutes.
- [kit-growing-range-never-repaired](kit-growing-range-never-repaired.md): with `nodekit`, a range that grew during its copy was never repaired.
- [kit-shares-its-directory](kit-shares-its-directory.md): two processes on `nodekit` could use one directory.
- [example-path-is-a-pattern](example-path-is-a-pattern.md): the example engine forgot its replicas if its path had a bracket.
- [kit-leader-never-hands-over](kit-leader-never-hands-over.md): with `nodekit`, a leader that was cut from the members kept its ranges from repair.
- [removal-counts-silent-nodes](removal-counts-silent-nodes.md): `node remove` gave a node up although all the others were down.
- [maintenance-forgets-dead-node](maintenance-forgets-dead-node.md): just after a failover, maintenance is granted beside a dead node, and a range stops.
- [own-nodes-get-no-first-range](own-nodes-get-no-first-range.md): after an unattended recovery, a cluster's first `nodekit` nodes never get a range.
- [rollback-breaks-host-spread](rollback-breaks-host-spread.md): after a rollback to 0.2.0, a rule with `--spread host` stops all repair.

## Our clients, and routes

- [cut-from-leader-slows-lookups](cut-from-leader-slows-lookups.md): in a large fleet, a gateway that was cut from the leader waited over a second for every route.
- [detour-misses-new-relay](detour-misses-new-relay.md): a `Router` that had lost the members never heard of a new relay.
- [busiest-gateways-lookups](busiest-gateways-lookups.md): a busy gateway's lookups waited for minutes.
- [detour-stranded-member](detour-stranded-member.md): one member that was cut off starved a Router behind a relay.
- [false-overload](false-overload.md): our client says that it is overloaded while few calls wait.
- [feed-stays-off](feed-stays-off.md): the route feed keeps asking two dead servers in turn, while the leader is in reach.
- [feed-waits-for-hung-file](feed-waits-for-hung-file.md): the route feed never started if its saved file could not be read.
- [finalized-behind-a-relay](finalized-behind-a-relay.md): finalizing makes a gateway ban its honest relay.
- [forgotten-connections-stall-gateway](forgotten-connections-stall-gateway.md): a firewall forgot a gateway's connections, and 15 s later its timestamps stopped for 9.5 s.
- [stale-udp-flow-is-never-left](stale-udp-flow-is-never-left.md): a member moved behind its address, and its callers kept to TCP for good.
- [full-frames-skip-relays](full-frames-skip-relays.md): a busy gateway's lookups skipped the relays, and waited for seconds.
- [hold-lost-behind-relay](hold-lost-behind-relay.md): a running transaction loses its snapshot when its relay cannot reach the leader.
- [lapse-with-old-members](lapse-with-old-members.md): a Router stopped 5 minutes after its seed died, among members of release 0.1.0.
- [lookups-feed-overload](lookups-feed-overload.md): late lookups of routes made a slow group slower.
- [next-leader-without-dns](next-leader-without-dns.md): while DNS was down, a gateway could not reach a range's next leader.
- [own-datagrams-are-heard](own-datagrams-are-heard.md): a client took its own requests for answers, and got no timestamp.
- [late-lookups-draw-handshakes](late-lookups-draw-handshakes.md): an outage made every gateway connect to a member.
- [shared-draft-of-routes](shared-draft-of-routes.md): gateways that shared a state directory showed a `SaveErr`.
- [waiting-lookups-fill-a-core](waiting-lookups-fill-a-core.md): after an outage, a busy gateway never caught up.
- [piling-lookups](piling-lookups.md): lookups that the leader could not answer grew until they took timestamps down.
- [probes-copied-to-tcp](probes-copied-to-tcp.md): a large fleet copied its probes to TCP, which kept the members' links full.
- [purge-by-key-leaves-piece](purge-by-key-leaves-piece.md): after a purge by key, a member that lagged gave out the route of a range that had been merged away.
- [queue-taken-for-silence](queue-taken-for-silence.md): gateways take a sudden queue for silence, and feed it.
- [quiet-gateway-stays-abroad](quiet-gateway-stays-abroad.md): a quiet gateway does not return to its own zone.
- [racing-relays](racing-relays.md): the relays' probes starve lookups at the leader.
- [route-memory-exceeded](route-memory-exceeded.md): routes with long bounds take several times the memory that `WithRouteMemory` allows.
- [router-shared-ignores-relays](router-shared-ignores-relays.md): a gateway that reaches only a relay gets timestamps, but never a route.
- [router-close-hangs](router-close-hangs.md): a Router's lookups hung for good once it was closed.
- [self-transfer-example](self-transfer-example.md): the transfer in the client's README made money if the payer was the payee.
- [short-deadlines-never-reach-members](short-deadlines-never-reach-members.md): in a large fleet, a gateway with short deadlines got no timestamp once it lost the relays.
- [slow-disk-and-loss](slow-disk-and-loss.md): two members of three served nothing for 40 s, in a storm that killed a voter during a demotion.
- [python-finalizer-deadlock](python-finalizer-deadlock.md): the agent's Python client hung for good when the collector released a hold.
- [python-foreign-cluster](python-foreign-cluster.md): the Python client took its timestamps from another cluster.
- [relay-ban-adds-up](relay-ban-adds-up.md): after several recoveries a gateway shuns an honest relay for minutes.
- [relay-feed-draws-unreachable-members](relay-feed-draws-unreachable-members.md): a relay that reached one follower had no route feed for up to two minutes.
- [relay-handshakes](relay-handshakes.md): gateways ask a relay for revocations every 22 s, for ever.
- [rollback-stops-relayed-gateways](rollback-stops-relayed-gateways.md): after a revocation, a member of 0.1.0 stops gateways that reach only relays.
- [router-cluster](router-cluster.md): a gateway took routes from another cluster.
- [router-cut-off-member](router-cut-off-member.md): a `Router` followed the list of a member that was cut off.
- [router-ignores-relays](router-ignores-relays.md): a `Router` that reached only relays got no routes.
- [router-seed-reused](router-seed-reused.md): a `Router` failed for good once its seed's address had another certificate.
- [router-starts-behind-relay](router-starts-behind-relay.md): a `Router` that had never reached a member heard of no other relay.
- [second-word-not-sought](second-word-not-sought.md): a Router that started through a relay could never use the members.
- [slow-relay-keeps-lookups](slow-relay-keeps-lookups.md): in a large fleet, lookups stayed with a slow relay for good.
- [wiped-follower-stops-routes](wiped-follower-stops-routes.md): no routes for 36 s, if the leader died just after a follower's disk was replaced.
- [split-unrouted-amid-failovers](split-unrouted-amid-failovers.md): beside a dead node, a split had no route for as long as leadership kept moving.
- [routes-wait-behind-blocked-tcp](routes-wait-behind-blocked-tcp.md): with the leader's TCP blocked, changed routes waited for 6 to 8 s.
- [unknown-successor](unknown-successor.md): a call waited 11 s for a frozen leader whose successor was not in its route.
- [spaced-addresses-are-dead-seeds](spaced-addresses-are-dead-seeds.md): the client accepted "a, b, c", and could reach only a.
- [handover-query-race](handover-query-race.md): a new leader that lacked routes rewrote a string while its calls read it.
- [agent-gives-no-region-amid-splits](agent-gives-no-region-amid-splits.md): amid splits, the agent gave PD's client no region and no error.
- [agent-gives-own-region-as-previous](agent-gives-own-region-as-previous.md): amid merges, `GetPrevRegion` at the agent gave the key's own region.
- [agent-scan-skips-keys](agent-scan-skips-keys.md): a scan through the agent that spanned a split and a merge succeeded with a hole.
- [balancer-stalls-every-two-minutes](balancer-stalls-every-two-minutes.md): with no fault, a gateway behind a balancer waits 1 to 6 s about every two minutes.
- [client-panics-in-reused-seat](client-panics-in-reused-seat.md): a client without datagrams crashed its process.
- [dropped-udp-picks-other-cluster](dropped-udp-picks-other-cluster.md): a gateway took a near cluster for its own far one.
- [gateway-takes-other-founding](gateway-takes-other-founding.md): a gateway took a rehearsal that had its cluster's ID.
- [gevent-fork-repeats-timestamps](gevent-fork-repeats-timestamps.md): under gevent, calls that had been answered at a fork returned in both processes.
- [java-client-dies-of-an-error](java-client-dies-of-an-error.md): a passing lack of heap or files ended the Java client for good.
- [large-fleet-waits-for-detour](large-fleet-waits-for-detour.md): in a large fleet, a gateway that reaches only a relay waits seconds for routes.
- [lone-address-picks-other-cluster](lone-address-picks-other-cluster.md): a gateway that reaches only another cluster takes it.
- [one-name-picks-other-cluster](one-name-picks-other-cluster.md): one stale record behind a name gives some gateways another cluster.
- [namesake-members-pick-other-cluster](namesake-members-pick-other-cluster.md): a stranger's names stood for the gateway's own members.
- [stranger-member-outvotes-relays](stranger-member-outvotes-relays.md): one member of another cluster outvoted any number of relays.
- [kit-join-ignores-names](kit-join-ignores-names.md): a new node on nodekit never joined beside a dead member that it knew by name.
- [no-route-two-hops-from-leader](no-route-two-hops-from-leader.md): without TLS, a gateway two hops from the leader gets timestamps, and no routes.
- [python-client-dies-without-files](python-client-dies-without-files.md): a passing lack of files ended the Python client for good.
- [python-client-hangs-after-interrupt](python-client-hangs-after-interrupt.md): an exception from a signal handler ended the Python client for good.
- [python-finalizer-stalls-all-threads](python-finalizer-stalls-all-threads.md): a finalizer that called the Python client on the client's own thread stalled every thread.
- [python-thread-not-restarted-after-main](python-thread-not-restarted-after-main.md): under Python 3.12.1, a restart of the agent ended an idle client whose main thread had returned.
- [rejected-udp-picks-other-cluster](rejected-udp-picks-other-cluster.md): a gateway whose datagrams bounced took another cluster.
- [router-forgets-restarting-relay](router-forgets-restarting-relay.md): a gateway gets timestamps through a relay that has returned, but no route.
- [rust-fork-repeats-timestamps](rust-fork-repeats-timestamps.md): after a fork, the Rust client's parent got timestamps twice.
- [second-address-picks-other-cluster](second-address-picks-other-cluster.md): a name's IPv6 address made a gateway take another cluster.
- [swapped-nodes-stay-crossed](swapped-nodes-stay-crossed.md): two nodes with names in DNS swap addresses, and gateways fail there until they restart.
- [trickle-spoils-saved-routes](trickle-spoils-saved-routes.md): after 14,000 single changes, a cold start gives no route until all are loaded.
- [unrouted-range-blocks-agents-lookups](unrouted-range-blocks-agents-lookups.md): one range without a route holds up the agent's lookups of healthy ones.
- [useless-sessions-block-tcp](useless-sessions-block-tcp.md): where UDP passes an Open and little more, the client never falls back on TCP.
- [uwsgi-workers-repeat-timestamps](uwsgi-workers-repeat-timestamps.md): under uWSGI, the Python client gave one timestamp twice.
- [agent-scans-starve-amid-splits](agent-scans-starve-amid-splits.md): long scans at the agent never ended while their span split.
- [gevent-pool-thread-strands-client](gevent-pool-thread-strands-client.md): under gevent, a call from the pool of real threads after the agent's restart stranded the client.
- [rust-child-hangs-after-fork](rust-child-hangs-after-fork.md): a forked child of a busy Rust gateway hung in its first call.

## PD's and TiKV's clients

- [stock-dial-has-no-keepalive](stock-dial-has-no-keepalive.md): `stockclient.Dial` stayed on a connection that a firewall had forgotten.
- [async-batch-get-hangs](async-batch-get-hangs.md): an asynchronous `BatchGet` whose context ends can block a connection for good.
- [empty-store-address](empty-store-address.md): new stock clients could not use a range that named a forgotten node.
- [etcd-foreign-cluster](etcd-foreign-cluster.md): etcd's client, given only its own members, read and wrote another cluster.
- [forwarded-scan](forwarded-scan.md): a scan of all routes failed unless it was sent to the leader.
- [gzip-never-served](gzip-never-served.md): `client-go` with its gzip option is never served.
- [http-dot-key](http-dot-key.md): PD's HTTP API answered the key "." with the range of the empty key.
- [http-foreign-cluster](http-foreign-cluster.md): PD's HTTP client, given only its own member, was answered by another cluster.
- [http-list-overlap](http-list-overlap.md): a list of PD's HTTP API could have two routes for one key.
- [http-old-route](http-old-route.md): after `recover`, PD's HTTP API gave a route whose epoch had gone back.
- [oversized-batch](oversized-batch.md): one message of over 16 MiB fails other callers' writes.
- [refusals-retried](refusals-retried.md): `client-go` repeated some refused requests for 40 s.
- [relay-only-reads](relay-only-reads.md): `txnkv` behind a relay worked for two minutes, and then its reads failed.
- [reverse-scan-first-range](reverse-scan-first-range.md): a reverse scan of `client-go` fails if its range is just then merged into the first.
- [rollback-drops-admission](rollback-drops-admission.md): a rollback to 0.1.1 dropped `admit_client_go`.
- [unwrapped-pd](unwrapped-pd.md): PD's unwrapped Go client was served, and could return wrong timestamps.
- [unknown-client-unguarded](unknown-client-unguarded.md): an unknown client's old commit timestamp could change a snapshot.
- [shared-node-name](shared-node-name.md): a new storage node could join under a live node's certificate name.
- [machine-script-insecure](machine-script-insecure.md): `deploy/machine.sh` turned TLS off by itself.
- [snapshot-keeps-outcomes](snapshot-keeps-outcomes.md): a snapshot of `txnkv` that is moved back can read half a transaction.
- [stock-forgets-relays](stock-forgets-relays.md): a stock client that reaches no member forgets its other relays.
- [stock-old-timestamp](stock-old-timestamp.md): PD's client can return an old timestamp, or 0.
- [stock-reused-address](stock-reused-address.md): etcd's client and PD's HTTP client use another cluster that has taken an address.
- [stock-start-beside-cut-leader](stock-start-beside-cut-leader.md): PD's client cannot start on a host that is cut from the leader alone.
- [relay-refuses-after-rollback](relay-refuses-after-rollback.md): a relay went on refusing PD's unwrapped client after all members were rolled back.
- [routes-behind-only-a-relay](routes-behind-only-a-relay.md): a gateway that reached only a relay waited 8 to 15 s for routes.
- [admin-client-beside-cut-leader](admin-client-beside-cut-leader.md): PD's client with an admin's certificate gets no timestamps while it is cut from the leader.
- [stock-start-beside-cut-relay](stock-start-beside-cut-relay.md): PD's client cannot start on a host that is cut from the relay that it is given.
- [stock-start-beside-crowded-member](stock-start-beside-crowded-member.md): in a fleet, PD's client could not start if it reached only one member.
- [stock-start-trusts-earlier-greeting](stock-start-trusts-earlier-greeting.md): PD's client could not start beside a cut leader that its host had just greeted.
- [stock-start](stock-start.md): a stock client never starts if it cannot reach a relay that it was never given.
- [tombstone-returns](tombstone-returns.md): running stock clients never used a removed node that a restore let return.
- [upgrade-url-switch](upgrade-url-switch.md): an upgrade from 0.1.0 fails about one call for a timestamp at each stock client.
- [pings-close-timestamp-stream](pings-close-timestamp-stream.md): a gRPC client that pings as it reads could lose its connection.
- [wrapped-client-gives-zero](wrapped-client-gives-zero.md): PD's wrapped client gave timestamp 0, with no error, when its gateway shut down.
- [scatter-not-kept-even](scatter-not-kept-even.md): after a node's restart, scattered ranges are neither dealt again nor balanced.
- [wrapped-client-piles-up-calls](wrapped-client-piles-up-calls.md): in an outage, `stockclient` kept every abandoned call until its process ran out of memory.

## Certificates and revocation

- [short-lived-certificates-block-restarts](short-lived-certificates-block-restarts.md): with certificates of 7 days, the cluster was DEGRADED for good.
- [empty-member-forwards-revoked-admin](empty-member-forwards-revoked-admin.md): the leader acted for a revoked admin, through a member with an empty disk.
- [authority-lost-in-power-cut](authority-lost-in-power-cut.md): a power cut after `cert ca` lost the authority's key.
- [cert-issue-overwrites-other-role](cert-issue-overwrites-other-role.md): `cert issue` destroyed another role's key without asking.
- [cert-issue-race](cert-issue-race.md): two runs of `cert issue` left a key and a certificate that did not match.
- [command-reaches-only-revoked-member](command-reaches-only-revoked-member.md): a command that heard no honest member believed a revoked one.
- [monitoring-can-write](monitoring-can-write.md): the manual gave Prometheus and browsers a certificate that can overwrite any key.
- [revoked-admin-recovers-stale-member](revoked-admin-recovers-stale-member.md): a member that missed an admin's revocation carries out that admin's `recover`.
- [disk-backup-has-secret](disk-backup-has-secret.md): `backup --data` wrote the members' secret for proofs into the backup.
- [expired-connection](expired-connection.md): an open connection outlasts its certificate's expiry.
- [expiring-authority](expiring-authority.md): nothing warned of an authority that expired before its certificates.
- [foreign-revocations](foreign-revocations.md): a cluster took over another cluster's revocations, for good.
- [missed-finalizing](missed-finalizing.md): servers that were cut off at finalizing keep gateways on the shared secret.
- [new-node-joins-thief](new-node-joins-thief.md): a new storage node joined a revoked member's cluster, and endorsed it.
- [operator-believes-revoked](operator-believes-revoked.md): an operator's command goes to a revoked member.
- [renewal-by-wrong-authority](renewal-by-wrong-authority.md): servers take a renewal from another cluster's authority, and no new client is served.
- [renewal-for-wrong-host-is-used](renewal-for-wrong-host-is-used.md): a server took a renewed certificate that was not for its own address.
- [renewal-missed-by-handshake](renewal-missed-by-handshake.md): a connection just after a renewal could get the old certificate.
- [renewal-not-yet-valid](renewal-not-yet-valid.md): a renewed certificate that was read before it was valid was never used.
- [renewal-keeps-old-connection](renewal-keeps-old-connection.md): after the members' certificates were renewed, lookups that need a connection failed for up to 9 s.
- [renewal-retrusts-retired-authority](renewal-retrusts-retired-authority.md): a plain renewal made servers trust a retired authority again.
- [revoked-member-alone](revoked-member-alone.md): a process that hears no honest member believes a revoked one.
- [revoked-member](revoked-member.md): a revoked member went on giving timestamps.
- [revoked-name-with-stray-space](revoked-name-with-stray-space.md): `cert revoke --name` with a stray CR or space reported success, and revoked nobody.
- [revoked-router](revoked-router.md): our client's Router believed a revoked member or storage node.
- [shared-serial](shared-serial.md): revoking a certificate also revoked another issuer's.
- [stolen-secret](stolen-secret.md): the secret for proofs outlasts a member's revocation.
- [thief-names-cluster](thief-names-cluster.md): a revoked member led a new gateway into another cluster.
- [admin-revoked-by-file-recovers](admin-revoked-by-file-recovers.md): an admin that was revoked by its file could run `recover`.
- [long-spiffe-name-cannot-be-revoked](long-spiffe-name-cannot-be-revoked.md): a name of over 64 bytes was served, and could not be revoked by its file or name.
- [long-name-revocation-falsely-confirmed](long-name-revocation-falsely-confirmed.md): members of 0.3.0 confirmed the revocation of a long name, and did not obey it.

## Stolen certificates and hostile requests

- [closed-connections-keep-answers](closed-connections-keep-answers.md): a member kept the unread answers of closed connections.
- [cut-roster](cut-roster.md): a thief hid the members from gateways by filling the roster.
- [declared-size](declared-size.md): one copy to each node stopped every range for good.
- [false-leader-stall](false-leader-stall.md): two changes of membership made a node apply everything in one turn.
- [false-lock](false-lock.md): a stolen `store` certificate undoes a transaction that has no key in its ranges.
- [false-merge](false-merge.md): a stolen store certificate read and changed ranges of which it had no replica.
- [foreign-pairs](foreign-pairs.md): a stolen `store` certificate adds keys of other ranges to a scan or a batch read.
- [forged-chain](forged-chain.md): a forged chain of certificates cost a member 150 handshakes.
- [former-replica](former-replica.md): a thief keeps a gateway's traffic for a range that has left its node.
- [frozen-neighbour](frozen-neighbour.md): a false leader froze a neighbouring range for good.
- [heartbeat-lists](heartbeat-lists.md): one certificate's heartbeats filled the leader.
- [hidden-streams](hidden-streams.md): one malformed header switched off the limits on memory.
- [http-headers-not-counted](http-headers-not-counted.md): unfinished HTTP requests were not counted against an identity's memory.
- [inherited-interval](inherited-interval.md): honest gateways had to keep the interval that a liar had earned.
- [kept-log-hog](kept-log-hog.md): one false follower uses up a node's reads of kept logs.
- [label-patterns](label-patterns.md): a gateway's regular expressions filled the leader.
- [leader-with-path](leader-with-path.md): a relay had a member refuse a lookup for good.
- [nested-request](nested-request.md): one request killed any member or storage node.
- [page-acts-at-storage-node](page-acts-at-storage-node.md): a page from another site could make storage nodes fence the running group.
- [pausing-relay](pausing-relay.md): a stolen `relay` certificate slows gateways by pausing them now and then.
- [peer-panics](peer-panics.md): one message killed a storage node, at every later start too.
- [planted-route](planted-route.md): a stolen `store` certificate has `client-go` send it the requests for every range.
- [planted-write](planted-write.md): a thief's timestamp makes `recover` and `restore` refuse on an honest node's word.
- [poisoned-prewrite](poisoned-prewrite.md): one small prewrite destroyed a range.
- [query-flood](query-flood.md): large route queries got past a member's limit on scans.
- [question-flood](question-flood.md): one certificate's questions got past a storage node's limits.
- [relay-as-gateway](relay-as-gateway.md): a stolen relay certificate caused a handover from one host.
- [relay-metrics](relay-metrics.md): a relay could switch off the leader's metrics.
- [relay-redirect](relay-redirect.md): a relay's redirect passed for a member's answer.
- [relay-writes-into-status](relay-writes-into-status.md): a relay could clear the operator's screen, and write its own lines into `status`.
- [silent-substitute](silent-substitute.md): at the peak, a member that had just come back took every gateway's batches before it could answer.
- [split-flood](split-flood.md): a false leader filled a node's memory with splits.
- [squatted-roster](squatted-roster.md): a thief kept an honest relay's entry in the roster.
- [state-bloat](state-bloat.md): one store certificate swelled the members' state until a reboot stopped timestamps.
- [surplus-gateways-evict-nodes](surplus-gateways-evict-nodes.md): gateways that found no room took the storage nodes' connections.
- [thief-decides-transaction](thief-decides-transaction.md): a stolen `store` certificate undoes a commit in a range that is not its own.
- [thief-holds-repair](thief-holds-repair.md): one store certificate holds up all repair.
- [unended-request](unended-request.md): requests that grow when decoded escaped the limits on memory.
- [unordered-copy](unordered-copy.md): a node installed a copy on its sender's word.
- [agent-port-serves-any-user](agent-port-serves-any-user.md): every local user got timestamps and routes at the agent's PD port.
- [denied-promise-not-logged](denied-promise-not-logged.md): a denied request to stop the rolls left no line in the log.
- [forwarded-answers-fill-leader](forwarded-answers-fill-leader.md): an observer filled the leader through a follower.
- [observer-uses-up-descriptors](observer-uses-up-descriptors.md): reads of the overview used up every member's files.
- [stolen-state-poses-as-members](stolen-state-poses-as-members.md): a gateway's key and state directory gave wrong timestamps.
- [unread-scrapes-blind-monitoring](unread-scrapes-blind-monitoring.md): six idle connections made every scrape fail.
- [pd-port-ignores-sockets-directory](pd-port-ignores-sockets-directory.md): the agent's PD port served a user whom the socket's directory shut out.

## What operators are told

- [dashboard-shows-stale-state](dashboard-shows-stale-state.md): the dashboard showed its last knowledge as the present.
- [drain-dated-too-early](drain-dated-too-early.md): a drain that began just after another node's death waited 5 minutes for that node.
- [drain-that-barely-fits](drain-that-barely-fits.md): a drain was accepted whose last replicas found no room.
- [healthy-beside-ailing-server](healthy-beside-ailing-server.md): `status` said HEALTHY beside a relay's or storage node's full log, or refused certificate.
- [nodes-blamed-for-slow-member](nodes-blamed-for-slow-member.md): `status` blamed the storage nodes for a member's slow syncs.
- [revoke-skips-relays](revoke-skips-relays.md): `cert revoke --wait` said "in force everywhere", and had asked no relay.
- [handover-called-lost-majority](handover-called-lost-majority.md): a command that met a planned handover said that the majority was lost.
- [gateway-list-skips-unheard-frontend](gateway-list-skips-unheard-frontend.md): `gateway list` left out the gateways of a frontend that was cut off, and did not say so.
- [range-list-shows-old-load](range-list-shows-old-load.md): `range list` gave a dead node as the leader of a stopped range, with its last load.
- [spread-called-even](spread-called-even.md): a span that was all on three nodes was called as even as the nodes allow.
- [status-misses-inherited-nodes](status-misses-inherited-nodes.md): `status` said HEALTHY after a mistaken `init --cluster-id`.
- [healthy-beside-cut-gateway](healthy-beside-cut-gateway.md): `status` said HEALTHY while a gateway's calls to one node kept failing.
- [healthy-before-first-review](healthy-before-first-review.md): just after a failover, `status` could say HEALTHY although a range lacked a replica.
- [backup-to-stream-lost](backup-to-stream-lost.md): `backup /dev/stdout` reported success, and the backup never arrived.
- [busy-leader-makes-drain-exit-2](busy-leader-makes-drain-exit-2.md): a busy leader made `drain` exit 2 while the drain went on.
- [deleted-directory-blamed-on-disk](deleted-directory-blamed-on-disk.md): `status` said that a sound disk "hangs or is full".
- [drain-outlasts-restore](drain-outlasts-restore.md): `drain` says that nodes are emptied and removed, when a restore has only forgotten them.
- [drain-refused-but-done](drain-refused-but-done.md): a command said "refused" about a change that it had made.
- [failed-log-write-passes-for-audit](failed-log-write-passes-for-audit.md): actions ran without an audit line once writes to the log failed.
- [finalize-beside-dead-node](finalize-beside-dead-node.md): `upgrade finalize` succeeded while a storage node was down.
- [foreign-cluster-advice](foreign-cluster-advice.md): after a mistaken `init`, every node advised discarding its data.
- [fractional-budget-lifts-limit](fractional-budget-lifts-limit.md): a copy budget of 0.5 was stored as "no limit".
- [full-port-does-not-tell-grpc-callers](full-port-does-not-tell-grpc-callers.md): a full port told gRPC callers "frame too large".
- [grpc-actions-not-audited](grpc-actions-not-audited.md): an admin's gRPC calls were not in the audit log.
- [healthy-too-soon](healthy-too-soon.md): `status` said HEALTHY while ranges broke their rule.
- [healthy-with-full-log](healthy-with-full-log.md): `status` said HEALTHY while a member's log was full, or its certificate files were refused.
- [kubernetes-members-have-no-zone](kubernetes-members-have-no-zone.md): the Kubernetes files give members and relays no `--zone`.
- [losable-rack-stops-cluster](losable-rack-stops-cluster.md): `status` says that any rack can be lost, and losing one stops the whole cluster.
- [losable-zone-stops-all-ranges](losable-zone-stops-all-ranges.md): `status` says that any zone can be lost, and losing the large one stops every range for 10 s.
- [lowered-rule-skips-prompt](lowered-rule-skips-prompt.md): `rule set --spread Rack` deleted replicas without asking.
- [maintenance-beside-cut-link](maintenance-beside-cut-link.md): maintenance is granted although the other replicas cannot reach each other.
- [maintenance-just-after-election](maintenance-just-after-election.md): a new leader granted maintenance beside a keeper that it could not call.
- [maintenance-moves-keepers-to-one-zone](maintenance-moves-keepers-to-one-zone.md): maintenance in one zone gives another most keepers, and its loss then stops timestamps.
- [no-alert-for-cut-off-member](no-alert-for-cut-off-member.md): a member lost its vote to a network cut, and no alert fired.
- [no-alert-without-route](no-alert-without-route.md): keys without a route were down, and nobody was paged.
- [no-leader-yet-timestamps-flow](no-leader-yet-timestamps-flow.md): with slow disks, `status` said that timestamps were refused while they flowed.
- [optional-serving-lists](optional-serving-lists.md): a node that left out two "optional" lists had all its ranges called UNKNOWN.
- [overlapping-member-add](overlapping-member-add.md): a `member add` that overlapped its first try was refused, though the member was added.
- [padding-empties-audit-line](padding-empties-audit-line.md): spaces before a request kept its content out of the audit log.
- [panic-exit-status](panic-exit-status.md): systemd never restarted a process that had panicked.
- [pause-beside-lost-rack](pause-beside-lost-rack.md): beside a lost rack that `status` called losable, a pause of 3 s stops timestamps until an operator acts.
- [rack-maintenance-stops-all-ranges](rack-maintenance-stops-all-ranges.md): a planned reboot of a large rack stops every range for 10 s.
- [refused-change-takes-effect](refused-change-takes-effect.md): on an outdated log, commands exited 4, and took effect.
- [removed-member-warning](removed-member-warning.md): a removed member is reported as a lost relay.
- [repair-alert-in-maintenance](repair-alert-in-maintenance.md): `MeridianRepairStalled` paged for planned maintenance.
- [replace-exit-code](replace-exit-code.md): `member replace` removed a member, and then said that nothing was changed.
- [finalize-amid-handover](finalize-amid-handover.md): `upgrade finalize` gave up when the lead moved.
- [replaced-member-status](replaced-member-status.md): a member whose copy leads says that timestamps are refused.
- [safe-zone-holds-most-keepers](safe-zone-holds-most-keepers.md): `status` says that a zone can be lost, and its loss stops timestamps.
- [served-without-a-route](served-without-a-route.md): just after `recover`, `status` says that all keys are served while their routes are refused.
- [slips-still-accepted](slips-still-accepted.md): odd names, doubtful sizes and a few other slips were taken without a word.
- [slow-alert-pages-healthy-zones](slow-alert-pages-healthy-zones.md): `MeridianSlowTimestamps` pages for good on a healthy 2+2+1 cluster.
- [slow-handover](slow-handover.md): a handover that took place was reported as refused.
- [swapped-address-advice](swapped-address-advice.md): two nodes that swapped addresses were each told to remove the other.
- [status-misses-other-members-gateways](status-misses-other-members-gateways.md): `status` knew only the gateways of the member that was asked.
- [unavailable-while-flowing](unavailable-while-flowing.md): a replaced majority called timestamps unavailable while they flowed.
- [uncallable-keeper-counts](uncallable-keeper-counts.md): `status` counted a keeper that stored no roll.
- [unfounded-advice](unfounded-advice.md): four messages said more than was known, or gave advice that did not help.
- [verdict-on-timestamps](verdict-on-timestamps.md): `status` called timestamps unavailable while they flowed.
- [waits-not-told](waits-not-told.md): only `explain` said what a drain, a repair or a maintenance waited for.
- [zones-without-racks](zones-without-racks.md): `status` said that any zone could be lost, but not a rack.
- [agent-has-no-version](agent-has-no-version.md): `gateway list` gave the released agent's version as "(devel)".
- [promise-reads-as-kept](promise-reads-as-kept.md): `status` seemed to say that a cluster without a roll needs no right clock.
- [bench-reports-refused-under-tls](bench-reports-refused-under-tls.md): `bench reports` cannot run under TLS.
- [bench-restart-repeats-lookups](bench-restart-repeats-lookups.md): `bench timestamps --restart-at` repeats waiting lookups for ever.
- [conform-passes-node-that-cannot-restart](conform-passes-node-that-cannot-restart.md): `conform` exits 0 for a node that can never be restarted.
- [dead-keepers-raise-no-alert](dead-keepers-raise-no-alert.md): nobody was paged while timestamps ran on the reserve.
- [gateway-authority-expires-unannounced](gateway-authority-expires-unannounced.md): `status` never warns of the gateways' expiring intermediate authority.
- [keeper-ailments-not-shown](keeper-ailments-not-shown.md): `status` knew nothing of a keeper's log, certificate files or CPU quota.
- [keeper-certificate-expires-unannounced](keeper-certificate-expires-unannounced.md): `status` never warned of a keeper's certificate.
- [losable-zone-has-needed-keeper](losable-zone-has-needed-keeper.md): `status` called a zone losable whose keeper was needed.
- [misread-floor-is-taken](misread-floor-is-taken.md): `init` founded a cluster below the time that it was given.
- [quota-unseen-in-container](quota-unseen-in-container.md): `status` misses a CPU quota on the control group above a server's own.
- [raw-spread-leaves-parts-empty](raw-spread-leaves-parts-empty.md): with raw decimal keys, `range spread --parts 100` leaves 90 parts empty.
- [refused-spread-has-split](refused-spread-has-split.md): `range spread` says that nothing was changed, after it has split 300 ranges.
- [renewed-gateway-called-expiring](renewed-gateway-called-expiring.md): timely renewals of gateways' certificates make `status` DEGRADED.
- [served-by-a-stale-route](served-by-a-stale-route.md): `status` calls all keys served while a split range has no route.
- [status-needs-hairpin](status-needs-hairpin.md): at a leader that cannot reach its own address, `status` takes 30 s and says UNKNOWN.
- [status-understates-overload](status-understates-overload.md): `status` never reports over 64 ms of overload.
- [status-uses-forgotten-connections](status-uses-forgotten-connections.md): after a firewall forgets the members' connections, `status` calls them silent.
- [utf16-keys-are-split-at](utf16-keys-are-split-at.md): `range spread --keys` takes a file in UTF-16, and splits at garbage.
- [pause-and-finalize-confirmed-unsaved](pause-and-finalize-confirmed-unsaved.md): `pause` and `upgrade finalize` succeed before they are saved.
