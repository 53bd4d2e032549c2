package store

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/trust"
)

// Peers and gateways decide how many events they cause, how large those are, and largely how long
// they take: ten bytes can ask for a look at every replica. In one common queue, a single stolen
// certificate could fill the node's memory and keep everyone else waiting.
//
// So each identity has a queue of its own, a lane, which is bounded in bytes. A sender whose lane
// is full waits, and for a peer that means that its connection is not read. In each turn the loop
// serves every lane that has events, for at most one time slice. That is round-robin scheduling by
// measured time, so it needs no estimate of what each kind of event costs.
//
// The wait cannot deadlock. Only the loop makes room, and the loop never waits for another node,
// since the mesh drops what it cannot send.

const (
	// laneBytes bounds one lane. An event that is larger waits until it has the lane to itself. It
	// is four times what Raft has in flight for one follower of a busy range.
	laneBytes = 16 << 20
	// allLanesBytes bounds all lanes together. It is far above what one lane can hold.
	allLanesBytes = 256 << 20
	// eventBytes is added to each event's size, for its closure and the headers of its message.
	eventBytes = 1 << 10
	// laneSlice is the time after which the loop leaves the rest of a lane for the next turn.
	laneSlice = 10 * time.Millisecond
	// maxLaneSlice bounds the longer slice of a lane that is behind. See slice.
	maxLaneSlice = tickInterval
)

// sender is whom a lane belongs to. Without TLS there are no identities, so each peer has a lane by
// its node's ID, and all gateways share one.
type sender struct {
	trust.Caller
	node uint64
}

// lanes is safe to use outside the loop.
type lanes struct {
	// bySender maps a sender to its *lane.
	bySender sync.Map
	room     *semaphore.Weighted
}

type lane struct {
	process *process
	room    *semaphore.Weighted
	// questionRoom bounds the bytes of the sender's questions about transactions that are being
	// answered, and questions the number of those that came on connections of their own.
	questionRoom, questions *semaphore.Weighted
	// expiries paces those of them that can leave a rollback record.
	expiries *rate.Limiter

	mu      sync.Mutex
	waiting []laneEvent
	// scheduled says that serve is in the node's inbox, or has run in this turn.
	scheduled bool

	// behindSince is when serve last left events waiting, or zero if it left none. It belongs to
	// the loop.
	behindSince time.Time
}

type laneEvent struct {
	run event
	reservation
}

// reservation is the bytes that an event has taken from its own lane's room, and from that of all.
type reservation struct{ own, all int64 }

// peerLane returns the lane for a connection of the mesh, whose context names the certificate.
func (p *process) peerLane(ctx context.Context, from uint64) *lane {
	if caller := trust.CallerFrom(ctx); caller.Name != "" {
		return p.laneOf(sender{Caller: caller})
	}
	return p.laneOf(sender{node: from})
}

// clientLane returns the lane for a gRPC call.
func (p *process) clientLane(ctx context.Context) *lane {
	return p.laneOf(sender{Caller: trust.CallerFrom(ctx)})
}

func (p *process) laneOf(from sender) *lane {
	found, known := p.lanes.bySender.Load(from)
	if !known {
		fresh := &lane{
			process:      p,
			room:         semaphore.NewWeighted(laneBytes),
			questionRoom: semaphore.NewWeighted(questionRoomBytes),
			questions:    semaphore.NewWeighted(maxQuestions),
			expiries:     rate.NewLimiter(maxExpiriesPerS, maxExpiriesPerS),
		}
		found, _ = p.lanes.bySender.LoadOrStore(from, fresh)
	}
	return found.(*lane)
}

// post waits for room, and queues an event that holds this many bytes. After an error the event
// never runs.
func (l *lane) post(ctx context.Context, bytes int, e event) error {
	reserved, err := l.reserve(ctx, bytes)
	if err == nil {
		l.push(reserved, e)
	}
	return err
}

// reserve waits for room. The caller must pass the result to push or to release.
func (l *lane) reserve(ctx context.Context, bytes int) (reservation, error) {
	size := int64(bytes) + eventBytes
	wanted := reservation{own: min(size, laneBytes), all: min(size, allLanesBytes)}
	if err := l.acquire(ctx, l.room, wanted.own); err != nil {
		return reservation{}, err
	}
	if err := l.acquire(ctx, l.process.lanes.room, wanted.all); err != nil {
		l.room.Release(wanted.own)
		return reservation{}, err
	}
	return wanted, nil
}

// acquire also gives up when the node stops, which a gateway's context knows nothing of.
func (l *lane) acquire(ctx context.Context, room *semaphore.Weighted, bytes int64) error {
	if room.TryAcquire(bytes) {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.process.backgroundCtx, func() { cancel(errStopped) })()
	if room.Acquire(ctx, bytes) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (l *lane) release(r reservation) {
	l.process.lanes.room.Release(r.all)
	l.room.Release(r.own)
}

func (l *lane) push(reserved reservation, e event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, laneEvent{e, reserved})
	if !l.scheduled {
		l.scheduled = true
		l.schedule()
	}
}

// schedule puts the lane into the node's inbox. It never waits, because the loop calls it too.
func (l *lane) schedule() {
	select {
	case l.process.inbox <- l.serve:
	default:
		go func() { _ = l.process.post(context.Background(), l.serve) }()
	}
}

// serve runs in the loop. It takes only the events that are already waiting, so one turn gets no
// more from a lane than the lane holds.
func (l *lane) serve(n *node) {
	l.mu.Lock()
	events := l.waiting
	l.mu.Unlock()
	// The machine's steady clock takes a system call, which is too slow to make after each event.
	began := time.Now()
	slice := l.slice(began)
	served := 0
	var freed reservation
	for _, event := range events {
		event.run(n)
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
	l.release(freed)
	n.afterCommit(l.endTurn)
}

// slice gives a lane that is behind as much time as the loop has just spent on everything else.
// With thousands of ranges awake, a turn takes far longer than laneSlice. A fixed slice would then
// take in fewer heartbeats than the peers send, and the resulting elections keep the ranges awake.
func (l *lane) slice(now time.Time) time.Duration {
	if l.behindSince.IsZero() {
		return laneSlice
	}
	return min(max(now.Sub(l.behindSince), laneSlice), maxLaneSlice)
}

func (l *lane) endTurn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scheduled = len(l.waiting) > 0
	if l.scheduled {
		l.schedule()
	}
}
