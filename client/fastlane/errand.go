package fastlane

// Over a connection, a Lookup costs each end several wakeups, and its segments are acknowledged. So
// a small one travels as a datagram, which is called an errand. A lost errand is made again, and
// what does not fit one goes over a connection, so errands need no fragments, acknowledgements or
// congestion control of their own. See journal/lookups-in-ticks.md.

import (
	"context"
	"slices"
	"time"
)

// FeatureLookupErrands says that a member takes a Lookup as a datagram too.
const FeatureLookupErrands Features = 1 << 18

// Routes is the one datagram that answers a Lookup which came as one. See AppendRoutes.
const Routes Kind = 34

const (
	// MaxErrand bounds the body of a Lookup that is a datagram, in bytes.
	MaxErrand = 256
	// The routes of maxErrandKeys usually fit into one datagram. More keys share the cost of the
	// connection well enough.
	maxErrandKeys = 8
	// A lookup of more than bulkKeys comes from a gateway that is filling its cache.
	bulkKeys = 4 * maxErrandKeys
	// maxErrandsSkipped bounds how many lookups keep to the connection after errands were lost.
	maxErrandsSkipped = 1023
	// The body of Routes begins with a wait in milliseconds, which is followed by the outcome.
	routesWaitSize = 2
)

// AppendRoutes makes the body of Routes from an answer that began with BeginLookupAnswer, and from
// the time for which the Lookup was queued. It keeps only the routes that fit into a datagram.
func AppendRoutes(b []byte, queued time.Duration, answer []byte) []byte {
	b = le.AppendUint16(b, uint16(min(queued, BacklogNoticeTime).Milliseconds()))
	answer = answer[min(len(answer), 1):] // A datagram is always the last part.
	answer = answer[:min(len(answer), MaxDatagramBody-routesWaitSize)]
	if len(answer) > 0 && answer[0] == LookupAnswered {
		_, size := wholeRoutes(answer[1:])
		answer = answer[:1+size]
	}
	return append(b, answer...)
}

// wholeRoutes measures the routes, and NoRoutes, that come before any that is cut off or malformed.
func wholeRoutes(routes []byte) (count, size int) {
	for in := (RouteReader{Rest: routes}); len(in.Rest) > 0; count++ {
		in.skipRoute()
		if in.HasFailed {
			break
		}
		size = len(routes) - len(in.Rest)
	}
	return count, size
}

func (r *RouteReader) skipRoute() {
	if id := r.Number(); id == NoRoute {
		return
	}
	r.Number() // The version.
	r.Number() // The configuration version.
	r.Bytes()  // The start.
	r.Bytes()  // The end.
	for replicas := r.Number(); replicas > 0 && !r.HasFailed; replicas-- {
		r.Number() // The replica's ID.
		r.Number() // Its node.
		r.Bytes()  // Its address.
	}
}

// errands says whether a session's next Lookup may be a datagram. The lock of its Calls guards it.
//
// Pongs and Answers may get through where Routes do not, as when a NAT gives the datagrams another
// IP address than the connection. So each loss in a row doubles the number of lookups that then
// keep to the connection.
type errands struct {
	session *CallerSession
	// toSkip lookups keep to the connection. The next loss sets it to penalty.
	toSkip, penalty int
	lostAt          time.Time
}

func (e *errands) mayCarry(keys []byte) bool {
	if e == nil || !e.session.UsesDatagrams() || len(keys) > MaxErrand {
		return false
	}
	if e.toSkip > 0 {
		e.toSkip--
		return false
	}
	return countKeys(keys) <= maxErrandKeys
}

func (e *errands) noteLoss() {
	e.lostAt = time.Now()
	e.toSkip = e.penalty
	e.penalty = min(2*e.penalty+1, maxErrandsSkipped)
}

func countKeys(keys []byte) (count int) {
	for range Keys(keys) {
		count++
	}
	return count
}

// Retry says when an errand that has no answer is made again.
type Retry struct {
	// IsAllowed is asked each time that After has passed without a retry. A backlog at the frontend
	// makes that time longer.
	After     time.Duration
	IsAllowed func() bool
}

// LookUpByErrand is LookUp, but sends datagrams where it can. The reader of the caller's socket
// must pass Routes to Link.Take or TakeRoutes.
func (c *Calls) LookUpByErrand(ctx context.Context, keys []byte, retry Retry) ([]byte, error) {
	var routes []byte
	for errand := c.nextErrand(keys); len(errand) > 0; errand = c.nextErrand(keys) {
		more, err := routesIn(c.runErrand(ctx, errand, retry))
		if err != nil {
			return nil, err
		}
		answered, size := wholeRoutes(more)
		rest := RouteReader{Rest: keys}
		for range answered {
			rest.Bytes()
		}
		if len(rest.Rest) == 0 {
			return slices.Concat(routes, more), nil
		}
		routes = append(routes, more[:size]...)
		keys = rest.Rest
		if answered == 0 || c.hasConnection() {
			break
		}
	}
	more, err := c.LookUp(ctx, keys)
	if err != nil {
		return nil, err
	}
	return slices.Concat(routes, more), nil
}

func (c *Calls) hasConnection() bool {
	return c.session.HasConnection() || c.link.connected.Load() != nil
}

func (c *Calls) mayCarry(keys []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.errands.mayCarry(keys)
}

