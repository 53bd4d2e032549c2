// Package planner decides where every replica and every range leader lives.
//
// It is a core: its output depends only on the range map, the operator's Policy, the time that it
// is given and a seed. It has no sockets, files, goroutines or clock, so package placesim can run
// it against a thousand simulated nodes. The transcripts in testdata show it at work, and are the
// quickest way to get a feel for it.
//
// # The problem
//
// The planner knows the cluster only from reports, which are late. Its commands can be lost,
// repeated or delayed, and it can be replaced at any moment by a successor that knows nothing of
// its plans. There are up to 2 million ranges, and it works under a lock that route lookups also
// need. So it cannot compute an ideal layout and then carry out a script: the layout would be
// stale, the script would not survive a failover, and the computation would block lookups.
//
// # Words
//
//   - A need is the next thing that one range lacks, such as a third replica. It may be on hold,
//     with a Reason that says why.
//   - A task is a range that has a need, with its place in a queue.
//   - A Move is the change that meets a need, such as "copy to node 7, then drop node 3".
//   - A Step is one command of a move. Each step is safe by itself.
//   - A copy is the transfer of a range's data to a new replica. A light move has no copy: it is a
//     transfer of leadership, a removal, a split or a merge.
//   - A survey is the look at all storage nodes, but at no ranges, that is taken every 500 ms.
//   - To review a range is to look at that one range, and bring its task up to date.
//
// # One round
//
// [Planner.Plan] runs about ten times a second. A round's cost grows with the number of ranges that
// changed and the number of nodes, but not with the number of ranges. The caller may have it
// release the lock every few milliseconds (pace.go).
//
//  1. If a survey is due, it judges each node's health (health.go), finds silent racks and zones
//     (node.go, zone.go), sets the budgets' limits (budget.go) and adjusts the throttles
//     (throttle.go).
//  2. It reviews each range that has reported, whose node's health has changed, or whose timer has
//     run out (queue.go). A range with a move under way gets its next step (advance.go). Any other
//     is diagnosed (need.go, leading.go, repair.go, merge.go), and gets a task if it needs one.
//  3. It starts queued tasks, the most urgent first, while the budgets have room (queue.go). A copy
//     gets its target node only now (target.go), so the choice uses the latest figures.
//  4. After a survey, it spends what is left of the budgets on moves that no single range needs:
//     off full disks, off hot nodes, and towards an even spread (balance.go, heat.go).
//
// # Why it is safe
//
// No step rests on old information (P5 in docs/promises.md). A range gets a step only if it is
// fresh, which means that its leader has reported or confirmed it in this coordinator's term. Each
// step carries the epoch from that report, and the storage node ignores it at any other epoch. A
// repeated or late step therefore does nothing.
//
// No step costs a range its healthy majority (P4). A new replica joins as a learner, gets its vote
// only once it has caught up, and only then is the old replica removed. Every step goes out through
// advance, which applies the checks in safety.go just before. The planner's information can be
// seconds old, so the storage node repeats the majority check when the step arrives.
//
// Copies cannot swamp the foreground traffic (P6). Each copy reserves a rate from five budgets, and
// is told that rate, so the bound does not depend on timely feedback. Below that bound, a throttle
// slows copies that are shown to delay clients. The permission to copy expires, so a copy that
// the planner can no longer reach ends by itself, and its reservation can be given back (grant.go).
// A copy that makes progress may take any time, but not more than a share of a budget (share.go).
//
// A failover loses no work. A move keeps only its goal, and reads its progress from the range's
// latest report, so a successor can adopt any learner that it finds. Until the successor knows
// which copies are running, it assumes the worst for the budgets (takeover.go). Timers and
// throttles are passed on in a [Handoff], which is only advice.
//
// # Adding a new kind of placement rule
//
// Start in rules.go. Add a field to [Rule], with a JSON tag that has omitempty, so that the
// policies already in the consensus log still mean the same. Reject bad values in [Rules.Validate].
//
// The field also needs a new format level (docs/upgrading.md says how to add one). A member of an
// older release would skip the field without an error, and would break the rule once it led. So a
// policy that sets the field must be refused until that level is active, in
// [Policy.CheckFormatLevel].
//
// What comes next depends on what the rule restricts.
//
// If it is about one node at a time, such as "never on a node labelled disk=hdd", add the test to
// rule.allows, which the rest of the planner asks. placementNeed then moves the replicas that break
// the rule, refusal keeps new replicas off such nodes, leastNeededVoter drops those replicas
// first, and [Planner.CheckPolicy] refuses a rule that too few nodes can meet.
//
// If it is about which node should lead, add the test to rule.leaderRank in the same way.
//
// It may instead be about a range's replicas together, such as "at most two in one zone", or "never
// two with the same power label". Rule.Spread is such a rule, but do not extend it by adding a
// label to levels (spread.go). Each level lies within the one above it, while a power feed may
// serve parts of several racks. And the planner spreads every range over all the levels, whatever
// its rule. One that a repair may break is best made part of the penalty, as Rule.Zones is
// (zonecounts.go). A hard one needs a test in each of these places:
//
//  1. misplacements (assess.go) notices a range that breaks the rule. Status, explanations and
//     the choice of the next move all follow from that.
//  2. refusal (target.go) turns down a node that would break the rule, given the replicas that
//     stay. Repair, drains, balance, heat and operators' requests all ask it. Planner.vacancy, in
//     the same file, says for each Cause whether a move may make the spread worse.
//  3. leaverOf (leaver.go) prefers the replica that breaks the rule, when a range has one too
//     many, and picks none whose removal would leave the rule broken.
//  4. checkRoom (check.go) refuses a rule, or a drain, that the nodes could never satisfy.
//  5. idealPlacement (spread.go) picks only nodes that the rule lets be together. It sets how well
//     a range could be spread, and placementNeed calls every range that does worse Crowded.
//  6. In reason.go, give the need a [Cause], a sentence in wording, and a place in priorityOrder.
//     Count it as misplaced in Cause.misplaces (assess.go).
//
// The first two must agree. If refusal accepts a node that placementNeed then objects to, the range
// moves for ever. One kind of move does not ask refusal: before a merge, a range moves onto its
// neighbour's nodes (nextMergeNeed), and that neighbour is under the same rule.
//
// Last, give the field a flag in `meridian rule set` (cli/policy.go) and in the simulator's rule
// command (placesim/operator.go). Add a case to testdata/rules that ends with `expect still`, which
// checks that the moves come to rest. docs/simulator.md has that language. To record the case's
// transcript, run:
//
//	go test ./internal/placement/planner -run TestTranscripts/rules -rewrite
//
// The designs that were weighed, with their measurements, are in the journal: see budgets.md,
// balancing.md, throttle.md and takeover.md there.
package planner
