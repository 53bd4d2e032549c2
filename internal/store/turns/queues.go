// Package turns keeps a storage node's queues of transactions that have lost conflicts. Package
// client/turn has the rule, and says why safety does not depend on it.
package turns

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/turn"
)

const (
	// maxEntries bounds the lengths of all queues together. An entry takes at most about 500 bytes.
	maxEntries = 1 << 16
	// maxQueue bounds one queue, which each of its requests searches under the node's one mutex.
	maxQueue = 1024
	// After a tentative place has expired unused, its keys take no other for restFactor times its
	// life. So callers that give up keep a key idle for at most a fifth of the time.
	restFactor = 4
)

// Queues is safe for concurrent use. Its zero value is empty.
type Queues struct {
	// entries is the sum of the queues' lengths. It is written under mu.
	entries atomic.Int64

	mu          sync.Mutex
	bySeniority map[uint64]*place
	// byKey has each queue with the most senior first, and no empty ones.
	byKey map[turn.Key][]*place
	// resting has up to maxEntries keys at which a place has gone unused, with its seniority. Its
	// owner may only have been late, so just its juniors are refused.
	resting map[turn.Key]uint64
}

// place is one transaction's entry in the queues of all its keys.
type place struct {
	seniority uint64
	// keys is sorted, and has no key twice.
	keys    []turn.Key
	life    time.Duration
	expires time.Time
	expiry  *time.Timer
	// gone is closed when the place is removed.
	gone chan struct{}
	// moved is closed and replaced whenever the owner is heard from, and when the place is removed.
	moved chan struct{}
	// waits counts the owner's requests that are waiting.
	waits int
	// isWriting says that a prewrite has passed since the owner last asked for its turn.
	isWriting bool
	// yields and isTentative are as in turn.Request.
	yields, isTentative bool
}

// IsEmpty takes no lock, so that a node without contention pays nothing.
func (q *Queues) IsEmpty() bool { return q.entries.Load() == 0 }

// Await carries out a request, within turn.MaxWait.
func (q *Queues) Await(ctx context.Context, request turn.Request) turn.Answer {
	ctx, cancel := context.WithTimeout(ctx, turn.MaxWait)
	defer cancel()
	keys := slices.Compact(slices.Sorted(slices.Values(request.Keys)))
	q.mu.Lock()
	defer q.mu.Unlock()
	isResting := func(key turn.Key) bool {
		unused, rests := q.resting[key]
		return rests && unused < request.Seniority
	}
	isNew := q.bySeniority[request.Seniority] == nil
	if isNew && request.IsTentative && slices.ContainsFunc(keys, isResting) {
		return turn.Refused
	}
	p := q.enter(request.Seniority, keys)
	if p == nil {
		return turn.Refused
	}
	p.life = request.Life
	p.yields = request.Yields
	p.isTentative = request.IsTentative
	p.isWriting = false
	p.keepFor(turn.MaxWait + p.life)
	p.move()
	p.waits++
	ahead := q.aheadOf(p)
	for ahead != nil && q.sleep(ctx, ahead) && q.has(p) {
		ahead = q.aheadOf(p)
	}
	p.waits--
	p.keepFor(p.life)
	if !q.has(p) {
		return turn.Refused
	}
	if ahead != nil {
		return turn.Waiting
	}
	return turn.First
}

// aheadOf returns a channel that is closed when p may have come first, or nil if it is first.
func (q *Queues) aheadOf(p *place) <-chan struct{} {
	for _, key := range p.keys {
		if seniors := q.seniorsAt(key, p.seniority); len(seniors) > 0 {
			return seniors[len(seniors)-1].gone
		}
	}
	// A try that began now would lose to a junior that was already writing when p came.
	for _, key := range p.keys {
		for _, junior := range q.byKey[key] {
			if junior != p && junior.isWriting {
				return junior.moved
			}
		}
	}
	return nil
}

// Pass decides whether a prewrite may go on. If not, it returns the index of a key at which a
// senior has its place.
//
// A prewrite fails only for a senior who is known to be still trying. A place whose owner has given
// up or died merely delays it, until that place expires.
func (q *Queues) Pass(ctx context.Context, seniority uint64, keys []turn.Key) (at int, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, turn.MaxWait+turn.MaxLife)
	defer cancel()
	q.mu.Lock()
	defer q.mu.Unlock()
	for i, key := range keys {
		for len(q.seniorsAt(key, seniority)) > 0 {
			seniors := q.seniorsAt(key, seniority)
			senior := seniors[len(seniors)-1]
			if senior.waits > 0 || !q.sleep(ctx, senior.moved) || q.has(senior) {
				return i, false
			}
		}
	}
	if p := q.bySeniority[seniority]; p != nil {
		p.isWriting = true
		p.keepFor(p.life)
		p.move()
	}
	return 0, true
}

