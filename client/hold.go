package client

// A caller that parks makes Go's scheduler wake and put to sleep several threads: for the retry's
// timer, for the goroutine that reads, and for the caller. That costs more than the call itself. So
// where answers are quick, a lone caller holds on to its thread and its Go processor, and waits for
// its answer in the kernel, on a second socket. See journal/cheaper-client.md.

import (
	"time"

	"github.com/ledgerline/meridian/client/batch"
)

const (
	// maxHold is below the shortest wait for a retry, so a holding caller needs no timer.
	maxHold = time.Millisecond
	// Other goroutines cannot use a processor that is held. So holds may take 1/holdPart of the
	// time, and can save up holdBurst of it.
	holdPart  = 4
	holdBurst = 4 * maxHold
)

// hold is the state of the one caller that may hold. The Client's lock guards it.
type hold struct {
	// socket is opened for the first hold.
	socket *socket
	// isActive says that a caller holds. It sets the timer when it stops.
	isActive bool
	// isAwaited says that a batch has left from socket, and that a goroutine waits there.
	isAwaited bool
	// paidAt is when the holds so far will have been paid for.
	paidAt time.Duration
}

// socketFor returns the socket from which to send a datagram.
func (h *hold) socketFor(usual *socket) *socket {
	if !h.isActive || h.isAwaited {
		return usual
	}
	h.isAwaited = true
	return h.socket
}

// close leaves a socket that is in use to its reader.
func (h *hold) close() {
	if h.socket != nil && !h.isAwaited {
		h.socket.Close()
	}
}

// addAndRead is add for a caller that blocks. Its answer may have come by the time that it returns.
func (c *Client) addAndRead(w waiter, count uint32) (position uint64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.readIfOverdue(c.now())
	if !c.mayHold(now) {
		return c.add(now, request{receiver: w}, count)
	}
	h := &c.hold
	h.isActive = true
	position, err = c.add(now, request{receiver: w}, count)
	if h.isAwaited {
		c.mu.Unlock()
		c.readHeldSocket(now+maxHold, true, func() bool { return len(w) > 0 })
		c.mu.Lock()
		if len(w) > 0 {
			c.releaseHeldSocket()
		} else {
			go c.awaitLateAnswer()
		}
	}
	h.isActive = false
	end := c.now()
	h.paidAt = max(h.paidAt, now) + holdPart*min(end-now, maxHold)
	c.sendDue(end)
	return position, err
}

func (c *Client) mayHold(now time.Duration) bool {
	h := &c.hold
	least, isAlone := c.gateway.LeastWait()
	if !isAlone || least > maxHold/4 || h.paidAt > now+holdPart*holdBurst {
		return false
	}
	if h.isActive || h.isAwaited || c.socket == nil || c.closed {
		return false
	}
	if h.socket == nil {
		h.socket, _ = c.socket.unpolledTwin() // Without it, callers park.
	}
	return h.socket != nil
}

func (c *Client) readHeldSocket(until time.Duration, keepsProcessor bool, isDone func() bool) bool {
	for left := until - c.now(); left > 0; left = until - c.now() {
		c.hold.socket.awaitDatagram(left, keepsProcessor)
		if c.readOne(c.hold.socket) && isDone() {
			return true
		}
	}
	return false
}

// awaitLateAnswer takes over from a caller that has given up holding.
func (c *Client) awaitLateAnswer() {
	c.readHeldSocket(c.now()+batch.MaxRetryGap, false, func() bool { return true })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.releaseHeldSocket()
}

func (c *Client) releaseHeldSocket() {
	c.hold.isAwaited = false
	if c.closed {
		c.hold.close()
	}
}
