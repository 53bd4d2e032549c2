package frontend

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// Another writer starts for each answersPerWriter answers that wait. That many take about 0.2 ms to
// write, which is worth waking another thread for (journal/stock-shortcut.md).
const answersPerWriter = 16

var maxWriters = runtime.GOMAXPROCS(0)

// writers is a pool of goroutines that write the answers of stock clients, in order of arrival. A
// write to a TCP socket is the largest cost of such a client, so a loop cannot do them all.
type writers struct {
	// started counts the requests that have come through Start and are not yet answered.
	started atomic.Int32

	mu               sync.Mutex
	first, last      *asyncRequest
	waiting, running int
}

// asyncRequest is a stream's request that no goroutine waits for. It is also a node of the writers'
// queue, so that queueing it allocates nothing.
type asyncRequest struct {
	stream  *Stream
	deliver func(last timestamp.Timestamp, err error)
	outcome outcome
	next    *asyncRequest
}

// Start is Take for a caller that cannot wait. It returns false if the identity would have to wait
// for its share. Otherwise deliver is called once, and it must not block.
func (s *Stream) Start(count uint32, deliver func(last timestamp.Timestamp, err error)) bool {
	t := s.tenant
	if !t.hasRoom() || (count > modestCount && len(t.largePermit) > 0) {
		return false
	}
	fe := s.frontend
	if t.take(fe.config.Machine.Now(), count) > 0 {
		return false
	}
	s.counted = t.among.contested.Load()
	s.asyncRequest = asyncRequest{stream: s, deliver: deliver}
	fe.writers.started.Add(1)
	fe.Ask(count, &s.asyncRequest)
	return true
}

// Answer makes an asyncRequest a Waiter.
func (p *asyncRequest) Answer(last timestamp.Timestamp, _ quorum.Fence, err error) {
	s := p.stream
	c := &s.frontend.writers
	p.outcome = outcome{last: last, err: err}
	if s.counted {
		s.tenant.handedOff.Add(1)
	}
	if c.started.Load() <= answersPerWriter {
		c.deliver(p) // So few are written before another thread has woken and taken a writer.
	} else if c.push(p) {
		go c.run()
	}
}

func (c *writers) deliver(p *asyncRequest) {
	c.started.Add(-1)
	if p.stream.counted {
		p.stream.tenant.handedOff.Add(-1)
	}
	p.deliver(p.outcome.last, p.outcome.err)
}

// push returns true if the caller must start another writer.
func (c *writers) push(p *asyncRequest) (needsWriter bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first == nil {
		c.first = p
	} else {
		c.last.next = p
	}
	c.last = p
	c.waiting++
	needsWriter = c.waiting > c.running*answersPerWriter && c.running < maxWriters
	if needsWriter {
		c.running++
	}
	return needsWriter
}

func (c *writers) run() {
	for p := c.pop(); p != nil; p = c.pop() {
		c.deliver(p)
	}
}

// pop returns nil if nothing waits, and the writer must then end.
func (c *writers) pop() *asyncRequest {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.first
	if p == nil {
		c.running--
		return nil
	}
	c.first = p.next
	c.waiting--
	return p
}
