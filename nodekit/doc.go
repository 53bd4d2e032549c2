// Package nodekit makes a storage engine a node of a Meridian cluster, so that the coordinator
// places, splits, balances and repairs its ranges.
//
// The engine keeps the data and replicates each range, by Raft or anything as strong. The kit does
// all the talking: it joins, follows the coordinator's leader, sends heartbeats and reports, and
// refuses commands that are stale. It links no storage engine and no Raft library.
//
//	node, err := nodekit.Join(ctx, config) // Gets the node's ID, or reads it from config.Dir.
//	engine := openEngine(node)
//	err = node.Run(ctx, engine)
//
// # What an engine must do
//
// An [Engine] describes the ranges that it leads, and carries out a [Step] when it is told to. The
// coordinator's promises rest on four rules, which the kit cannot keep for it:
//
//   - A step takes effect only on a range that is still at the epoch of [Step.Before]. Check that
//     where the range's log applies it, since another change may have come first.
//   - [Range.Serves] is true only of a leader that a majority has lately followed, and
//     [Engine.CheckLeader] really asks a majority. Otherwise a deposed leader's route may be used.
//   - A learner's data is sent through a [Copy], which keeps it within the cluster's budgets.
//   - [Config.Dir] lives and dies with the data. A node that has lost its data must join anew.
//
// No step is acknowledged. The coordinator sees in the reports what was done, and repeats the rest.
// So an engine may drop any step, and must expect one again while it is still at work on it.
//
// # What an engine may do
//
// The node declares an ability for each of these interfaces that its engine has:
//
//   - With a [Collector] on every node, the cluster collects garbage by itself.
//   - With a [Corroborator], one node that is faulty or stolen cannot change a route alone.
//
// docs/writing-a-node.md says which promises then hold, and how `meridian-lab conform` tests a
// node. examples/engine is a whole engine, which replicates with etcd's Raft library.
//
// # The packages below this one
//
// Most engines need none of them. They are for one that runs its replicas on an event loop of its
// own, as meridian-store does, and their interfaces may change in any release before 1.0.
//
//	uplink       the session with the coordinator's leader
//	reporter     which ranges report, and when; digests; demanded quorum checks
//	coord        finding the leader, and the calls of joining
//	copygrant    the grant of a copy's rate, which expires
//	locksearch   the search for locks that clears a safe point
//	protocol     the messages
//	model        the terms that they carry
package nodekit
