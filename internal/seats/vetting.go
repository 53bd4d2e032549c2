package seats

import (
	"maps"
	"slices"
	"time"
)

// The coordinator hears a node that others may not reach, as when it advertises a wrong address. An
// owner that entered the joint phase with such notaries would stop, so a few new nodes could stop
// all the old ones. An owner therefore adopts a change only once its nominees, which are the
// notaries that the change adds, have answered it. It names those that do not, and the coordinator
// chooses others. Putting off a change is always safe.
//
// It also names the present notaries that have ceased to answer it, as behind a cut link.

const (
	// nomineePatience is as long as a link waits before it takes a node for dead.
	nomineePatience = 3 * time.Second
	// unreachableFor is how soon the coordinator may nominate such a node again.
	unreachableFor = time.Minute
	// MaxUnreachable bounds the nodes that an owner names. It is room for three whole changes.
	MaxUnreachable = 3 * Spread
)

// Vetting is an owner's side of that. Its zero value has been offered nothing.
type Vetting struct {
	offered Assignment
	// awaited has the nominees that have yet to answer, and unreachable those that took too long.
	// Each has the time since when.
	awaited, unreachable map[uint64]time.Duration
	// heardAt has the time of each present notary's last answer.
	heardAt map[uint64]time.Duration
}

// Offer takes the coordinator's assignment, and says whether it is a new one. The caller must then
// count only answers to later probes.
func (v *Vetting) Offer(a Assignment, now time.Duration) (isNew bool) {
	if a.Version <= v.offered.Version {
		return false
	}
	v.offered = a
	v.awaited = map[uint64]time.Duration{}
	for _, node := range a.Next.Nodes() {
		if !a.Seats.Has(node) {
			v.awaited[node] = now
		}
	}
	return true
}

// Check returns the nodes that are to be probed: the nominees that have yet to answer, and the
// unreachable ones that have no seat, so that one which has only rebooted is soon eligible again.
func (v *Vetting) Check(hasAnswered func(node uint64) bool, now time.Duration) []uint64 {
	if v.unreachable == nil {
		v.unreachable = map[uint64]time.Duration{}
	}
	maps.DeleteFunc(v.unreachable, func(_ uint64, since time.Duration) bool {
		return now-since >= unreachableFor
	})
	for node, since := range v.awaited {
		if hasAnswered(node) {
			delete(v.awaited, node)
			delete(v.unreachable, node)
		} else if now-since >= nomineePatience && len(v.unreachable) < MaxUnreachable {
			v.unreachable[node] = now
		}
	}
	probed := maps.Clone(v.awaited)
	for node := range v.unreachable {
		if v.offered.Seats.Has(node) {
			continue
		}
		if hasAnswered(node) {
			delete(v.unreachable, node)
		} else {
			probed[node] = now
		}
	}
	return slices.Sorted(maps.Keys(probed))
}

// CheckSeated takes the present notaries that have answered since its last call, which must follow
// a Check.
func (v *Vetting) CheckSeated(hasAnswered func(node uint64) bool, now time.Duration) {
	if v.heardAt == nil {
		v.heardAt = map[uint64]time.Duration{}
	}
	seated := v.offered.Seats
	maps.DeleteFunc(v.heardAt, func(node uint64, _ time.Duration) bool { return !seated.Has(node) })
	for _, node := range seated.Nodes() {
		if at, isKnown := v.heardAt[node]; !isKnown {
			v.heardAt[node] = now
		} else if hasAnswered(node) {
			v.heardAt[node] = now
			delete(v.unreachable, node)
		} else if now-at >= nomineePatience && len(v.unreachable) < MaxUnreachable {
			v.unreachable[node] = now
		}
	}
}

// Acceptable returns the last offer. Until its nominees have answered, it returns the state that
// the change begins from, which an owner may have missed.
func (v *Vetting) Acceptable() Assignment {
	a := v.offered
	if len(v.awaited) > 0 {
		a.Version--
		a.Next = nil
	}
	return a
}

// Unreachable returns the nodes to be named in a heartbeat, in ascending order.
func (v *Vetting) Unreachable() []uint64 { return slices.Sorted(maps.Keys(v.unreachable)) }
