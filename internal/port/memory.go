package port

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/trust"
)

// A caller can make a server hold memory by sending requests that it never ends, or by never
// reading the answers. A bound on each message does not stop that, because streams and connections
// multiply it. So each protocol charges what it holds to the connection, and through that to the
// caller's identity. A caller that goes over a limit loses a connection. Pausing the connection
// instead could deadlock, because HTTP/2 interleaves unfinished messages.

// freeBytes of each connection's requests, and as many of its answers, are not charged to its
// identity. They cover a few open streams, so a fleet that shares one certificate is bounded only
// by the number of connections.
const freeBytes = 64 << 10

// lightFreeBytes is the same for a light connection, which has far less room.
const lightFreeBytes = 2 << 10

// memoryKind says what memory is held for. The kinds have separate limits, because an honest caller
// decides how much it sends at once, but cannot know how large the answers will be.
type memoryKind int

const (
	requests memoryKind = iota
	answers
	memoryKinds
)

// memoryLimit bounds one kind of memory. Without TLS, identityBytes closes no connection.
type memoryLimit struct{ connBytes, identityBytes int64 }

func memoryLimitsOf(server trust.Role) [memoryKinds]memoryLimit {
	if server == trust.Member || server == trust.Relay {
		return [memoryKinds]memoryLimit{
			requests: {connBytes: 4 * maxMessageBytes, identityBytes: 256 << 20},
			answers:  {connBytes: 256 << 20, identityBytes: 256 << 20},
		}
	}
	// A storage node's messages carry the data itself. It builds up to 256 MiB of large replies at
	// once, and one honest caller may have asked for them all.
	return [memoryKinds]memoryLimit{
		requests: {connBytes: 8 * maxMessageBytes, identityBytes: 256 << 20},
		answers:  {connBytes: 384 << 20, identityBytes: 384 << 20},
	}
}

// overLimitLogs keeps a caller that reconnects from filling the log.
var overLimitLogs = rate.Sometimes{First: 10, Interval: time.Second}

// Charge adds the bytes of a request to a connection that a port accepted, or gives them back if
// they are negative. It may close this connection, or another of the same identity. For any other
// connection it does nothing. Closing a connection gives back all that it holds.
func Charge(conn net.Conn, bytes int) { accountedConnOf(conn).charge(requests, int64(bytes)) }

// ChargeAnswer is Charge for the bytes of an answer that the caller has not read.
func ChargeAnswer(conn net.Conn, bytes int) { accountedConnOf(conn).charge(answers, int64(bytes)) }

// CancelOnClose calls cancel when a connection that a port accepted is closed. Its charges end
// then, so whoever waits with memory in hand must stop waiting. It replaces any earlier function.
func CancelOnClose(conn net.Conn, cancel context.CancelFunc) {
	c := accountedConnOf(conn)
	if c == nil {
		return
	}
	c.chargeMu.Lock()
	defer c.chargeMu.Unlock()
	c.onRelease = cancel
	if c.released {
		cancel()
	}
}

// ChargeCall is Charge for the connection of a gRPC call, and for answers that are not yet being
// sent.
func ChargeCall(ctx context.Context, requestBytes, answerBytes int) {
	if m := meterFrom(ctx); m != nil {
		m.accounted.charge(requests, int64(requestBytes))
		m.accounted.charge(answers, int64(answerBytes))
	}
}

// connKey is the key of the *accountedConn in the context of an HTTP request.
type connKey struct{}

// connFrom returns the connection of a gRPC call or an HTTP request. It may be nil.
func connFrom(ctx context.Context) *accountedConn {
	if m := meterFrom(ctx); m != nil {
		return m.accounted
	}
	c, _ := ctx.Value(connKey{}).(*accountedConn)
	return c
}

