package port

// A caller that loses power, or freezes, keeps what it has of the budget, and gRPC's keep-alive
// takes longer to notice than other callers will wait. So while a call waits for memory, the port
// closes the connections that hold such memory and move no byte. A slow one is left alone, and so
// is one that waits for the server.

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/workgate"
)

// Time is counted in sweeps, one in each workgate.RetryAfter, so that a pause of this process is
// not held against its callers.
const (
	// stalledSweeps outlasts several retransmissions in a row.
	stalledSweeps = 10
	// graceSweeps is for a caller that was silent because it had to wait, and whose turn has come.
	// It is shorter, because dead callers get their turns one after another.
	graceSweeps = 3
)

// stallWatch sweeps a port's connections for as long as calls wait.
type stallWatch struct {
	mu      sync.Mutex
	waiting [memoryKinds]int
	isOn    bool
}

// progress is what the sweeps know of a connection.
type progress struct {
	// awaited counts the requests that have their share, and have not arrived whole.
	awaited atomic.Int32
	// The rest belongs to the sweep.
	movedBytes              uint64
	quietSweeps, owedSweeps int
}

// noteWaiter says that a call waits for memory, until it calls done.
func (s *connTable) noteWaiter(k memoryKind) (done func()) {
	w := &s.stalls
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting[k]++
	if !w.isOn {
		w.isOn = true
		time.AfterFunc(workgate.RetryAfter, s.sweepWhileCallsWait)
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.waiting[k]--
	}
}

func (s *connTable) sweepWhileCallsWait() {
	w := &s.stalls
	w.mu.Lock()
	waiting := w.waiting
	isOn := waiting != [memoryKinds]int{}
	w.isOn = isOn
	w.mu.Unlock()
	if isOn {
		s.closeStalled(waiting)
		time.AfterFunc(workgate.RetryAfter, s.sweepWhileCallsWait)
	}
}

func (s *connTable) closeStalled(waiting [memoryKinds]int) {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.open))
	s.mu.Unlock()
	for _, c := range open {
		// A connection that holds something has been set up, so its account no longer changes.
		isOwing := (waiting[requests] > 0 && c.progress.awaited.Load() > 0) ||
			(waiting[answers] > 0 && !c.holdsLittle(answers) && !c.account.isTrusted())
		info := c.tcpInfo()
		if c.progress.isStalled(info.Bytes_received+info.Bytes_acked, isOwing) {
			overLimitLogs.Do(func() {
				slog.Warn("closed a silent connection, whose memory other calls wait for",
					"who", c.account.owner.String(), "from", c.RemoteAddr().String())
			})
			c.Close()
		}
	}
}

// isStalled records a sweep. isOwing says that others wait for this caller to send or to read.
func (p *progress) isStalled(movedBytes uint64, isOwing bool) bool {
	p.quietSweeps++
	p.owedSweeps++
	if movedBytes != p.movedBytes {
		p.movedBytes = movedBytes
		p.quietSweeps = 0
	}
	if !isOwing {
		p.owedSweeps = 0
	}
	return p.quietSweeps >= stalledSweeps && p.owedSweeps >= graceSweeps
}

// expectRequest says that it is the caller's turn to send, until arrived is first called.
func (c *accountedConn) expectRequest(length int64) (arrived func()) {
	if c == nil || length <= smallRequestBytes {
		return func() {}
	}
	c.progress.awaited.Add(1)
	return sync.OnceFunc(func() { c.progress.awaited.Add(-1) })
}
