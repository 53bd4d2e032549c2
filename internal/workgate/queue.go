package workgate

import (
	"container/heap"
	"time"

	"github.com/ledgerline/meridian/internal/trust"
)

// parked is work that waits.
type parked struct {
	Work
	job   Job
	since time.Time
}

// queue is self-clocked fair queueing. Each flow's first work has a virtual time at which it would
// end if all flows were served side by side, and the earliest goes next.
type queue struct {
	// now is the virtual time of the work that was taken last.
	now     time.Duration
	flows   flowHeap
	classes [classCount]struct {
		flows map[trust.Owner]*flow
		cost  time.Duration
	}
}

// flow is the waiting work of one identity in one class, in order of arrival. It is never empty.
type flow struct {
	waiting []parked
	cost    time.Duration
	endsAt  time.Duration
}

func (q *queue) isEmpty() bool { return len(q.flows) == 0 }

// backlog returns the cost of what waits in the flow that work would join, and in its whole class.
func (q *queue) backlog(work Work) (own, all time.Duration) {
	class := &q.classes[work.Class]
	if f := class.flows[work.Owner]; f != nil {
		own = f.cost
	}
	return own, class.cost
}

func (q *queue) add(p parked) {
	class := &q.classes[p.Class]
	class.cost += p.Cost
	if f := class.flows[p.Owner]; f != nil {
		f.waiting = append(f.waiting, p)
		f.cost += p.Cost
		return
	}
	if class.flows == nil {
		class.flows = map[trust.Owner]*flow{}
	}
	f := &flow{waiting: []parked{p}, cost: p.Cost}
	class.flows[p.Owner] = f
	f.endsAt = q.endOf(p.Work)
	heap.Push(&q.flows, f)
}

// endOf divides the weight of a class among its flows.
func (q *queue) endOf(work Work) time.Duration {
	flows := time.Duration(len(q.classes[work.Class].flows))
	return q.now + work.Cost*flows/time.Duration(weights[work.Class])
}

// take must not be called on an empty queue.
func (q *queue) take() parked {
	f := q.flows[0]
	p := f.waiting[0]
	f.waiting[0] = parked{}
	f.waiting = f.waiting[1:]
	f.cost -= p.Cost
	q.classes[p.Class].cost -= p.Cost
	q.now = f.endsAt
	if len(f.waiting) == 0 {
		delete(q.classes[p.Class].flows, p.Owner)
		heap.Pop(&q.flows)
	} else {
		f.endsAt = q.endOf(f.waiting[0].Work)
		heap.Fix(&q.flows, 0)
	}
	return p
}

// flowHeap implements heap.Interface.
type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].endsAt < h[j].endsAt }
func (h flowHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *flowHeap) Push(f any)        { *h = append(*h, f.(*flow)) }

func (h *flowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
