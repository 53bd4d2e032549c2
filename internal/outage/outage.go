// Package outage says what stops if some machines are lost. It is a pure core.
//
// # The problem
//
// A transaction needs four kinds of quorum: of the coordinator's members, of each range's replicas,
// of the roll's keepers, and of each storage node's notaries. Different code chooses each. A rack
// that has few of the members and replicas can thus have most of the keepers or notaries, and stop
// everything although it looks dispensable.
//
// # The rule
//
// Each kind describes itself as a [Quorum], and [Loss.Stops] judges them all. `meridian status`
// asks it before it calls anything losable, and maintenance before it lets nodes go. The choosers
// of keepers and notaries ask it about every [Place] that the replicas may outlast.
//
// No quorum is made smaller for this. journal/four-quorums.md has the options and the costs.
package outage

import "slices"

// Kind says what the machines of a quorum are, and so which of their links matter.
type Kind int

const (
	// Voters are those of a Raft group: the members, or the replicas of a range. One of them must
	// be linked to enough of the others.
	Voters Kind = iota
	// Keepers hold the roll. The leader reaches them through any member, so no one link matters.
	Keepers
	// Notaries vouch for their owner, and must be linked to it.
	Notaries
)

// Quorum is a set of machines of which some number must work.
type Quorum struct {
	Of Kind
	// Owner is the storage node that Notaries vouch for.
	Owner    uint64
	Machines []uint64
	Needed   int
}

// Loss is a set of faults, whether they have happened or are only supposed.
type Loss struct {
	IsDown func(machine uint64) bool
	// IsCut says that a machine is known not to hear a peer. It may be nil.
	IsCut func(machine, peer uint64) bool
}

// And returns the loss of further machines as well.
func (l Loss) And(isDown func(machine uint64) bool) Loss {
	either := func(machine uint64) bool { return l.IsDown(machine) || isDown(machine) }
	return Loss{IsDown: either, IsCut: l.IsCut}
}

// Stops says whether too little is left of a quorum. A node that is down needs no notaries.
func (l Loss) Stops(q Quorum) bool {
	switch q.Of {
	case Voters:
		return !slices.ContainsFunc(q.Machines, func(candidate uint64) bool {
			return !l.IsDown(candidate) && l.reachedFrom(candidate, q) >= q.Needed
		})
	case Notaries:
		return !l.IsDown(q.Owner) && l.reachedFrom(q.Owner, q) < q.Needed
	default:
		return l.reachedFrom(q.Owner, q) < q.Needed
	}
}

// reachedFrom counts the machines of a quorum that run, and that a hub can use.
func (l Loss) reachedFrom(hub uint64, q Quorum) (reached int) {
	linksMatter := l.IsCut != nil && q.Of != Keepers
	for _, machine := range q.Machines {
		if l.IsDown(machine) {
			continue
		}
		if !linksMatter || machine == hub || !(l.IsCut(hub, machine) || l.IsCut(machine, hub)) {
			reached++
		}
	}
	return reached
}

// Spare returns how many more machines, up to a limit, could fail without stopping any of some
// quorums, whichever they were. It tries every combination within each quorum, since all are small.
func (l Loss) Spare(limit int, quorums ...Quorum) int {
	for _, q := range quorums {
		for limit > 0 && l.stopsWithAny(limit, q.Machines, q) {
			limit--
		}
	}
	return limit
}

// stopsWithAny says whether q can be stopped by the further loss of at most count of some machines.
func (l Loss) stopsWithAny(count int, machines []uint64, q Quorum) bool {
	for i := 0; i < len(machines) && count > 0; i++ {
		worse := l.And(func(machine uint64) bool { return machine == machines[i] })
		if worse.stopsWithAny(count-1, machines[i+1:], q) {
			return true
		}
	}
	return l.Stops(q)
}
