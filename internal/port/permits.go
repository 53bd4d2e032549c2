package port

import (
	"container/list"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/workgate"
)

const tooManyRemedy = "find out who opens so many connections, " +
	"or start relays to take some of its gateways"

var (
	errNoPermit = errors.New(
		"more TLS handshakes are waiting than this machine can make in time: " + tooManyRemedy)
	errQueueFull = errors.New("the queue of TLS handshakes is full: " + tooManyRemedy)
)

// placesPerPermit is how many new handshakes may wait for each permit. It is about two seconds of
// work.
const placesPerPermit = 2048

// longQueue is more handshakes than wait together unless a fleet is connecting.
const longQueue = 4

// permits decides which TLS handshakes may compute. It is safe for concurrent use.
//
// Members and other callers have a queue each, and those alternate. A caller has proved nothing
// yet, so one that falsely calls itself a member must not be able to take every permit.
type permits struct {
	// places bounds the new handshakes in each queue.
	places int
	// turnstile is passed at the start of each permit.
	turnstile *workgate.Turnstile

	mu              sync.Mutex
	free            int
	members, others permitQueue
	// wasMembers says that the last permit to be handed on went to the members' queue.
	wasMembers bool
	// backlogAt is when a new handshake last found longQueue others waiting.
	backlogAt workgate.Moment
}

// permitQueue has lists of channels, each of which is closed to give its handshake a permit.
type permitQueue struct {
	// Handshakes that have begun go first. Behind the new ones they would wait a second time, and
	// the work that has gone into them would be lost if their callers gave up.
	begun, fresh list.List
	// freshByHost counts the new handshakes that wait.
	freshByHost map[netip.Addr]int
}

// claim describes a handshake that wants a permit.
type claim struct {
	host               netip.Addr
	isMember, hasBegun bool
	deadline           time.Time
}

func newPermits(count int) *permits {
	t := &permits{places: count * placesPerPermit, free: count}
	t.members.freshByHost = map[netip.Addr]int{}
	t.others.freshByHost = map[netip.Addr]int{}
	return t
}

// take waits for a permit. Unless it returns an error, release must follow.
func (t *permits) take(c claim) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return nil
	}
	queue := &t.others
	if c.isMember {
		queue = &t.members
	}
	line := &queue.begun
	if !c.hasBegun {
		if !queue.hasRoom(c.host, t.places) {
			return errQueueFull
		}
		line = &queue.fresh
		if line.Len() >= longQueue {
			t.backlogAt.Set(time.Now())
		}
		queue.freshByHost[c.host]++
		defer queue.forget(c.host)
	}
	given := make(chan struct{})
	place := line.PushBack(given)
	t.mu.Unlock()
	select {
	case <-given:
	case <-time.After(time.Until(c.deadline)):
	}
	t.mu.Lock()
	select {
	case <-given:
		return nil
	default:
		line.Remove(place)
		return errNoPermit
	}
}

// release hands a permit on to the next handshake.
func (t *permits) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	order := []*permitQueue{&t.members, &t.others}
	if t.wasMembers {
		slices.Reverse(order)
	}
	for _, queue := range order {
		if queue.givePermit() {
			t.wasMembers = queue == &t.members
			return
		}
	}
	t.free++
}

// BacklogAt is when handshakes last had to wait in a long queue.
func (p *Port) BacklogAt() time.Time { return p.handshakes.backlogAt.Get() }

// hasRoom keeps half of the places for hosts that have none, so that one host cannot take them all.
func (q *permitQueue) hasRoom(host netip.Addr, places int) bool {
	return q.fresh.Len() < places/2 || (q.fresh.Len() < places && q.freshByHost[host] == 0)
}

func (q *permitQueue) forget(host netip.Addr) {
	q.freshByHost[host]--
	if q.freshByHost[host] == 0 {
		delete(q.freshByHost, host)
	}
}

// givePermit returns false if nobody waits.
func (q *permitQueue) givePermit() bool {
	for _, line := range []*list.List{&q.begun, &q.fresh} {
		if line.Len() > 0 {
			close(line.Remove(line.Front()).(chan struct{}))
			return true
		}
	}
	return false
}
