// Package lanes shares a storage node's loop among those who send it events.
//
// Peers and gateways decide how many events they cause, how large those are, and largely how long
// they take: ten bytes can ask for a look at every replica. In one common queue, a single stolen
// certificate could fill the node's memory and keep everyone else waiting.
//
// So each identity has a queue of its own, a lane, which is bounded in bytes. A sender whose lane
// is full waits, and for a peer that means that its connection is not read. In each iteration the
// loop serves every lane that has events, for at most one time slice. That is round-robin
// scheduling by measured time, so it needs no estimate of what each kind of event costs.
//
// The wait cannot deadlock. Only the loop makes room, and the loop never waits for another node,
// since the mesh drops what it cannot send.
package lanes

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// MaxBytes bounds one lane. An event that is larger waits until it has the lane to itself. It
	// is four times what Raft has in flight for one follower of a busy range.
	MaxBytes = 16 << 20
	// MaxTotalBytes bounds all lanes together. It is far above what one lane can hold.
	MaxTotalBytes = 256 << 20
	// eventBytes is added to each event's size, for its closure and the headers of its message.
	eventBytes = 1 << 10
	// Slice is the time after which the loop leaves the rest of a lane for the next iteration.
	Slice = 10 * time.Millisecond
	// maxSlice bounds the longer slice of a lane that is behind, at one tick. See slice.
	maxSlice = 100 * time.Millisecond
)

// Sender is whom a lane belongs to. Without TLS there are no identities, so each peer has a lane by
// its node's ID, and all gateways share one.
type Sender struct {
	trust.Caller
	Node uint64
}

// Peer is the sender on a connection of the mesh, whose context names the certificate.
func Peer(ctx context.Context, from uint64) Sender {
	if caller := trust.CallerFrom(ctx); caller.Name != "" {
		return Sender{Caller: caller}
	}
	return Sender{Node: from}
}

// ErrStopped ends a wait for the loop, once that is to run no more events.
var ErrStopped = errors.New("the storage node is stopping")

// Loop is what lanes need of the loop. Its state has the type L, which they only pass on.
type Loop[L any] struct {
	Inbox chan<- func(L)
	// AfterCommit has an action run at the end of the present iteration.
	AfterCommit func(state L, action func())
	// Running ends when the loop is told to stop, and Stopped is closed once it has.
	Running context.Context
	Stopped <-chan struct{}
}

// Set is all the lanes to one loop. It is safe for concurrent use.
type Set[L any] struct {
	loop Loop[L]
	// bySender maps a Sender to its *Lane.
	bySender sync.Map
	room     *semaphore.Weighted
}

// New returns a set that makes each lane when it is first asked for.
func New[L any](loop Loop[L]) *Set[L] {
	return &Set[L]{loop: loop, room: semaphore.NewWeighted(MaxTotalBytes)}
}

// Lane is one sender's queue.
type Lane[L any] struct {
	set  *Set[L]
	room *semaphore.Weighted

	mu      sync.Mutex
	waiting []laneEvent[L]
	// scheduled says that serve is in the node's inbox, or has run in this iteration.
	scheduled bool

	// behindSince is when serve last left events waiting, or zero if it left none. It belongs to
	// the loop.
	behindSince time.Time
}

type laneEvent[L any] struct {
	run func(L)
	reservation
}

// reservation is the bytes that an event has taken from its own lane's room, and from that of all.
type reservation struct{ own, all int64 }

// OfPeer returns the lane for a connection of the mesh.
func (s *Set[L]) OfPeer(ctx context.Context, from uint64) *Lane[L] {
	return s.of(Peer(ctx, from))
}

// OfClient returns the lane for a gRPC call.
func (s *Set[L]) OfClient(ctx context.Context) *Lane[L] {
	return s.of(Sender{Caller: trust.CallerFrom(ctx)})
}

func (s *Set[L]) of(from Sender) *Lane[L] {
	found, known := s.bySender.Load(from)
	if !known {
		fresh := &Lane[L]{set: s, room: semaphore.NewWeighted(MaxBytes)}
		found, _ = s.bySender.LoadOrStore(from, fresh)
	}
	return found.(*Lane[L])
}

// Post waits for room, and queues an event that holds this many bytes. After an error the event
// never runs.
func (l *Lane[L]) Post(ctx context.Context, bytes int, e func(L)) error {
	reserved, err := l.Reserve(ctx, bytes)
	if err == nil {
		l.Push(reserved, e)
	}
	return err
}

// Reserve waits for room. The caller must pass the result to push or to release.
func (l *Lane[L]) Reserve(ctx context.Context, bytes int) (reservation, error) {
	size := int64(bytes) + eventBytes
	wanted := reservation{own: min(size, MaxBytes), all: min(size, MaxTotalBytes)}
	if err := Acquire(ctx, l.set.loop.Running, l.room, wanted.own); err != nil {
		return reservation{}, err
	}
	if err := Acquire(ctx, l.set.loop.Running, l.set.room, wanted.all); err != nil {
		l.room.Release(wanted.own)
		return reservation{}, err
	}
	return wanted, nil
}

// Acquire waits for room. It also gives up when the node is no longer running, which a gateway's
// context knows nothing of.
func Acquire(ctx, running context.Context, room *semaphore.Weighted, bytes int64) error {
	if room.TryAcquire(bytes) {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(running, func() { cancel(ErrStopped) })()
	if room.Acquire(ctx, bytes) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (l *Lane[L]) Release(r reservation) {
	l.set.room.Release(r.all)
	l.room.Release(r.own)
}

func (l *Lane[L]) Push(reserved reservation, e func(L)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, laneEvent[L]{e, reserved})
	if !l.scheduled {
		l.scheduled = true
		l.schedule()
	}
}

// schedule puts the lane into the node's inbox. It never waits, because the loop calls it too.
func (l *Lane[L]) schedule() {
	select {
	case l.set.loop.Inbox <- l.serve:
	default:
		go func() {
			select {
			case l.set.loop.Inbox <- l.serve:
			case <-l.set.loop.Stopped:
			}
		}()
	}
}

// serve runs in the loop. It takes only the events that are already waiting, so one iteration gets
// no more from a lane than the lane holds.
func (l *Lane[L]) serve(state L) {
	l.mu.Lock()
	events := l.waiting
	l.mu.Unlock()
	// The machine's steady clock takes a system call, which is too slow to make after each event.
	began := time.Now()
	slice := l.slice(began)
	served := 0
	var freed reservation
	for _, event := range events {
		event.run(state)
		served++
		freed.own += event.own
		freed.all += event.all
		if time.Since(began) >= slice {
			break
		}
	}
	l.mu.Lock()
	clear(l.waiting[:served])
	l.waiting = l.waiting[served:]
	l.behindSince = time.Time{}
	if len(l.waiting) > 0 {
		l.behindSince = time.Now()
	}
	l.mu.Unlock()
	l.Release(freed)
	l.set.loop.AfterCommit(state, l.endIteration)
}

// slice gives a lane that is behind as much time as the loop has just spent on everything else.
// With thousands of ranges awake, an iteration takes far longer than Slice. A fixed slice would
// then take in fewer heartbeats than the peers send, and the resulting elections keep the ranges
// awake.
func (l *Lane[L]) slice(now time.Time) time.Duration {
	if l.behindSince.IsZero() {
		return Slice
	}
	return min(max(now.Sub(l.behindSince), Slice), maxSlice)
}

func (l *Lane[L]) endIteration() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scheduled = len(l.waiting) > 0
	if l.scheduled {
		l.schedule()
	}
}
