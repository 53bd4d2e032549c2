package client

// A Router that shares a Client's sessions asks members with fastlane.Lookup frames. It has one
// under way at each, and the keys that are wanted meanwhile share the next. So the busier the
// leader is, the more routes it gives for each frame. Only if the keys that wait are too many for
// one frame does it have several under way.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// maxBatchedKeyBytes leaves room in a frame for the key's length.
	maxBatchedKeyBytes = fastlane.MaxCall - 2
	// Keys share a frame only as far as that leaves room for a ticket, which counts as a key.
	maxSharedBytes = maxBatchedKeyBytes - fastlane.MaxTicketBytes
	maxSharedKeys  = fastlane.MaxLookupKeys - 1
	// maxOpenFrames leaves one of a session's places for a frame that has just been cancelled.
	maxOpenFrames = fastlane.MaxOpenLookups - 1
)

// framePatience is about as long as an election takes, before which no other way could answer
// either. A hedge ends at the same leader, so those of a fleet would overload one that is merely
// busy.
const framePatience = 100 * time.Millisecond

var errUnreported = errors.New("no range has reported for this key yet, or not to this leader: " +
	"if this lasts, see `meridian status`")

// lookupBatches is safe for concurrent use.
type lookupBatches struct {
	// sessionWith returns nil unless addr is a member whose session takes Lookups. It is nil itself
	// in a Router that has no Client.
	sessionWith func(addr string) lookupSession
	// failurePause, if set, says how long a session gets no frame after one has failed.
	failurePause func() time.Duration

	mu sync.Mutex
	// helpers counts the goroutines that send frames beside the first of each session.
	helpers int
	// waiting has an entry, which may be empty, for each session whose frames are being sent.
	waiting map[lookupSession][]*wantedRoute
}

// lookupSession is a session whose answers are believed.
type lookupSession interface {
	LookUp(ctx context.Context, keys []byte) (routes []byte, _ error)
	Backlog() time.Duration
}

// routeQuery is what a caller wants to know.
type routeQuery struct {
	key []byte
	// takesCached says that a route which was asked for before this query will do. A query without
	// it needs the coordinator's word from after it began, on which package txn's safety rests.
	takesCached bool
}

type wantedRoute struct {
	routeQuery
	queuedAt time.Time
	// The lock of lookupBatches guards these. frame is nil until the key has been sent.
	hasLeft bool
	frame   *lookupFrame
	// index is the place of the key in the frame.
	index int

	// These are set before done is closed.
	route *Route
	err   error
	done  chan struct{}
}

type lookupFrame struct {
	body   []byte
	keys   [][]byte
	wanted []*wantedRoute
	// cancel is called when the last of those has left, so that the leader drops the frame.
	left   int
	cancel context.CancelFunc
}

// patienceWith is for how long a lookup in a frame to addr is not hedged. A member sends a new
// notice only once its backlog has doubled.
func (b *lookupBatches) patienceWith(addr string) time.Duration {
	if session := b.session(addr); session != nil {
		return framePatience + 3*session.Backlog()
	}
	return 0
}

func (b *lookupBatches) session(addr string) lookupSession {
	if b.sessionWith == nil {
		return nil
	}
	return b.sessionWith(addr)
}

// enqueue has a key sent in a frame. It returns nil if the key must be asked for with a call.
func (r *Router) enqueue(addr string, query routeQuery) *wantedRoute {
	b := &r.batches
	session := b.session(addr)
	if session == nil || len(query.key) > maxBatchedKeyBytes {
		return nil
	}
	w := &wantedRoute{routeQuery: query, queuedAt: time.Now(), done: make(chan struct{})}
	b.mu.Lock()
	others, isSending := b.waiting[session]
	b.waiting[session] = append(others, w)
	b.mu.Unlock()
	if !isSending {
		go r.sendBatches(session, false)
	}
	return w
}

// await takes what enqueue has returned. It returns neither a route nor an error if the key must be
// asked for with a call.
func (b *lookupBatches) await(ctx context.Context, w *wantedRoute) (*Route, error) {
	if w == nil {
		return nil, nil
	}
	select {
	case <-w.done:
		return w.route, w.err
	case <-ctx.Done():
		b.leave(w)
		return nil, ctx.Err()
	}
}

func (b *lookupBatches) leave(w *wantedRoute) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w.hasLeft = true
	if frame := w.frame; frame != nil {
		frame.left++
		if frame.left == len(frame.wanted) {
			frame.cancel()
		}
	}
}

