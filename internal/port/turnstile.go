package port

// TLS and HTTP/2 run before anything knows what a request is, so the work gate cannot hold them
// back. When thousands of connections have data at once, their goroutines would fill Go's run
// queues, and Raft would wait behind them. They wait at a workgate.Turnstile instead.

import (
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

// turnstiles are two, so that an answer does not wait behind new requests.
type turnstiles struct{ reads, writes *workgate.Turnstile }

// KeepRunQueuesShort makes all connections but those of members pass a turnstile after each read,
// and before each write that may block. Call it before Serve.
func (p *Port) KeepRunQueuesShort() {
	lulls := new(workgate.Lulls)
	p.conns.turnstiles = turnstiles{lulls.NewTurnstile(), lulls.NewTurnstile()}
	p.handshakes.turnstile = lulls.NewTurnstile()
	p.conns.servers = turnstiles{lulls.NewTurnstile(), lulls.NewTurnstile()}
	p.conns.newcomers = lulls.NewTurnstile()
}

// turnstilesOf exempts members, whose few connections carry Raft. Other servers do not wait behind
// the gateways.
func (s *connTable) turnstilesOf(owner trust.Owner) turnstiles {
	if owner.Role == trust.Member {
		return turnstiles{}
	}
	if owner.Role == trust.Relay || owner.Role == trust.Store {
		return s.servers
	}
	return s.turnstiles
}

// SkipNextTurnstile lets one read of an accepted connection pass no turnstile. It is for the
// goroutine that reads, when the connection has brought a request for timestamps. The next read is
// nearly always another, which takes microseconds and starts no goroutine. Any other work that a
// caller sends still waits, from its second read on.
func (o *Outbox) SkipNextTurnstile() { o.conn.skipsTurnstile = true }

func (c *accountedConn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if !c.skipsTurnstile {
		c.turnstiles.reads.Pass()
	}
	c.skipsTurnstile = false
	return n, err
}
