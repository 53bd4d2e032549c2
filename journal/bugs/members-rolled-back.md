# members-rolled-back: members that are all put back to one snapshot repeat IDs, and are not obeyed

**Status:** fixed.

**How it showed.** The volumes of all three members were put back to one snapshot, and the members were
rebooted. Many operators would try that before `meridian restore`. The storage nodes ran throughout. The
group then gave IDs a second time. The nodes refused all of its commands, while `status` said that this
passes within seconds.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** To the members this is a power cut, so they regrouped at the old log's term and IDs
(`internal/consensus/leadership/regroup.go`). That term was below the fence that the storage nodes have
stored.

**Fix.** The fault cannot be detected, so it is made harmless (`leadership/floor.go`). A regrouping takes the
time that a majority of its participants' wall clocks have reached. Its term is at least that time in
milliseconds, and its leaders give IDs from the floor that `meridian recover` would choose for it.

Timestamps were a sibling. They can run 3 s ahead of the clock, so a quick rollback repeated them too. A
leader that has never been told the group's time now starts 3 s ahead.

The floor for IDs is worked out from the regrouping's term, and is not written into `State.IDs`. So the
simulator still sees every lost reservation, and no format changes.

What was committed after the snapshot is still lost, such as a new rule. Nor do the floors help if most wall
clocks were put back too ([restore-slow-clocks](restore-slow-clocks.md)).

**What failed.** The floor also lifts the fence of a founder that wrongly leads alone
([outgrown-peers](outgrown-peers.md)), so that storage nodes would have obeyed the true group no more. Its
leader now moves above that term as soon as it meets the founder again (`outrankFormerRival`). Until then,
nodes that reach the founder prefer it, where they used to ignore it.

**Second reader.** Two gaps were found and mended. A member that had been cut off, and so had kept the group's
time, took no floor as the first leader after a regrouping. Timestamps then went back by 2 s
(`TestAMemberThatKeptTheTimeStartsAboveTheFloorToo`). And `recover` and `restore` overlooked a floor for IDs
that a log shows only by its term (`TestTheFloorForIDsIsAboveThatOfTheLastRegrouping`).

A third reader found that a member which had been paused took its floor by a clock that was behind by that pause.
On real processes, timestamps went back by 2 s in three runs of five. The first leader after a regrouping now
believes a majority of the wall clocks even if it has kept the time, as one that has restarted does
(`TestAMemberThatWasPausedStartsAboveTheFloorToo`).

Every use of a term or an ID was read for its width. All have 64 bits, and both stay below 2^52 for a century,
so JavaScript reads them exactly. Disks from before a `recover` or `restore` are still not obeyed, because
their generation is below the storage nodes'.

**Cost.** After a power cut or a restore, terms have 13 digits and IDs 14. After any restart of the whole
group, the physical part of timestamps stands still for 3 s, as it does after a failover. IDs now depend on
the clocks at a later `restore` just as they do after an earlier one. Release 0.1.0 takes no floors when it
proposes or leads. Nothing is added to the path of a timestamp.

The start 3 s ahead also carried a write that was made under a clock an hour fast past the hour that `restore`
allows one node's word. `TestStatusWarnsOfWritesThatARestoreDidNotHearOf` then failed on a fast machine. That
bound now includes the margin of 10 s (`TestOneNodesWriteMayBeAheadOfAClockThatWasAnHourFast`).

**Tests.** `TestMembersThatAreRolledBackTogetherRepeatNoIDAndAreObeyed` in `internal/lab/checks/safety`, and
in `internal/lab/sim/groupsim` `TestMembersThatAreAllPutBackRepeatNothing` and
`TestTheGroupOutranksAFounderThatHasLedAlone`, with three mutants. The model already lets a regrouping choose
any higher term, and has no clocks.
