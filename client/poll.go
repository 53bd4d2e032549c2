package client

// By default goroutines read the answers, and send what falls due (package eventloop). Each answer
// then costs an epoll event and a switch of goroutines. A gateway that has an event loop of its own
// can do both jobs from that loop instead.

import "time"

// lateAnswerWait is how long a polled client looks for the second answer to a race or a hedge. The
// time of that answer is how frontends are compared.
const lateAnswerWait = 20 * time.Millisecond

// Polled leaves the reading of answers and the timing of retries to the owner, who must call Poll.
// Use it with Request, since Timestamp would wait for another goroutine to poll.
//
// With 10,000 gateways on one machine, it cut the p99 wait from 18.7 to 13.6 ms in a pair of runs.
// It is off because the owner must spin while a request waits. Turn it on in a gateway that already
// busy-polls on a core of its own. It needs Linux. See journal/target-load.md.
func Polled() Option { return func(o *options) { o.polled = true } }

// Poll calls the receivers of the answers that have arrived, and sends the batches that are due. It
// never blocks. Call it after a Request, and then again after each wait, until isBusy is false.
func (c *Client) Poll() (wait time.Duration, isBusy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if c.expectsAnswer(now) && c.socket != nil {
		c.mu.Unlock()
		c.readOne()
		c.mu.Lock()
	}
	if c.waker.at != 0 && c.waker.at <= now {
		now = c.readIfOverdue(c.now())
		c.sendDue(now)
	}
	// A client that waited for the least round trip so far could never measure a shorter one.
	if c.expectsAnswer(now) {
		return 0, true
	}
	return max(c.waker.at-now, 0), c.waker.at != 0
}

func (c *Client) expectsAnswer(now time.Duration) bool {
	_, isAwaited := c.gateway.AnswerDueAt()
	return isAwaited || now < c.lateAnswerUntil
}

// noteAnswer takes whether an answer has served any request, and whether another may follow.
func (c *Client) noteAnswer(now time.Duration, hasServed, more bool) {
	_, isAwaited := c.gateway.AnswerDueAt()
	if !hasServed {
		c.lateAnswerUntil = 0
	} else if more && !isAwaited {
		c.lateAnswerUntil = now + lateAnswerWait
	}
}
