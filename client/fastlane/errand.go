package fastlane

// Over a connection, a Lookup costs each end several wakeups, and its segments are acknowledged. So
// a small one travels as a datagram, which is called an errand. Whatever goes wrong with an errand
// is put right over the connection, so errands need no fragments, acknowledgements or congestion
// control of their own. See journal/lookups-in-ticks.md.

import (
	"context"
	"net/netip"
	"slices"
	"sync"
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
	write   func(datagram []byte, to netip.AddrPort)
	// toSkip lookups keep to the connection. The next loss sets it to penalty.
	toSkip, penalty int
}

var errandPackets = sync.Pool{New: func() any { return new(Packet) }}

// send needs no lock.
func (e *errands) send(f Frame) {
	packet := errandPackets.Get().(*Packet)
	defer errandPackets.Put(packet)
	e.write(e.session.Seal(packet, f), e.session.To)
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
	// IsAllowed is asked each time that After has passed, until it has returned true. A backlog at
	// the frontend makes that time longer.
	After     time.Duration
	IsAllowed func() bool
}

// LookUpByErrand is LookUp, but sends a datagram where it can. The reader of the caller's socket
// must pass Routes to TakeRoutes.
func (c *Calls) LookUpByErrand(ctx context.Context, keys []byte, retry Retry) ([]byte, error) {
	c.mu.Lock()
	isErrand := c.errands.mayCarry(keys)
	c.mu.Unlock()
	if !isErrand {
		return c.LookUp(ctx, keys)
	}
	routes, err := routesIn(c.runErrand(ctx, keys, retry))
	if err != nil {
		return nil, err
	}
	answered, size := wholeRoutes(routes)
	rest := RouteReader{Rest: keys}
	for range answered {
		rest.Bytes()
	}
	if len(rest.Rest) == 0 {
		return routes, nil
	}
	more, err := c.LookUp(ctx, rest.Rest)
	if err != nil {
		return nil, err
	}
	return slices.Concat(routes[:size], more), nil
}

// runErrand is exchange for a datagram. Its one retry is a new Lookup over the connection, and the
// first answer to either counts.
func (c *Calls) runErrand(ctx context.Context, keys []byte, retry Retry) ([]byte, error) {
	errand, err := c.begin()
	if err != nil {
		return nil, err
	}
	defer c.abandon(errand)
	c.errands.send(Frame{Kind: Lookup, Serial: errand.serial, Body: keys})

	began := time.Now()
	late := time.NewTimer(retry.After)
	defer late.Stop()
	again := new(openCall) // Until the retry, its done is nil and blocks.
	for {
		select {
		case <-errand.done:
			return errand.result, errand.err
		case <-again.done:
			c.mu.Lock()
			c.errands.noteLoss()
			c.mu.Unlock()
			return again.result, again.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-late.C:
		}
		mayBeQueued := time.Since(began) < 3*c.Backlog()
		if mayBeQueued || !retry.IsAllowed() {
			late.Reset(retry.After)
			continue
		}
		again, err = c.begin()
		if err != nil {
			return nil, err
		}
		defer c.abandon(again)
		c.session.Send(Frame{Kind: Lookup, Serial: again.serial, Body: keys})
	}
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
	c.errands.penalty = 0
	call.result = slices.Clone(f.Body[routesWaitSize:])
	delete(c.open, f.Serial)
	close(call.done)
}
