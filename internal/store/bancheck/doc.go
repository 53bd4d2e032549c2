// Package bancheck keeps a storage node from answering for a range that has been rebuilt elsewhere.
// Its [Gate] has all the state. Package store carries the probes, and calls the coordinator.
//
// # The problem
//
// Raft lets a majority serve for as long as its nodes hear each other. But an operator may take
// nodes for lost that are only cut off or suspended, and have `meridian range recover` rebuild
// their ranges. No message need ever reach those nodes, so they must notice by themselves. A lease
// alone cannot make them: a machine that is suspended with its clocks wakes with its lease intact.
//
// # The rule
//
// A leader holds back each answer until all of these are true.
//
//  1. A majority of its notaries has answered a probe that was sent after the request arrived.
//     That is the round which it makes for package notary anyway.
//  2. The serving lease covers the request, those notaries held leases too, and so did a majority
//     of the range's nodes when it answered such a probe. Or else the coordinator has said that
//     this node is not given up, in answer to a call that was made after the request arrived.
//  3. After a restore, each other node of the range is accounted for (witness.go).
//
// Each accepted heartbeat renews the lease. It ends by the node's steady clock, and also at a time
// of the oracle. It covers only a request that has a timestamp before that time, and so never one
// that has none.
//
// So a dead or slow replica costs nothing, and the coordinator is asked only about a request that
// the lease does not cover.
//
// # Why the rule is safe
//
// Before a rebuild makes any range, the coordinator logs that the lost nodes are given up, every
// other node bans them and never answers them again, and the oracle's time passes their leases.
//
// A request with a later timestamp thus needs the coordinator, which refuses. That rests on no
// clock of a lost node, and on no word of the operator. A read with an earlier timestamp would do
// no harm, since no transaction can commit at such a time in the new range.
//
// That leaves a write with an earlier timestamp, such as a commit that was long delayed. The
// notaries stop it: a rebuild refuses to give up so many of a node's notaries that they could make
// a majority, unless the operator says that the node is switched off. If the operator is wrong, the
// steady clocks still stop it, unless its own stood still, and so did those of most of its notaries
// and of most of the range's nodes.
//
// A node has no notaries until an upgrade from release 0.1.1 is finalized. level1_outsiders.go has
// the rule that stands in for them until then.
//
// spec/rebuild.pml is a model of these rules, and journal/ban-check.md has what they cost, and the
// designs that were rejected.
package bancheck