// yieldsAt says whether an outsider may write some keys, whoever waits for them.
func (q *Queues) yieldsAt(keys []turn.Key) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !slices.ContainsFunc(keys, func(key turn.Key) bool {
		queue := q.byKey[key]
		return len(queue) > 0 && !queue[0].yields
	})
}

// sleep releases the mutex meanwhile. It returns false if ctx has ended first.
func (q *Queues) sleep(ctx context.Context, until <-chan struct{}) bool {
	q.mu.Unlock()
	defer q.mu.Lock()
	select {
	case <-until:
		return true
	case <-ctx.Done():
		return false
	}
}

func (q *Queues) has(p *place) bool { return q.bySeniority[p.seniority] == p }

func (q *Queues) seniorsAt(key turn.Key, seniority uint64) []*place {
	queue := q.byKey[key]
	count, _ := slices.BinarySearchFunc(queue, seniority, func(p *place, seniority uint64) int {
		return cmp.Compare(p.seniority, seniority)
	})
	return queue[:count]
}

// enter returns a transaction's place for just these keys, or nil if there are none or no room.
func (q *Queues) enter(seniority uint64, keys []turn.Key) *place {
	if p := q.bySeniority[seniority]; p != nil {
		if slices.Equal(p.keys, keys) {
			return p
		}
		q.remove(p)
	}
	isFull := func(key turn.Key) bool { return len(q.byKey[key]) >= maxQueue }
	hasRoom := int(q.entries.Load())+len(keys) <= maxEntries && !slices.ContainsFunc(keys, isFull)
	if len(keys) == 0 || !hasRoom {
		return nil
	}
	if q.byKey == nil {
		q.byKey = map[turn.Key][]*place{}
		q.bySeniority = map[uint64]*place{}
		q.resting = map[turn.Key]uint64{}
	}
	p := &place{
		seniority: seniority, keys: keys, gone: make(chan struct{}), moved: make(chan struct{}),
	}
	p.expiry = time.AfterFunc(turn.MaxLife, func() { q.expire(p) })
	q.bySeniority[seniority] = p
	for _, key := range keys {
		q.byKey[key] = slices.Insert(q.byKey[key], len(q.seniorsAt(key, seniority)), p)
	}
	q.entries.Add(int64(len(keys)))
	return p
}

// expire may have been overtaken by a renewal or a removal while it waited for the mutex.
func (q *Queues) expire(p *place) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.has(p) || time.Now().Before(p.expires) {
		return
	}
	q.remove(p)
	if p.isTentative && !p.isWriting {
		q.restAfter(p)
	}
}

// restAfter takes an unused place as a sign that the tentative ones behind it would go unused too.
func (q *Queues) restAfter(unused *place) {
	var rested []turn.Key
	for _, key := range unused.keys {
		for _, p := range q.byKey[key] {
			if p.isTentative && p.seniority > unused.seniority {
				q.remove(p)
			}
		}
		if _, rests := q.resting[key]; !rests && len(q.resting) < maxEntries {
			q.resting[key] = unused.seniority
			rested = append(rested, key)
		}
	}
	time.AfterFunc(restFactor*unused.life, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		for _, key := range rested {
			delete(q.resting, key)
		}
	})
}

func (q *Queues) remove(p *place) {
	for _, key := range p.keys {
		i := len(q.seniorsAt(key, p.seniority))
		// A new slice is made so that a queue that was once long does not keep its memory.
		q.byKey[key] = slices.Concat(q.byKey[key][:i], q.byKey[key][i+1:])
		if len(q.byKey[key]) == 0 {
			delete(q.byKey, key)
		}
	}
	delete(q.bySeniority, p.seniority)
	q.entries.Add(-int64(len(p.keys)))
	p.expiry.Stop()
	p.move()
	close(p.gone)
}

// keepFor does nothing to a place that has been removed, whose timer would keep it in memory.
func (p *place) keepFor(life time.Duration) {
	select {
	case <-p.gone:
		return
	default:
		p.expires = time.Now().Add(life)
		p.expiry.Reset(life)
	}
}

func (p *place) move() {
	close(p.moved)
	p.moved = make(chan struct{})
}
