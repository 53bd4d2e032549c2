package pins

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// All times here are the oracle's, in milliseconds.
const (
	// DelegationMillis is the length of a delegation, and so the longest that a change waits for
	// one.
	DelegationMillis = 1500
	// unpinnedMillis is how long a recalled route stays unpinned after its wait. The change that
	// waited is tried again every 500 ms.
	unpinnedMillis = 5000
)

// Delegation is a node's right to pins. They are void under any other number.
type Delegation struct {
	Number     uint64
	EndsMillis int64
}

// Table has the delegations of one term. Its zero value has none, and knows of no earlier ones.
type Table struct {
	// now is that of a timestamp which has been issued.
	now         int64
	lastNumber  uint64
	delegations map[rangemap.NodeID]Delegation
	// closedUntil is 0, or the end of some pins of which the table has no record.
	closedUntil int64
	// limit is 0, or a time after which no delegation of any term ends. It is lifted after liftsAt.
	limit, liftsAt int64
	// recalled has the routes that get no more pins, each with the end of its last.
	recalled map[version]int64
	// departed has the routes that a holder has left, each with the end of that holder's pins.
	departed map[rangemap.RangeID]departure
}

type version struct {
	id    rangemap.RangeID
	epoch rangemap.Epoch
}

type departure struct {
	from  rangemap.Epoch
	until int64
}

const unknown = math.MaxInt64

// Inherit says that an earlier term's delegations may be running, and takes the Limit that the log
// has. It must precede any other call.
func (t *Table) Inherit(limit int64) {
	t.closedUntil = cmp.Or(limit, unknown)
	t.limit = limit
	// The changes that have waited must get in before new delegations close the next term again.
	t.liftsAt = limit + DelegationMillis
}

// Limit returns 0, or a time after which no delegation ends. The log must not go on naming one that
// has been lifted, once a delegation is given to its holder.
func (t *Table) Limit() int64 { return t.limit }

// SetLimit is for when changes wait because the table is closed. It must follow an Advance. If this
// term lasts until the table opens, the limit is lifted before any renewal has fallen short.
func (t *Table) SetLimit() {
	if t.IsClosed() && t.limit == 0 {
		t.limit = t.now + DelegationMillis + DelegationMillis/2
		t.liftsAt = t.closedUntil
	}
}

// Advance takes the time of a timestamp that was asked for in this term.
func (t *Table) Advance(now int64) {
	t.noteTime(now)
	if t.closedUntil < t.now {
		t.closedUntil = 0
	}
	maps.DeleteFunc(t.delegations, func(_ rangemap.NodeID, d Delegation) bool {
		return d.EndsMillis < t.now
	})
	maps.DeleteFunc(t.recalled, func(_ version, until int64) bool {
		return until+unpinnedMillis < t.now
	})
	maps.DeleteFunc(t.departed, func(_ rangemap.RangeID, d departure) bool {
		return d.until < t.now
	})
}

func (t *Table) noteTime(now int64) {
	t.now = max(t.now, now)
	if t.closedUntil == unknown {
		t.closedUntil = now + DelegationMillis
	}
	if t.liftsAt < t.now {
		t.limit = 0
	}
}

// IsIdle says that no delegation of any term is running, and that the passing of time changes
// nothing.
func (t *Table) IsIdle() bool {
	return !t.IsClosed() && t.limit == 0 && len(t.delegations)+len(t.recalled)+len(t.departed) == 0
}

// IsClosed says that keys which have no route may be pinned, and so must not be given one.
func (t *Table) IsClosed() bool { return t.closedUntil != 0 }

// Renew begins or extends a node's delegation. now is as for Advance.
func (t *Table) Renew(node rangemap.NodeID, now int64) Delegation {
	t.noteTime(now)
	if t.delegations == nil {
		t.delegations = map[rangemap.NodeID]Delegation{}
		t.recalled = map[version]int64{}
		t.departed = map[rangemap.RangeID]departure{}
	}
	delegation, isRunning := t.delegations[node]
	if !isRunning {
		delegation.Number = t.nextNumber()
	}
	delegation.EndsMillis = min(t.now+DelegationMillis, cmp.Or(t.limit, unknown))
	t.delegations[node] = delegation
	if delegation.EndsMillis < t.now {
		// The limit has passed, so this delegation must hold no change up.
		delete(t.delegations, node)
	}
	return delegation
}

func (t *Table) nextNumber() uint64 {
	t.lastNumber++
	return t.lastNumber
}

// MayPin says whether a node that has just renewed its delegation may pin a route of the range map.
func (t *Table) MayPin(node rangemap.NodeID, route *rangemap.Range) bool {
	_, isNamed := route.On(node)
	_, isRecalled := t.recalled[version{route.ID, route.Epoch}]
	return isNamed && !isRecalled
}

// RecallAll is for when routes are taken out of the range map with none in their place.
func (t *Table) RecallAll() {
	t.closedUntil = max(t.closedUntil, t.recall(slices.Sorted(maps.Keys(t.delegations))))
}

// recall voids the pins of some holders from their next renewal on, and returns when they end.
func (t *Table) recall(holders []rangemap.NodeID) (until int64) {
	for _, node := range holders {
		delegation := t.delegations[node]
		delegation.Number = t.nextNumber()
		t.delegations[node] = delegation
		until = max(until, delegation.EndsMillis)
	}
	return until
}

// Change is the replacement of a route, which nothing but pins may still oppose.
type Change struct {
	From, To *rangemap.Range
	// IsHeldBy says whether a node has said that it holds the new route.
	IsHeldBy func(rangemap.NodeID) bool
	// IsOverdue says that the nodes have had the time to say so.
	IsOverdue bool
}

// Admit says whether a change may be made now. If not, it sees to it that a later call will.
func (t *Table) Admit(c Change) bool {
	if t.IsIdle() {
		return true
	}
	var leaving, unaware []rangemap.NodeID
	for _, replica := range c.From.Replicas {
		if _, stays := c.To.On(replica.Node); !stays {
			leaving = append(leaving, replica.Node)
		}
		if _, isHolder := t.delegations[replica.Node]; isHolder && !c.IsHeldBy(replica.Node) {
			unaware = append(unaware, replica.Node)
		}
	}
	keepsKeys := c.To.ID == c.From.ID && c.To.Epoch.Version == c.From.Epoch.Version
	earlier, hasDeparture := t.departed[c.From.ID]
	route := version{c.From.ID, c.From.Epoch}
	until, isRecalled := t.recalled[route]
	switch {
	case keepsKeys && len(leaving) == 0:
		return true
	case t.IsClosed(), hasDeparture && earlier.from != c.From.Epoch:
		return false
	case len(unaware) == 0:
		return true
	case keepsKeys && len(leaving) == 1 && slices.Equal(leaving, unaware):
		t.departed[c.From.ID] = departure{c.From.Epoch, max(earlier.until, t.recall(unaware))}
		return true
	case isRecalled:
		return until < t.now
	case c.IsOverdue:
		t.recalled[route] = t.recall(unaware)
	}
	return false
}
