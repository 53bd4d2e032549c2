package fastlane

// This file has a link's TCP connection. That serves timestamps where a ticket cannot: at first
// contact, between servers, with a frontend of release 0.2.0, and where UDP is blocked. Beside a
// ticketed session it is opened only for calls, and closed again when those have ended.

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// attempt is one connection, from the dial until its end.
type attempt struct {
	cancel  context.CancelFunc
	beganAt time.Time
	// wants is for its Hello.
	wants Features
}

// connect opens one session, and reads its connection until it fails.
func (l *Link) connect(ctx context.Context, a *attempt, handshakeTime time.Duration) {
	defer a.cancel()
	handshake, cancel := context.WithTimeout(ctx, handshakeTime)
	conn, err := l.caller.Dial(handshake, l.Addr)
	cancel()
	if err != nil {
		l.keeper.connectionEnded(a, nil, err)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	s, cluster, err := l.greet(conn, a.wants, handshakeTime)
	if err == nil && l.keeper.welcome(a, s) {
		err = l.admitAndRead(ctx, s, cluster)
		s.endFor(err)
	}
	l.keeper.connectionEnded(a, s, err)
}

// greet sends the Hello, and reads the Welcome.
func (l *Link) greet(
	conn net.Conn, wants Features, limit time.Duration,
) (*CallerSession, uint64, error) {
	began := time.Now()
	_ = conn.SetDeadline(began.Add(limit))
	session, cluster, err := open(conn, l.caller.Frontend, wants)
	if err != nil {
		return nil, 0, err
	}
	_ = conn.SetDeadline(time.Time{})
	s := l.newCallerSession(session, stateOf(conn), time.Since(began))
	s.To, _ = netip.ParseAddrPort(conn.RemoteAddr().String())
	s.LocalHost, _, _ = net.SplitHostPort(conn.LocalAddr().String())
	return s, cluster, nil
}

// dialUnrevoked is for a connection that no Admit will judge.
func (c *Caller) dialUnrevoked(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := c.Dial(ctx, addr)
	if err == nil && c.IsRevoked != nil && c.IsRevoked(stateOf(conn).PeerCertificates[0]) {
		conn.Close()
		return nil, errors.New("its certificate is revoked")
	}
	return conn, err
}

// admitAndRead reads the connection while the session's admission is being decided, and afterwards.
// Under TLS a gateway believes a member only once others have said that it is not revoked, and may
// have to ask them over sessions that it does not believe yet either. So a connection carries calls
// from the start. It always returns an error.
func (l *Link) admitAndRead(ctx context.Context, s *CallerSession, cluster uint64) error {
	admission, cancel := context.WithCancel(ctx)
	defer cancel()
	verdict := make(chan error, 1)
	go func() {
		err := l.admit(admission, s, cluster)
		if err == nil {
			l.keeper.connectionAdmitted(s)
		} else {
			s.End()
		}
		verdict <- err
	}()
	ended := s.read()
	cancel()
	return cmp.Or(<-verdict, ended)
}

// read passes on the frames that are not for calls, until the connection fails.
func (s *CallerSession) read() error {
	for {
		f, err := s.Read()
		s.silentChecks.Store(0)
		s.clearDoubt()
		switch {
		case err != nil:
			return err
		case f.Kind == Result && s.Calls != nil:
			s.Calls.receive(f)
			continue
		case f.Kind == Roster:
			s.unanswered.Store(0)
			s.isBroken.Store(false)
		default:
			s.AnsweredByConnection()
		}
		s.link.deliver(s, f)
	}
}

// demand is the wish for a connection, until one attempt has had its outcome, or it has been
// withdrawn as often as it was made.
type demand struct {
	count int
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// demandConnection does not block.
func (l *Link) demandConnection() *demand {
	defer l.Wake()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.demand == nil {
		l.demand = &demand{done: make(chan struct{})}
	}
	l.demand.count++
	return l.demand
}

func (l *Link) withdraw(d *demand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d.count--
	if d.count == 0 && l.demand == d {
		l.demand = nil
	}
}

func (l *Link) settleDemand(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.demand; d != nil {
		d.err = err
		close(d.done)
		l.demand = nil
	}
}

// overConnection returns the Calls that take what does not fit a datagram. In a ticketed session,
// those are another session's, which it may have to wait for.
func (c *Calls) overConnection(ctx context.Context) (*Calls, error) {
	if c.session.HasConnection() {
		return c, nil
	}
	s := c.link.connected.Load()
	if s == nil {
		d := c.link.demandConnection()
		select {
		case <-d.done:
		case <-ctx.Done():
			c.link.withdraw(d)
			return nil, ctx.Err()
		}
		if d.err != nil {
			return nil, d.err
		}
		s = c.link.connected.Load()
	}
	if s == nil || s.Calls == nil {
		return nil, errCallsEnded
	}
	// Our own caller judges the answer by the certificate of the ticketed session.
	if c.tls != nil && !s.Certificate().Equal(c.tls.PeerCertificates[0]) {
		return nil, errors.New("the connection to that address leads to another frontend")
	}
	return s.Calls, nil
}