// nextErrand returns the keys that should go as a datagram now, which are the first ones. Without a
// connection, several errands in a row are quicker than a handshake, and far cheaper.
func (c *Calls) nextErrand(keys []byte) []byte {
	size := len(keys)
	if !c.hasConnection() {
		if countKeys(keys) > bulkKeys {
			c.link.demandConnection() // It stays in force, since more such lookups will follow.
		}
		size = 0
		in := RouteReader{Rest: keys}
		for range maxErrandKeys {
			in.Bytes()
			if !in.HasFailed && len(keys)-len(in.Rest) <= MaxErrand {
				size = len(keys) - len(in.Rest)
			}
		}
	}
	if size == 0 || !c.mayCarry(keys[:size]) {
		return nil
	}
	return keys[:size]
}

// runErrand is exchange for a datagram. A retry is a new Lookup, and the first answer counts. The
// first retry is a datagram too. The last goes over a connection, since the path may drop only
// large datagrams. But while the frontend answers the first retry with LookupUnderWay, nothing has
// been lost, and a fleet's handshakes would only delay it further.
func (c *Calls) runErrand(ctx context.Context, keys []byte, retry Retry) ([]byte, error) {
	errand, err := c.sendErrand(keys)
	if err != nil {
		return nil, err
	}
	defer c.abandon(errand)
	began := time.Now()
	late := time.NewTimer(retry.After)
	defer late.Stop()
	retries := c.noRetries()
	defer retries.end()
	for {
		select {
		case <-errand.done:
			return errand.result, errand.err
		case <-retries.again.done:
			return retries.again.result, retries.again.err
		case <-retries.last.done:
			c.mu.Lock()
			c.errands.noteLoss()
			c.mu.Unlock()
			return retries.last.result, retries.last.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-late.C:
		}
		wait := retry.After
		mayBeQueued := time.Since(began) < 3*c.Backlog()
		switch {
		case retries.areNeedless():
			retries.end()
			retries = c.noRetries()
			wait = min(time.Since(began), RetryAfter)
		case retries.last.done != nil: // Only a late LookupUnderWay could change anything.
		case mayBeQueued || !retry.IsAllowed(): // It is too early.
		case retries.again.done != nil || c.prefersConnection():
			retries.makeLast(ctx, keys)
		default:
			again, err := c.sendErrand(keys)
			if err != nil {
				return nil, err
			}
			retries.again = again
			wait *= 2
		}
		late.Reset(wait)
	}
}

// errandRetries are those of one errand. Until each is made, its done is nil and blocks.
type errandRetries struct {
	calls *Calls
	// again is a datagram, and last goes over a connection.
	again, last *openCall
	cancelLast  context.CancelFunc
}

func (c *Calls) noRetries() errandRetries {
	return errandRetries{calls: c, again: new(openCall), last: new(openCall), cancelLast: func() {}}
}

func (r *errandRetries) makeLast(ctx context.Context, keys []byte) {
	c := r.calls
	last := r.last
	ctx, r.cancelLast = context.WithCancel(ctx)
	last.done = make(chan struct{})
	if !c.session.HasConnection() {
		c.errands.session.Doubt()
	}
	go func() {
		last.result, last.err = c.exchange(ctx, Lookup, keys)
		close(last.done)
	}()
}

// areNeedless says that the frontend still had the errand when the first retry came.
func (r *errandRetries) areNeedless() bool {
	r.calls.mu.Lock()
	defer r.calls.mu.Unlock()
	return r.again.isUnderWay
}

func (r *errandRetries) end() {
	r.calls.abandon(r.again)
	r.cancelLast()
}

// prefersConnection says that a retry should go there at once: the session is a connection's, or
// one has lately brought what datagrams did not.
func (c *Calls) prefersConnection() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.HasConnection() || time.Since(c.errands.lostAt) < idleConnectionTime
}

func (c *Calls) sendErrand(keys []byte) (*openCall, error) {
	errand, err := c.begin()
	if err == nil {
		c.errands.session.sendSealed(Frame{Kind: Lookup, Serial: errand.serial, Body: keys})
	}
	return errand, err
}

// lookUpWhole is LookUp for an answer that is of use only as a whole. A session without a
// connection tries an errand first, whose answer is empty if it would not fit.
func (c *Calls) lookUpWhole(ctx context.Context, keys []byte) ([]byte, error) {
	if c.session.HasConnection() || !c.mayCarry(keys) {
		return c.LookUp(ctx, keys)
	}
	retry := Retry{After: 2 * minProbeWait, IsAllowed: func() bool { return true }}
	routes, err := routesIn(c.runErrand(ctx, keys, retry))
	if err == nil && len(routes) == 0 {
		return c.LookUp(ctx, keys)
	}
	return routes, err
}

// TakeRoutes takes a Routes datagram that the session has opened, and keeps none of it. A serial is
// open only until its first answer, so a replay finds nothing.
func (c *Calls) TakeRoutes(f Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.open[f.Serial]
	if c.errands == nil || call == nil || len(f.Body) <= routesWaitSize {
		return
	}
	queued := time.Duration(le.Uint16(f.Body)) * time.Millisecond
	if queued > c.recentBacklog() {
		c.backlog = queued
		c.backlogAt = time.Now()
	}
	if f.Body[routesWaitSize] == LookupUnderWay {
		call.isUnderWay = true
		return
	}
	c.errands.penalty = 0
	call.result = slices.Clone(f.Body[routesWaitSize:])
	delete(c.open, f.Serial)
	close(call.done)
}
