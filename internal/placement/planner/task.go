package planner

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A task is a range that needs something, or that has a move under way. Most ranges have none.
type task struct {
	id   rangemap.RangeID
	need need
	// move is the move that is under way, or nil.
	move *move
	// request is a move that an operator has asked for, and that has yet to begin.
	request *Move
	// reportedAt is when the planner last saw a report of the range. The report says for how long
	// each replica has been down, and the time since then is added to that.
	reportedAt time.Duration
	// stalled is set from when a move of the range is late, and makes no progress, until one
	// succeeds or makes progress.
	stalled bool
	// swaps counts the range's copies that made progress, and were replaced in hope of faster ones.
	swaps int

	// enqueue sets the remaining fields. The queues are sorted by them and by need, and
	// taskTable.counts sums them, so they may change only while the task is in no queue.
	queue    *taskQueue
	queuedAt time.Duration
	// wakeAt is when a parked task is reviewed again.
	wakeAt time.Duration
	// priority is the index of the need's cause in priorityOrder, or -1 if it is not listed there.
	priority int
	voters   voterCounts
	bytes    int64
}

type taskQueue = btree.BTreeG[*task]

func newTaskQueue(less func(a, b *task) bool) *taskQueue {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

// wakesBefore is the order of the parked tasks.
func wakesBefore(a, b *task) bool {
	return a.wakeAt < b.wakeAt || (a.wakeAt == b.wakeAt && a.id < b.id)
}

// goesBefore is the order of a node's queues. Among equally urgent ranges the largest goes first,
// so that a repair does not end with one long copy.
func goesBefore(a, b *task) bool {
	return cmp.Or(compareUrgency(a, b), cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.id, b.id)) < 0
}

// compareUrgency follows priorityOrder, except that of two repairs the range with fewer live
// replicas always goes first.
func compareUrgency(a, b *task) int {
	bothRepairs := a.need.Reason.Cause.urgent() && b.need.Reason.Cause.urgent()
	if bothRepairs && a.voters.live != b.voters.live {
		return cmp.Compare(a.voters.live, b.voters.live)
	}
	return cmp.Compare(a.priority, b.priority)
}

// taskTable has every task. Each is in exactly one queue: either parked, or one of the two queues
// of the node that leads its range. To change a task, remove it, change it, and enqueue it again.
type taskTable struct {
	byRange map[rangemap.RangeID]*task
	// parked has the tasks that wait for a time and not for their turn: those with a move under
	// way, and those whose need is on hold.
	parked *taskQueue
	counts counts
}

func newTaskTable() taskTable {
	return taskTable{byRange: map[rangemap.RangeID]*task{}, parked: newTaskQueue(wakesBefore)}
}

func (tt *taskTable) add(t *task, queue *taskQueue) {
	assert(t.queue == nil, "a task was put into two queues")
	t.queue = queue
	queue.Set(t)
	tt.byRange[t.id] = t
	tt.counts.add(t, +1)
}

// remove does nothing if the task is not in the table.
func (tt *taskTable) remove(t *task) {
	if t.queue == nil {
		return
	}
	t.queue.Delete(t)
	t.queue = nil
	delete(tt.byRange, t.id)
	tt.counts.add(t, -1)
}

// wakeParked makes every parked task due for review, except those that are backing off after a
// stuck move.
func (tt *taskTable) wakeParked(now time.Duration) {
	tasks := tt.parked.Items()
	tt.parked.Clear()
	for _, t := range tasks {
		if t.need.hold.Cause != Stuck {
			t.wakeAt = min(t.wakeAt, now)
		}
		tt.parked.Set(t)
	}
}
