package fastlane

// A Call costs a frontend a goroutine, an HTTP request and JSON for one route. A Lookup asks a
// member for many routes in a compact form, and needs none of those. A follower passes it on to the
// leader.

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"iter"
	"time"
)

// FeatureLookups is offered, together with FeatureCalls, by a frontend that takes Lookups.
const FeatureLookups Features = 1 << 7

// Lookup is a kind of frame, whose body is up to MaxCall bytes of keys (AppendKey). Like a Call, it
// is answered by Results, and can be cancelled. The answer is LookupAnswered and then a route for
// each key in turn, or else another outcome and a reason in words. If it ends before the last key,
// ask for the rest with Calls.
const Lookup Kind = 24

// These begin the answer to a Lookup.
const (
	LookupAnswered = 0
	// LookupRefused says that the frontend is busy. Ask nobody again for about RetryAfter.
	LookupRefused = 1
	// LookupFailed says that another frontend may do better, as when this one reaches no leader.
	LookupFailed = 2
	// LookupUnderWay answers only an errand. The frontend has long been at work on another with the
	// same body, and has dropped this one. Wait for the other's answer, or ask again later.
	LookupUnderWay = 3
)

const (
	// MaxLookupKeys of a Lookup are answered, in at most MaxLookupAnswer bytes. MaxOpenLookups
	// such answers fit into a session's queue.
	MaxLookupKeys   = 64
	MaxLookupAnswer = 14 << 10
	MaxOpenLookups  = 4
	// A Result with the serial 0 is a notice of how many milliseconds lookups are waiting in the
	// frontend's queue. It holds for BacklogNoticeTime.
	BacklogNoticeTime = 2 * time.Second
)

// AppendKey adds a key to the body of a Lookup. Like every string of bytes in a Lookup and its
// answer, it follows its length. All numbers are varints.
func AppendKey(b, key []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(key))), key...)
}

// Keys yields the keys of a Lookup, and ends at one that is malformed or beyond MaxLookupKeys.
func Keys(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		r := RouteReader{Rest: body}
		for range MaxLookupKeys {
			if key := r.Bytes(); r.HasFailed || !yield(key) {
				return
			}
		}
	}
}

// NoRoute stands in an answer for a key whose range has not reported to the leader yet.
const NoRoute = 0

// AppendRoute begins a route. AppendReplica must follow for each replica, the leader first.
func AppendRoute(b []byte, id, version, confVer uint64, start, end []byte, replicas int) []byte {
	b = binary.AppendUvarint(b, id)
	b = binary.AppendUvarint(b, version)
	b = binary.AppendUvarint(b, confVer)
	b = AppendKey(AppendKey(b, start), end)
	return binary.AppendUvarint(b, uint64(replicas))
}

// AppendReplica continues a route.
func AppendReplica(b []byte, id, node uint64, addr string) []byte {
	b = binary.AppendUvarint(b, id)
	b = binary.AppendUvarint(b, node)
	return append(binary.AppendUvarint(b, uint64(len(addr))), addr...)
}

// RouteReader reads the fields of routes. Once it has failed, they are all zero.
type RouteReader struct {
	Rest      []byte
	HasFailed bool
}

// Number reads a varint.
func (r *RouteReader) Number() uint64 {
	number, size := binary.Uvarint(r.Rest)
	if size <= 0 {
		*r = RouteReader{HasFailed: true}
		return 0
	}
	r.Rest = r.Rest[size:]
	return number
}

// Bytes reads a string of bytes, and does not copy it.
func (r *RouteReader) Bytes() []byte {
	size := r.Number()
	if size > uint64(len(r.Rest)) {
		*r = RouteReader{HasFailed: true}
		return nil
	}
	read := r.Rest[:size]
	r.Rest = r.Rest[size:]
	return read
}

// LookUp sends a Lookup, and returns the routes in its answer.
func (c *Calls) LookUp(ctx context.Context, keys []byte) ([]byte, error) {
	return routesIn(c.exchange(ctx, Lookup, keys))
}

// routesIn takes the answer to a Lookup, from its outcome on.
func routesIn(result []byte, err error) ([]byte, error) {
	switch {
	case err != nil:
		return nil, err
	case len(result) == 0:
		return nil, errors.New("the answer to a lookup is empty")
	case result[0] == LookupRefused:
		return nil, Busy(result[1:])
	case result[0] != LookupAnswered:
		return nil, errors.New(string(result[1:]))
	}
	return result[1:], nil
}

// TLS is nil in plaintext.
func (c *Calls) TLS() *tls.ConnectionState { return c.tls }

// Backlog is for how long lookups wait in the frontend's queue, if it has lately said so.
func (c *Calls) Backlog() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recentBacklog()
}

func (c *Calls) recentBacklog() time.Duration {
	if time.Since(c.backlogAt) > BacklogNoticeTime {
		return 0
	}
	return c.backlog
}

// SendBacklog sends the notice that Backlog reads. It never blocks.
func (s *Session) SendBacklog(wait time.Duration) {
	millis := min(wait, BacklogNoticeTime).Milliseconds()
	s.Send(Frame{Kind: Result, Body: le.AppendUint16(nil, uint16(millis))})
}

// BeginLookupAnswer returns the start of the body of the one Result that answers a Lookup.
func BeginLookupAnswer(b []byte, outcome byte) []byte { return append(b, resultIsLast, outcome) }
