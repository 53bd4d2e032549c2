package contact

// Needs take turns to dial, so that one connection can meet them all. The next dials too only if
// the last is late, and how soon that is depends on how far it has come. A server that is dead or
// frozen should be left at once. But one that says that it has a queue is probably taking a fleet's
// handshakes, as all others are, and a second connection would only lengthen their queues.

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/admission"
)

const (
	// idleTime keeps a connection for the relays that a gateway chooses from its first roster.
	idleTime = time.Second
	// A dial is late after hedgeAfter, or after minPatience once it has its TCP connection. When
	// the server has been heard, it has half to all of queuedPatience, times the square of the
	// number of dials. Two seeds that both have queues are hardly both lying.
	hedgeAfter     = 250 * time.Millisecond
	minPatience    = 2 * hedgeAfter
	queuedPatience = 4 * time.Second
	// dialTime is above the 17 s for which a frontend keeps an applicant's handshake in its queue.
	dialTime = 20 * time.Second
	// applyTime is for all answers to an application.
	applyTime = 12 * time.Second
)

// dial is a connection that is being opened. The Wallet's lock guards it.
type dial struct {
	beganAt, lateAt time.Time
	isLate          bool
	timer           *time.Timer
}

// contactConn is an open connection.
type contactConn struct {
	*Conn
	addr        string
	certificate *x509.Certificate
	own         *tls.Certificate
	// patience is when an application is late. It is at least as long as the dial has taken.
	patience time.Duration
	// pending counts its applications that are neither finished nor late.
	pending int
}

func (c *contactConn) hasShown(addr string, chain [][]byte) bool {
	return addr == c.addr && len(chain) > 0 && bytes.Equal(chain[0], c.certificate.Raw)
}

// Crowding is the span over which the gateway should spread any further handshakes. A gateway that
// has just queued for its contact is probably starting with a fleet that no roster counts yet.
func (w *Wallet) Crowding() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return 2 * max(time.Until(w.crowdedUntil), 0)
}

// outwaitOwnLag waits for as long as this process is short of processors, as one that starts often
// is. An answer may then lie unread, and asking elsewhere would only add to the work.
func outwaitOwnLag(ctx context.Context) {
	// A handshake takes several waits in the run queue.
	const waits = 16
	for ctx.Err() == nil {
		began := time.Now()
		runtime.Gosched()
		wait := waits * time.Since(began)
		if wait < hedgeAfter/4 {
			return
		}
		select {
		case <-time.After(min(wait, queuedPatience)):
		case <-ctx.Done():
		}
	}
}

// beginDial takes the permit. The lock must be held.
func (w *Wallet) beginDial() *dial {
	d := &dial{beganAt: time.Now(), lateAt: time.Now().Add(hedgeAfter)}
	w.dials = append(w.dials, d)
	d.timer = time.AfterFunc(hedgeAfter, func() {
		if !w.isDue(d) {
			return
		}
		ctx, cancel := context.WithTimeout(w.life, queuedPatience)
		defer cancel()
		outwaitOwnLag(ctx)
		if w.isDue(d) {
			w.mu.Lock()
			defer w.mu.Unlock()
			d.isLate = true
			w.announce()
		}
	})
	return d
}

// isDue says whether a dial is still under way after its time. If that has been put off, it sets
// the timer again.
func (w *Wallet) isDue(d *dial) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.dials, d) {
		return false
	}
	left := time.Until(d.lateAt)
	if left > 0 {
		d.timer.Reset(left)
	}
	return left <= 0
}

// noteProgress gives a dial more time. The dial may be nil.
func (w *Wallet) noteProgress(d *dial, isHeard bool) {
	if d == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	patience := minPatience
	if isHeard {
		dials := time.Duration(len(w.dials))
		patience = dials * dials * (queuedPatience - rand.N(queuedPatience/2))
	}
	d.lateAt = d.beganAt.Add(patience)
	if d.isLate {
		d.isLate = false
		d.timer.Reset(time.Until(d.lateAt))
	}
}

