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
	// Until keepsSenderUntil, a stuck copy is no reason to move the lead. See cutlink.go.
	keepsSenderUntil time.Duration

	// enqueue sets the remaining fields. The queues are sorted by them and by need, and
	// taskTable.counts sums them, so they may change only while the task is in no queue.
	queue    *taskQueue
	isHeld   bool
	queuedAt time.Duration
	// number is taskTable.added as of when the task was queued.
	number uint64
	// listedAs is its key in taskTable.byState.
	listedAs taskState
	// wakeAt is when a parked task is reviewed again.
	wakeAt time.Duration
	// priority is the index of the need's cause in priorityOrder, or -1 if it is not listed there.
	priority int
	voters   voterCounts
	breaches breaches
	bytes    int64
}

type taskQueue = btree.BTreeG[*task]

func newTaskQueue(less func(a, b *task) bool) *taskQueue {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

// wakesBefore is the order of the parked tasks.
func wakesBefore(a, b *task) bool {
	return a.wakeKey().before(b.wakeKey())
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
	// byRange lacks the held tasks.
	byRange map[rangemap.RangeID]*task
	// The parked tasks wait for a time and not for their turn. Those in moving have a move under
	// way, and those in held a need that is on hold.
	moving *taskQueue
	held   heldTasks
	waking waking
	counts counts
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
		held:    newHeldTasks(),
		byState: map[taskState]*btree.Set[rangemap.RangeID]{},
	}
}

// of returns a range's task, or nil. It may be a copy, and is valid until the task is next removed.
func (tt *taskTable) of(id rangemap.RangeID) *task {
	if t := tt.byRange[id]; t != nil {
		return t
	}
	return tt.held.get(id)
}

func (t *task) isInTable() bool { return t.queue != nil || t.isHeld }

func (tt *taskTable) add(t *task, queue *taskQueue) {
	tt.countIn(t)
	t.queue = queue
	queue.Set(t)
	tt.byRange[t.id] = t
}

func (tt *taskTable) hold(t *task) {
	tt.countIn(t)
	t.isHeld = true
	tt.held.add(t)
}

func (tt *taskTable) countIn(t *task) {
	assert(!t.isInTable(), "a task was put into two queues")
	tt.added++
	t.number = tt.added
	tt.counts.add(t, +1)
	t.listedAs = t.state()
	if tt.byState[t.listedAs] == nil {
		tt.byState[t.listedAs] = new(btree.Set[rangemap.RangeID])
	}
	tt.byState[t.listedAs].Insert(t.id)
}

// remove does nothing if the task is not in the table.
func (tt *taskTable) remove(t *task) {
	switch {
	case t.isHeld:
		tt.held.remove(t)
		t.isHeld = false
	case t.queue != nil:
		t.queue.Delete(t)
		t.queue = nil
		delete(tt.byRange, t.id)
	default:
		return
	}
	tt.counts.add(t, -1)
	tt.byState[t.listedAs].Delete(t.id)
}

// firstDue returns the range of the parked task whose timer ran out first, if any has.
func (tt *taskTable) firstDue(now time.Duration) (_ rangemap.RangeID, ok bool) {
	first, ok := tt.held.order.Min()
	if t, isMoving := tt.moving.Min(); isMoving && (!ok || t.wakeKey().before(first)) {
		first = t.wakeKey()
		ok = true
	}
	return first.id, ok && first.at <= now
}

// wakeStride is how many held tasks are made due at a time. That takes about 2 ms.
const wakeStride = 512

// waking is a pass over the held tasks that makes each of them due.
type waking struct {
	// next has the place in the queue from which the pass goes on. It is nil between passes.
	next *wakeKey
	// A task whose number is above through has been reviewed since the last call of wakeParked.
	through uint64
	// mustRepeat says that this call came during the pass, and so another pass must follow.
	mustRepeat bool
}

// wakeParked makes every parked task due for review, except those that are backing off after a
// stuck move. If many are held, it leaves most of them to continueWaking.
func (tt *taskTable) wakeParked(now time.Duration) {
	for _, t := range tt.moving.Items() {
		if t.mayWakeEarly(now) {
			tt.moving.Delete(t)
			t.wakeAt = now
			tt.moving.Set(t)
		}
	}
	w := &tt.waking
	w.through = tt.added
	w.mustRepeat = w.next != nil
	if w.next == nil {
		w.next = &wakeKey{at: now}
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
	tt.held.ascend(*from, func(t *task) bool {
		if left == 0 {
			w.next = new(t.wakeKey())
		} else if t.number <= w.through && t.mayWakeEarly(now) {
			unreviewed = append(unreviewed, t)
		}
		left--
		return w.next == nil
	})
	for _, t := range unreviewed {
		tt.held.remove(t)
		t.wakeAt = now
		tt.held.add(t)
	}
	if w.next == nil && w.mustRepeat {
		w.mustRepeat = false
		w.next = &wakeKey{at: now}
	}
	return true
}

func (t *task) mayWakeEarly(now time.Duration) bool {
	return t.need.hold.Cause != Stuck && t.wakeAt > now
}