func accountedConnOf(conn net.Conn) *accountedConn {
	for {
		switch c := conn.(type) {
		case *accountedConn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

func (c *accountedConn) charge(k memoryKind, bytes int64) {
	if c == nil || bytes == 0 {
		return
	}
	c.chargeMu.Lock()
	held, heldByIdentity := c.chargeLocked(k, bytes)
	c.chargeMu.Unlock()
	switch limit := c.table.memory[k]; {
	case bytes < 0 || c.account.isTrusted():
		// Neither can break a limit.
	case held > limit.connBytes:
		c.closeForMemory(held)
	case heldByIdentity > limit.identityBytes && c.account.owner.Role != "":
		c.table.closeLargest(c.account, k)
	case heldByIdentity > 0 && c.table.budget.isOverspent(k):
		c.table.closeLargest(c.account, k)
	}
}

// chargeLocked returns zero for the identity unless the charge changed what that holds.
func (c *accountedConn) chargeLocked(k memoryKind, bytes int64) (held, heldByIdentity int64) {
	if c.released {
		return 0, 0
	}
	held = c.heldBytes[k].Add(bytes)
	free := int64(freeBytes)
	if c.isLight {
		free = lightFreeBytes
	}
	if more := max(held, free) - max(held-bytes, free); more != 0 {
		heldByIdentity = c.account.heldBytes[k].Add(more)
		if !c.account.isTrusted() {
			c.table.budget.add(k, more)
		}
	}
	return held, heldByIdentity
}

func (c *accountedConn) releaseAll() {
	c.chargeMu.Lock()
	defer c.chargeMu.Unlock()
	for k := range memoryKinds {
		c.chargeLocked(k, -c.heldBytes[k].Load())
	}
	c.released = true
	if c.onRelease != nil {
		c.onRelease()
	}
}

func (c *accountedConn) isReleased() bool {
	c.chargeMu.Lock()
	defer c.chargeMu.Unlock()
	return c.released
}

// closeLargest closes connections until the identity is within its limit, and the process within
// its budget. It takes the largest first, which spares the modest connections of a certificate that
// is shared with a greedy caller.
func (s *connTable) closeLargest(a *account, k memoryKind) {
	for {
		largest, held := s.forgetLargest(a, k)
		if largest == nil {
			return
		}
		largest.closeForMemory(held)
	}
}

// forgetLargest returns nil if both are within their limits. It chooses a connection and gives back
// its memory in one step. Otherwise several charges that arrive together would all choose the same
// connection, and only one of them would be paid for.
func (s *connTable) forgetLargest(
	a *account, k memoryKind,
) (largest *accountedConn, heldByIdentity int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.owner.Role == "" || a.heldBytes[k].Load() <= s.memory[k].identityBytes {
		a = s.whoOverspends(k)
	}
	if s.open == nil || a == nil {
		return nil, 0
	}
	heldByIdentity = a.heldBytes[k].Load()
	for place := a.conns.Front(); place != nil; place = place.Next() {
		conn := place.Value.(*accountedConn)
		if largest == nil || conn.heldBytes[k].Load() > largest.heldBytes[k].Load() {
			largest = conn
		}
	}
	if largest != nil {
		s.forget(largest)
	}
	return largest, heldByIdentity
}

// whoOverspends returns the identity that holds the most, or nil if the process is within its
// budget. The caller holds s.mu.
func (s *connTable) whoOverspends(k memoryKind) (most *account) {
	if !s.budget.isOverspent(k) {
		return nil
	}
	var mostBytes int64
	for _, a := range s.identified.byOwner {
		if held := a.heldBytes[k].Load(); held > mostBytes && !a.isTrusted() {
			most = a
			mostBytes = held
		}
	}
	return most
}

func (c *accountedConn) closeForMemory(bytes int64) {
	owner := c.account.owner
	overLimitLogs.Do(func() {
		slog.Warn("closed a connection whose caller holds too much memory",
			"who", owner.String(), "from", c.RemoteAddr().String(), "bytes", bytes)
	})
	c.Close()
}
