package contactdesk

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// maxWaiting applications may wait for one other frontend. They are half a second of its work.
	maxWaiting = 2048
	// redialGap keeps a fleet's applications from each dialling a frontend that is down.
	redialGap = 100 * time.Millisecond
)

// peers has a connection to each frontend for which applications have lately come.
type peers struct {
	dial func(ctx context.Context, addr string) (net.Conn, error)

	mu     sync.Mutex
	byAddr map[string]*peer
}

type peer struct {
	// dialled is closed once conn or err is set.
	dialled chan struct{}
	conn    *contact.Conn
	err     error
	waiting atomic.Int32
}

// ask returns the admission of the frontend at addr.
func (ps *peers) ask(
	ctx context.Context, addr string, request admission.Request, signed []byte,
) ([]byte, error) {
	p := ps.find(addr)
	defer p.waiting.Add(-1)
	if p.waiting.Add(1) > maxWaiting {
		return nil, errBusy
	}
	ctx, cancel := context.WithTimeout(ctx, contact.AnswerTime)
	defer cancel()
	select {
	case <-p.dialled:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if p.err != nil {
		return nil, p.err
	}
	var admitted []byte
	err := p.conn.Apply(ctx, request, signed, func(m admission.Message) { admitted = m.Body })
	if err != nil {
		return nil, err
	}
	if admitted == nil {
		return nil, errors.New("it has sent no admission")
	}
	return admitted, nil
}

func (ps *peers) find(addr string) *peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byAddr[addr] == nil {
		ps.byAddr[addr] = &peer{dialled: make(chan struct{})}
		go ps.keep(addr, ps.byAddr[addr])
	}
	return ps.byAddr[addr]
}

// keep dials a peer, and forgets it once that has failed or the connection has ended.
func (ps *peers) keep(addr string, p *peer) {
	ctx, cancel := context.WithTimeout(context.Background(), contact.AnswerTime)
	conn, err := ps.dial(ctx, addr)
	cancel()
	if err != nil {
		p.err = err
		close(p.dialled)
		time.Sleep(redialGap)
	} else {
		limit := admission.MaxFromRelay
		if trust.CallerOf(conn).Role == trust.Member {
			limit = admission.MaxAnswer
		}
		p.conn = contact.NewConn(conn, limit, contact.AnswerTime)
		close(p.dialled)
		<-p.conn.Ended()
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.byAddr, addr)
}
