package port

// gRPC does not tell a handler whether its answer has arrived, but the kernel knows how many bytes
// the caller's TCP has acknowledged. An answer is written just after its handler has ended. So if
// no byte that was written since then is acknowledged, the answer has not arrived. The converse is
// false: those bytes may be another answer's, or a proxy or the caller may lose them later.

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// ackWait is above the 200 ms for which Linux may delay an acknowledgement.
const ackWait = 250 * time.Millisecond

// awaitedAnswers holds the answers that are being watched, most of them for one ackWait.
type awaitedAnswers struct {
	mu      sync.Mutex
	answers map[*awaitedAnswer]struct{}
}

type awaitedAnswer struct {
	// after is how many bytes had been written to the connection before the answer.
	after uint64
	lost  func()
}

// OnLostAnswer is for a gRPC handler that is about to answer. It calls lost, at most once, if the
// caller's TCP acknowledges nothing further within 0.5 s, or before the connection ends.
func OnLostAnswer(ctx context.Context, lost func()) {
	if m := meterFrom(ctx); m != nil && m.accounted != nil {
		m.accounted.watchNextAnswer(lost)
	}
}

func (c *accountedConn) watchNextAnswer(lost func()) {
	acked, unacked := c.sentBytes()
	if acked == 0 {
		return // The connection has ended, or this kernel does not count.
	}
	answer := &awaitedAnswer{after: acked + unacked, lost: lost}
	c.awaited.add(answer)
	c.judgeLater(answer, false)
}

// judgeLater calls an answer lost only at the second look in a row that finds it unacknowledged. At
// the first it may only just have been written, by a process that was paused.
func (c *accountedConn) judgeLater(answer *awaitedAnswer, wasUnacked bool) {
	time.AfterFunc(ackWait, func() {
		acked, unacked := c.sentBytes()
		switch {
		case acked > answer.after:
			c.awaited.remove(answer)
		case acked == answer.after && unacked == 0:
			c.judgeLater(answer, false) // This process has not written the answer yet.
		case !wasUnacked:
			c.judgeLater(answer, true)
		case c.awaited.remove(answer):
			answer.lost()
		}
	})
}

// reportLostAnswers must be called before the socket is closed.
func (c *accountedConn) reportLostAnswers() {
	answers := c.awaited.removeAll()
	if len(answers) == 0 {
		return
	}
	acked, _ := c.sentBytes()
	for answer := range answers {
		if acked <= answer.after {
			answer.lost()
		}
	}
}

// sentBytes returns zeros if the socket is closed. An acknowledgement between its two readings
// makes their sum too small, which cannot make an answer look lost.
func (c *accountedConn) sentBytes() (acked, unacked uint64) {
	socket, err := c.SyscallConn()
	if err != nil {
		return 0, 0
	}
	_ = socket.Control(func(fd uintptr) {
		info, errInfo := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		queued, errQueue := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		if errInfo == nil && errQueue == nil {
			acked = info.Bytes_acked
			unacked = uint64(queued)
		}
	})
	return acked, unacked
}

func (a *awaitedAnswers) add(answer *awaitedAnswer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.answers == nil {
		a.answers = map[*awaitedAnswer]struct{}{}
	}
	a.answers[answer] = struct{}{}
}

func (a *awaitedAnswers) remove(answer *awaitedAnswer) (wasThere bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, wasThere = a.answers[answer]
	delete(a.answers, answer)
	return wasThere
}

func (a *awaitedAnswers) removeAll() map[*awaitedAnswer]struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	answers := a.answers
	a.answers = nil
	return answers
}
