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
	// number is taskTable.added as of when the task was queued.
	number uint64
	// alike is the set in taskTable.byState that has the task.
	alike *btree.Set[rangemap.RangeID]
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

// taskTable has every task. Each is in exactly one queue: moving, held, or one of the two queues of
// the node that leads its range. To change a task, remove it, change it, and enqueue it again.
//
// After the loss of a zone every range has a task, so nothing may visit them all at once.
type taskTable struct {
	byRange map[rangemap.RangeID]*task
	// The parked tasks wait for a time and not for their turn. Those in moving have a move under
	// way, and those in held a need that is on hold.
	moving, held *taskQueue
	waking       waking
	counts       counts
	// added counts the calls of add.
	added uint64
	// byState has the tasks' ranges, for Explain.
	byState map[taskState]*btree.Set[rangemap.RangeID]
}

// taskState is all of a task that decides the cause for which it moves or waits.
type taskState struct {
	cause                 Cause
	isMoving, isRequested bool
}

func (t *task) state() taskState {
	if t.move != nil {
		return taskState{cause: t.move.Reason.Cause, isMoving: true}
	}
	return taskState{cause: t.need.hold.Cause, isRequested: t.request != nil}
}

func newTaskTable() taskTable {
	return taskTable{
		byRange: map[rangemap.RangeID]*task{},
		moving:  newTaskQueue(wakesBefore),
		held:    newTaskQueue(wakesBefore),
		byState: map[taskState]*btree.Set[rangemap.RangeID]{},
	}
}

func (tt *taskTable) add(t *task, queue *taskQueue) {
	assert(t.queue == nil, "a task was put into two queues")
	tt.added++
	t.number = tt.added
	t.queue = queue
	queue.Set(t)
	tt.byRange[t.id] = t
	tt.counts.add(t, +1)
	state := t.state()
	if tt.byState[state] == nil {
		tt.byState[state] = new(btree.Set[rangemap.RangeID])
	}
	t.alike = tt.byState[state]
	t.alike.Insert(t.id)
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
	t.alike.Delete(t.id)
}

// firstDue returns the parked task whose timer ran out first, or nil if none has.
func firstDue(now time.Duration, queues ...*taskQueue) (first *task) {
	for _, queue := range queues {
		t, ok := queue.Min()
		if ok && t.wakeAt <= now && (first == nil || wakesBefore(t, first)) {
			first = t
		}
	}
	return first
}

// wakeStride is how many held tasks are made due at a time. That takes about 2 ms.
const wakeStride = 2048

// waking is a pass over the held tasks that makes each of them due.
type waking struct {
	// next has the place in the queue from which the pass goes on. It is nil between passes.
	next *task
	// A task whose number is above through has been reviewed since the last call of wakeParked.
	through uint64
	// mustRepeat says that this call came during the pass, and so another pass must follow.
	mustRepeat bool
}

// wakeParked makes every parked task due for review, except those that are backing off after a
// stuck move. If many are held, it leaves most of them to continueWaking.
func (tt *taskTable) wakeParked(now time.Duration) {
	makeDue(tt.moving, tt.moving.Items(), now)
	w := &tt.waking
	w.through = tt.added
	w.mustRepeat = w.next != nil
	if w.next == nil {
		w.next = &task{wakeAt: now}
		tt.continueWaking(now)
	}
}

// continueWaking takes the pass one stride further. It returns false if none is under way.
func (tt *taskTable) continueWaking(now time.Duration) bool {
	w := &tt.waking
	from := w.next
	if from == nil {
		return false
	}
	w.next = nil
	var unreviewed []*task
	left := wakeStride
	tt.held.Ascend(from, func(t *task) bool {
		if left == 0 {
			w.next = &task{wakeAt: t.wakeAt, id: t.id}
		} else if t.number <= w.through {
			unreviewed = append(unreviewed, t)
		}
		left--
		return w.next == nil
	})
	makeDue(tt.held, unreviewed, now)
	if w.next == nil && w.mustRepeat {
		w.mustRepeat = false
		w.next = &task{wakeAt: now}
	}
	return true
}

func makeDue(queue *taskQueue, tasks []*task, now time.Duration) {
	for _, t := range tasks {
		if t.need.hold.Cause != Stuck && t.wakeAt > now {
			queue.Delete(t)
			t.wakeAt = now
			queue.Set(t)
		}
	}
}
