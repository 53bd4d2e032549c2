// Package placesim runs the shipped planner and range map against simulated storage nodes. It is a
// discrete-event simulation with a step of 100 ms, and one seed fixes the whole run.
// docs/simulator.md says how to run it.
//
// A [World] has the truth: the nodes and ranges as they really are (world.go), and how they react
// to commands and deaths (storage.go). The coordinator sees that truth only through late reports
// and heartbeats (coordinator.go). Every verdict compares the planner's steps with the truth, and
// never with what the planner believes (judge.go), so a planner that is misinformed cannot excuse
// itself.
//
// Each command of a scenario is a struct whose fields are its flags, with a Run method. They are
// listed in scenario.go, and defined in events.go (what happens to the cluster), operator.go (what
// an operator does) and expect.go (what must come of it).
//
// All randomness comes from World.random. Adding or reordering a draw changes every later one, and
// with them the planner's transcripts.
//
// # The scenario language
//
// A scenario has one command on each line, and # begins a comment. Only run and expect let time
// pass. Nodes, racks and ranges are numbered from 1, and node N is in rack (N-1) mod racks + 1.
// Below, NODES is --node 1,2, --rack 3 or --zone 1. RANGES is --count N ranges, from --range R on,
// or among those that node --led-by N leads. The structs have every flag with its default.
//
//   - cluster comes first, and lays out --nodes, --racks, --zones and --ranges. --range-mb,
//     --disk-gb and --link-mb give sizes and speeds, and --uneven how much ranges vary. --delay is
//     the longest that a report takes, and --foreground the share of each node that clients use.
//     With --plain, the nodes speak only PD's protocol. With --by-node, they report health by node.
//   - kill NODES kills them, or with --range only that replica. cut NODES cuts them off from the
//     coordinator alone. revive NODES brings them back with their data, and ends a cut or a
//     sickness.
//   - wipe NODES starts them on empty directories, and remount NODES on their own disks again.
//   - sicken NODES makes them --slow, or leaves copies to them --stalled. --fill-gb puts other data
//     on their disks, and --copy-mb limits their links.
//   - neighbour multiplies every node's latency by --times, while it is --busy and not while it is
//     --idle.
//   - add --nodes N adds empty nodes, in the existing racks or in --new-racks N.
//   - heat RANGES sets their --reads and --writes a second, with --one-key all on one key. write
//     RANGES --mb N appends that much a second, and resize RANGES --mb N sets their size. churn
//     --percent N has ranges split or change their leaders by themselves.
//   - coordinator stop stops the leader. coordinator start starts a successor, which has its state
//     unless it is --empty. --late N nodes find it only after --late-by, and --every repeats the
//     failover.
//   - hold delays the commands of the next --for by up to --by.
//   - set changes the waits, or the budgets --source, --target, --rack and --cluster, each as MB a
//     second and MB in flight, such as 40,1000. Planning is paused from set --paused until the next
//     set.
//   - rule adds a placement rule. Its --start and --end count the ranges as they were laid out,
//     from 0, so 1.5 is the middle of the second.
//   - drain NODES drains them, and maintenance NODES lasts until maintenance NODES --end.
//   - request KIND --range R asks for one move: add-learner, transfer, split, merge or cancel.
//   - spread splits a range and deals the parts out, and expect dealt requires that they are even.
//   - sever cuts a link between nodes. explain prints the planner's reasons, and show the truth.
//   - expect repaired, balanced and placed each require that --within some time. Balanced means
//     that every node is within 5% of the mean disk use. expect cool requires that --for some time
//     no node's load is above --over-mean times the mean, and expect still that no step is planned.
//   - expect drained requires that every draining node is empty --within some time, and expect
//     counted that the counts behind `meridian status` are true.
//
// # The report
//
// The first five of these keys must be zero in every scenario.
//
//   - unsafe_steps counts planned steps that would have left a range without a healthy majority, or
//     with fewer voters than its rule asks for. The planner need not know of a death in the last 20
//     s: refused_by_nodes counts the steps that a node's own check stops then.
//   - budget_breaches counts tenths of a second in which the running copies exceeded a budget.
//   - false_confirmations counts ranges that a new coordinator accepted on a node's digest,
//     although its map had them wrong.
//   - stale_commands counts steps for a range or node that the coordinator had not heard from in
//     its term.
//   - disobeyed counts steps against a hard spread, maintenance, a pause or a requested move. It is
//     left out if there are none.
//   - over_bound is how much worse the run was than the best possible, as a factor: in time for a
//     repair that used every budget in full, and in bytes moved for balancing.
//   - delay_by_copies is the mean factor by which copies raised the nodes' latency.
//   - hottest_over_mean is the busiest node's load over the mean, at its worst during expect cool.
//   - moves_undone counts moves for load or balance that were undone within 30 minutes, and
//     late_steps those planned during expect still.
//   - repair_resumed_s is the time from a failover to the first new copy for a repair.
//   - misses says in words everything that went wrong.
package placesim