// sendBatches sends one frame after another, until no key waits for the session.
func (r *Router) sendBatches(session lookupSession, isHelper bool) {
	for {
		// The time limit is the frame's. A key that lost its place in a long queue at such a limit
		// would join the end of it again, and might never be sent.
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		frame := &lookupFrame{cancel: cancel}
		if hasKeys := r.fillFrame(session, frame, isHelper); !hasKeys {
			cancel()
			return
		}
		answer, err := session.LookUp(ctx, frame.body)
		cancel()
		routes := make([]*Route, len(frame.keys))
		var answered int
		if err == nil {
			answered, err = r.rememberAnswer(answer, frame.keys, routes)
		}
		for _, w := range frame.wanted {
			w.route = routes[w.index]
			w.err = err
			if w.route == nil && w.index < answered {
				w.err = errUnreported
			}
			close(w.done)
		}
		hasFailed := err != nil && !errors.Is(err, context.Canceled)
		_, pacesItself := session.(*shieldedLookups)
		if hasFailed && !pacesItself && r.batches.failurePause != nil {
			time.Sleep(jitter(r.batches.failurePause()))
		}
	}
}

// fillFrame merges misses: it sends a key once, and not at all if an earlier frame has brought a
// route that will do. If no key is left to send, it returns false, and its goroutine must end.
func (r *Router) fillFrame(session lookupSession, frame *lookupFrame, isHelper bool) bool {
	b := &r.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := b.waiting[session]
	for ; len(waiting) > 0; waiting = waiting[1:] {
		w := waiting[0]
		if w.takesCached {
			w.route = r.fromCache(w.key)
		}
		if w.hasLeft || w.route != nil {
			close(w.done)
		} else if hasRoom := frame.add(w); !hasRoom {
			break
		}
	}
	if _, isSending := b.waiting[session]; isSending {
		b.waiting[session] = waiting
	}
	switch {
	case len(waiting) > 0 && 1+b.helpers < maxOpenFrames:
		b.helpers++
		go r.sendBatches(session, true)
	case len(frame.keys) == 0 && isHelper:
		b.helpers--
	case len(frame.keys) == 0:
		delete(b.waiting, session)
	}
	return len(frame.keys) > 0
}

func (f *lookupFrame) add(w *wantedRoute) (hasRoom bool) {
	w.index = slices.IndexFunc(f.keys, func(key []byte) bool { return slices.Equal(key, w.key) })
	if w.index < 0 {
		isFull := len(f.keys) == maxSharedKeys || len(f.body)+len(w.key) > maxSharedBytes
		if isFull && len(f.keys) > 0 {
			return false
		}
		w.index = len(f.keys)
		f.keys = append(f.keys, w.key)
		f.body = fastlane.AppendKey(f.body, w.key)
	}
	w.frame = f
	f.wanted = append(f.wanted, w)
	return true
}

// rememberAnswer caches the routes of an answer, and puts each at the index of its key. It returns
// for how many keys the answer has a route, or says that there is none.
func (r *Router) rememberAnswer(answer []byte, keys [][]byte, routes []*Route) (int, error) {
	in := fastlane.RouteReader{Rest: answer}
	i := 0
	for ; i < len(keys) && len(in.Rest) > 0; i++ {
		route := readRoute(&in)
		if route == nil {
			continue
		}
		if in.HasFailed || !route.leadsTo(keys[i]) {
			return 0, errors.New("the answer to a lookup is malformed")
		}
		route.Cluster = r.cluster.Chosen()
		r.remember(route)
		routes[i] = route
	}
	return i, nil
}

// readRoute reads what fastlane.AppendRoute and AppendReplica wrote, or returns nil for NoRoute.
func readRoute(in *fastlane.RouteReader) *Route {
	id := in.Number()
	if id == fastlane.NoRoute {
		return nil
	}
	route := &Route{Range: id, isRemembered: true}
	route.Epoch.Version = in.Number()
	route.Epoch.ConfVer = in.Number()
	route.Start = slices.Clone(in.Bytes())
	route.End = slices.Clone(in.Bytes())
	route.Replicas = make([]Replica, min(in.Number(), uint64(len(in.Rest))))
	for i := range route.Replicas {
		route.Replicas[i] = Replica{ID: in.Number(), Node: in.Number(), Addr: string(in.Bytes())}
	}
	return route
}
