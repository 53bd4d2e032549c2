package client

// One goroutine reads the socket, and Go's network poller wakes it. But Go polls the network only
// when a processor has nothing to run, or else every 10 ms. In a busy process an answer can thus
// lie unread for far longer than the cluster took to send it. So other goroutines that pass through
// the client read the socket too, when an answer is due. See journal/cheaper-client.md.

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
)

// lookGap is the least time between two such looks. One that finds nothing takes under 1 µs, so
// together they take under 1% of a core.
const lookGap = 100 * time.Microsecond

var packets = sync.Pool{New: func() any { return new(fastlane.Packet) }}

// readDatagrams runs until the socket is closed.
func (c *Client) readDatagrams() {
	packet := new(fastlane.Packet)
	c.socket.receive(packet.Bytes[:], func(n int) bool { return c.takeDatagram(packet, n) })
}

// takeDatagram takes the first n bytes of a packet, and reports whether another may have arrived.
func (c *Client) takeDatagram(packet *fastlane.Packet, n int) (more bool) {
	f, ok := fastlane.Parse(packet.Bytes[:n])
	if !ok {
		return true
	}
	c.mu.Lock()
	from, session := c.links.take(c.gateway.Current(), packet, &f)
	if session != nil && f.Kind == fastlane.Roster {
		c.takeRoster(from, session, f)
	}
	// The reader is woken once for all that has arrived, and Routes may lie behind an Answer.
	return c.answerAndUnlock(from, session, f) || c.openLookups.Load() > 0
}

// readOne takes a datagram from a socket, and reports whether there was one.
func (c *Client) readOne(from *socket) bool {
	packet := packets.Get().(*fastlane.Packet)
	defer packets.Put(packet)
	n, ok := from.tryReceive(packet.Bytes[:])
	if ok {
		c.takeDatagram(packet, n)
	}
	return ok
}

// readIfOverdue is called with the lock held, and releases it while it reads. It returns the time.
func (c *Client) readIfOverdue(now time.Duration) time.Duration {
	dueAt, isAwaited := c.gateway.AnswerDueAt()
	if !isAwaited || now < max(dueAt, c.lookedAt)+lookGap || c.socket == nil {
		return now
	}
	c.lookedAt = now
	c.mu.Unlock()
	c.readWaiting()
	c.mu.Lock()
	return c.now()
}

// readWaiting takes the datagrams that have arrived.
func (c *Client) readWaiting() {
	for range batch.Window { // A flood of datagrams must not keep a caller here.
		if !c.readOne(c.socket) {
			break
		}
	}
}
