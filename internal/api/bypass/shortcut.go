package bypass

import (
	"encoding/binary"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
)

// Shortcut serves a request without waking the goroutine of its handler.
//
// With thousands of streams, that goroutine's two wake-ups for each request miss every cache, and
// they fill Go's run queues, which are not first come, first served. So while the handler waits in
// RecvMsg, the goroutine that reads the connection lends each request to a function, and whoever
// has the answer writes it. The request stays in the stream's inbox meanwhile. Anything unusual
// gives it back, and the handler then receives it as if it had never been lent.
type Shortcut struct{ stream *stream }

// NewShortcut offers the requests of a call to begin, which must not block or keep the bytes.
// If begin returns true, one successful Answer or one GiveBack must follow. It is never called
// where the call is not bypassed, or where a write might block.
func NewShortcut(call grpc.ServerStream, begin func(request []byte) bool) Shortcut {
	s, ok := call.(*stream)
	if ok && s.conn.outbox != nil {
		s.conn.mu.Lock()
		defer s.conn.mu.Unlock()
		s.begin = begin
	}
	return Shortcut{s}
}

// lend offers the request that has just arrived, if nothing else is going on. It lets go of conn.mu
// meanwhile. It returns false if the handler must be woken.
func (s *stream) lend(arrived []byte) bool {
	c := s.conn
	isOneMessage := len(arrived) >= prefixBytes && len(arrived) <= maxMessageBytes &&
		arrived[0] == 0 && int(binary.BigEndian.Uint32(arrived[1:])) == len(arrived)-prefixBytes
	isAlone := s.receiving && s.lentBytes == 0 && len(s.inbox)-s.read == len(arrived)
	if s.begin == nil || !isOneMessage || !isAlone || s.halfClosed || s.needsRefill() {
		return false
	}
	s.lentBytes = len(arrived)
	c.mu.Unlock()
	begun := s.begin(arrived[prefixBytes:])
	c.mu.Lock()
	if begun {
		c.outbox.SkipNextTurnstile()
	} else {
		s.lentBytes = 0
	}
	return begun
}

// Answer sends the answer to the request that was lent, unless it would have to wait for anything.
func (sc Shortcut) Answer(what any) (sent bool) {
	s := sc.stream
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	isClear := c.stream == s && s.headersSent && c.writers == 0 && c.outbox.IsEmpty()
	if !isClear || s.encode(what.(message)) != nil {
		return false
	}
	size := int64(len(s.encoded))
	if size > min(s.window, c.window, maxPayloadBytes) {
		return false
	}
	s.spendWindow(size)
	s.frame = appendFrame(s.frame[:0], http2.FrameData, 0, s.id, s.encoded)
	_, _ = c.Conn.Write(s.frame) // If the connection has failed, its reader finds out too.
	s.consume(s.lentBytes)
	s.lentBytes = 0
	if s.read < len(s.inbox) || s.halfClosed {
		c.changed.Broadcast()
	}
	return true
}

// GiveBack has the handler receive the request that was lent.
func (sc Shortcut) GiveBack() {
	c := sc.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	sc.stream.lentBytes = 0
	c.changed.Broadcast()
}