// awaitContact returns an open connection, or else a permit to dial, or neither if the need has
// ended.
func (w *Wallet) awaitContact(n *need) (open *contactConn, permit *dial) {
	w.await(n.ctx, func() bool {
		switch {
		case w.takesForOld(w.entryOf(n.addr)):
			w.settle(n, admission.ErrNotSpoken)
		case n.ctx.Err() != nil: // The need has been met.
		case len(w.contacts) > 0:
			open = w.contacts[len(w.contacts)-1]
		case !slices.ContainsFunc(w.dials, func(d *dial) bool { return !d.isLate }):
			permit = w.beginDial()
		}
		return open != nil || permit != nil
	})
	return open, permit
}

// connect returns a connection to addr, which may be open already. It ends the permit, if it has
// one.
func (w *Wallet) connect(
	ctx context.Context, addr string, permit *dial,
) (c *contactConn, err error) {
	w.mu.Lock()
	isThere := func(c *contactConn) bool { return c.addr == addr }
	if i := slices.IndexFunc(w.contacts, isThere); i >= 0 {
		c = w.contacts[i]
	}
	w.mu.Unlock()
	isNew := c == nil
	if isNew {
		c, err = w.shakeHands(ctx, addr, permit)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if permit != nil {
		permit.timer.Stop()
		w.dials = slices.DeleteFunc(w.dials, func(d *dial) bool { return d == permit })
	}
	if isNew && err == nil {
		w.contacts = append(w.contacts, c)
		go w.forgetWhenEnded(c)
	}
	w.announce()
	return c, err
}

func (w *Wallet) forgetWhenEnded(c *contactConn) {
	select {
	case <-c.Ended():
	case <-w.life.Done():
		c.Close()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.contacts = slices.DeleteFunc(w.contacts, func(other *contactConn) bool { return other == c })
}

// heardConn calls heard with the first bytes that come.
type heardConn struct {
	net.Conn
	heard func([]byte)
}

func (c *heardConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && c.heard != nil {
		c.heard(b[:n])
		c.heard = nil
	}
	return n, err
}

func (w *Wallet) shakeHands(ctx context.Context, addr string, permit *dial) (*contactConn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	began := time.Now()
	tcp, err := w.config.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	w.noteProgress(permit, false)
	isQueued := false
	tcp = &heardConn{Conn: tcp, heard: func(first []byte) {
		isQueued = bytes.HasPrefix(first, []byte(admission.QueuedAlert))
		w.noteProgress(permit, true)
	}}
	c := &contactConn{addr: addr, own: new(tls.Certificate)}
	conn, err := w.config.Secure(ctx, tcp, addr, w.tlsFor(c))
	if err != nil {
		return nil, err
	}
	c.certificate = conn.ConnectionState().PeerCertificates[0]
	c.patience = max(minPatience, time.Since(began))
	if isQueued && c.patience > minPatience {
		w.mu.Lock()
		w.crowdedUntil = time.Now().Add(queuedPatience + 2*time.Since(began))
		w.mu.Unlock()
	}
	c.Conn = NewConn(conn, admission.MaxAnswer, idleTime)
	return c, nil
}

// tlsFor has the handshake note the gateway's own certificate, which then signs the applications.
func (w *Wallet) tlsFor(c *contactConn) *tls.Config {
	config := w.config.TLS.Clone()
	// A port refuses a list of protocols unless it knows one of them.
	config.NextProtos = []string{"http/1.1", admission.Hint}
	if config.CurvePreferences == nil {
		// All that is secret here is sealed with X25519 anyway, so Go's post-quantum default would
		// protect nothing. See journal/first-contact.md for what it costs.
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	config.GetClientCertificate = func(r *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		var err error
		c.own, err = ownCertificate(w.config.TLS, r)
		return c.own, err
	}
	config.ClientSessionCache = nil // A resumed handshake would choose no certificate.
	return config
}
