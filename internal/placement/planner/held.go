package planner

import (
	"reflect"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// After the loss of a zone every range has a task on hold. As objects of their own, 4 million took
// over 1 GiB, and a fifth of the leader's processor time went to the collector that scanned them.
// Nearly all consist of only a hold, so those are packed into records without pointers.

// wakeKey is a held task's place in the order of their timers.
type wakeKey struct {
	at time.Duration
	id rangemap.RangeID
}

func (k wakeKey) before(other wakeKey) bool {
	return k.at < other.at || (k.at == other.at && k.id < other.id)
}

func (t *task) wakeKey() wakeKey { return wakeKey{t.wakeAt, t.id} }

// packedTask has the fields of the same names in task, its hold and its voterCounts.
type packedTask struct {
	reportedAt, queuedAt, wakeAt, holdFor time.Duration
	number                                uint64
	bytes                                 int64
	holdNode                              rangemap.NodeID
	// holdCause is an index of heldTasks.causes.
	holdCause, voters, live, healthy uint8
	breaches                         breaches
}

const packedPerPage = 4096

// heldTasks has the tasks whose need is on hold.
type heldTasks struct {
	order *btree.BTreeG[wakeKey]
	// whole has the tasks that cannot be packed, and packedAt the places of the others in pages.
	whole    map[rangemap.RangeID]*task
	packedAt map[rangemap.RangeID]uint32
	pages    []*[packedPerPage]packedTask
	free     []uint32
	causes   []Cause
}

func newHeldTasks() heldTasks {
	return heldTasks{
		order:    btree.NewBTreeGOptions(wakeKey.before, btree.Options{NoLocks: true}),
		whole:    map[rangemap.RangeID]*task{},
		packedAt: map[rangemap.RangeID]uint32{},
	}
}

func (h *heldTasks) record(at uint32) *packedTask {
	return &h.pages[at/packedPerPage][at%packedPerPage]
}

func (t *task) isOnlyAHold() bool {
	return t.request == nil && !t.stalled && t.swaps == 0 && t.voters.learner == 0 &&
		reflect.ValueOf(&t.need.Move).Elem().IsZero()
}

func (h *heldTasks) add(t *task) {
	h.order.Set(t.wakeKey())
	if !t.isOnlyAHold() {
		h.whole[t.id] = t
		return
	}
	hold := t.need.hold
	if !slices.Contains(h.causes, hold.Cause) {
		h.causes = append(h.causes, hold.Cause)
	}
	at := h.newPlace()
	h.packedAt[t.id] = at
	*h.record(at) = packedTask{
		reportedAt: t.reportedAt, queuedAt: t.queuedAt, wakeAt: t.wakeAt,
		number: t.number, bytes: t.bytes, breaches: t.breaches,
		holdFor: hold.For, holdNode: hold.Node,
		holdCause: uint8(slices.Index(h.causes, hold.Cause)),
		voters:    uint8(t.voters.voters),
		live:      uint8(t.voters.live),
		healthy:   uint8(t.voters.healthy),
	}
}

func (h *heldTasks) newPlace() uint32 {
	if last := len(h.free) - 1; last >= 0 {
		at := h.free[last]
		h.free = h.free[:last]
		return at
	}
	if len(h.packedAt) == len(h.pages)*packedPerPage {
		h.pages = append(h.pages, new([packedPerPage]packedTask))
	}
	return uint32(len(h.packedAt))
}

// get returns nil if the range has no held task. For a packed one it returns a new copy each time.
func (h *heldTasks) get(id rangemap.RangeID) *task {
	at, isPacked := h.packedAt[id]
	if !isPacked {
		return h.whole[id]
	}
	p := h.record(at)
	return &task{
		id: id, isHeld: true, listedAs: taskState{cause: h.causes[p.holdCause]},
		need:       need{hold: Reason{h.causes[p.holdCause], p.holdNode, p.holdFor}},
		reportedAt: p.reportedAt, queuedAt: p.queuedAt, wakeAt: p.wakeAt,
		number: p.number, bytes: p.bytes, breaches: p.breaches,
		voters: voterCounts{voters: int(p.voters), live: int(p.live), healthy: int(p.healthy)},
	}
}

func (h *heldTasks) remove(t *task) {
	_, wasThere := h.order.Delete(t.wakeKey())
	assert(wasThere, "a copy of a held task was kept while the task changed")
	delete(h.whole, t.id)
	if at, isPacked := h.packedAt[t.id]; isPacked {
		delete(h.packedAt, t.id)
		h.free = append(h.free, at)
	}
	if len(h.packedAt) == 0 && len(h.pages) > 1 {
		// The outage is over, and a Go map does not shrink.
		h.packedAt = map[rangemap.RangeID]uint32{}
		h.pages = nil
		h.free = nil
	}
}

// ascend visits the tasks from a place on, in order, until visit returns false.
func (h *heldTasks) ascend(from wakeKey, visit func(*task) bool) {
	h.order.Ascend(from, func(key wakeKey) bool { return visit(h.get(key.id)) })
}
