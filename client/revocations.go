package client

// The thief of a member's certificate can answer at that member's address, and a member's answer
// needs no proof. So with TLS the client follows the list of revoked certificates (package
// revoked), uses no session before it has that list, and ends those of a certificate that is added
// to it.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

// watchRevocations is called with the lock held, until the first links exist. Neither a poll nor a
// dial gets far without that lock, so each finds the other in place.
func (c *Client) watchRevocations() {
	c.revoked = revoked.NewTally(c.seedsAt(c.seeds), func(_, _ []string) { c.endRevokedSessions() })
	home := revoked.Home{
		Cluster:   c.cluster.Chosen,
		Recipient: c.keys.recipient.Public(),
		TakeKeys:  c.takeKeys,
		Roots:     func() *x509.CertPool { return c.tls.RootCAs },
		Lapsed:    c.reportLapse,
		Tunnel:    tunnelForList(c.tls),
		Line:      c.lineTo,
		Relays:    c.relaysInUse,
		DialGap:   func() time.Duration { return dialGap(c.fleet()) },
	}
	c.watcher = revoked.Watch(c.life, c.revoked, home, dialForList(c.tls), c.pinned)
}

// hasLapsed says whether every answer must be dropped, because a thief may be all that the client
// hears. The sessions stay open, and the retries go on, so service resumes with the next word.
func (c *Client) hasLapsed(now time.Duration) bool {
	return c.watcher != nil && c.watcher.HasLapsedAt(c.began.Add(now))
}

func (c *Client) reportLapse() {
	c.reviewRouters()
	if c.observer != nil {
		c.observer(Observation{Err: revoked.ErrLapsed})
	}
}

func dialForList(config *tls.Config) revoked.Dial {
	config = config.Clone()
	config.NextProtos = nil
	return func(ctx context.Context, addr string) (net.Conn, error) {
		return shakeHands(ctx, addr, config)
	}
}

func tunnelForList(config *tls.Config) revoked.Dial {
	dial := dialForList(config)
	return func(ctx context.Context, addr string) (net.Conn, error) {
		relay, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		member, err := enterTunnel(ctx, relay, config)
		if err != nil {
			relay.Close()
			return nil, err
		}
		return member, nil
	}
}

// enterTunnel makes a second TLS handshake, with the process to which a relay's tunnel leads.
func enterTunnel(ctx context.Context, relay net.Conn, config *tls.Config) (*tls.Conn, error) {
	defer context.AfterFunc(ctx, func() { relay.Close() })()
	addr, err := fastlane.OpenTunnel(relay)
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.NextProtos = nil
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	member := tls.Client(relay, config)
	return member, member.Handshake()
}

func (c *Client) relaysInUse() (addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for addr, conn := range c.links.conns {
		if state := conn.ConnectionState(); fastlane.MustProve(&state) {
			addrs = append(addrs, addr)
		}
	}
	for _, r := range c.sharing.routers {
		addrs = append(addrs, r.detours.toFollow()...)
	}
	return addrs
}

func errRevoked(cert *x509.Certificate) error {
	return fmt.Errorf("the certificate of %q has been revoked", cert.Subject.CommonName)
}

// watchListedMembers is for a client that was given only relays' addresses. The lock must be held.
func (c *Client) watchListedMembers() {
	for _, listing := range c.links.listings {
		if c.watcher != nil && listing.Member {
			c.watcher.Add(listing.Addr)
		}
	}
}

// checkRevocation judges the other end of a connection that has finished its handshake.
func (c *Client) checkRevocation(conn *tls.Conn) error {
	certs := conn.ConnectionState().PeerCertificates
	if len(certs) > 0 && c.revoked.Refuses(certs[0]) {
		return errRevoked(certs[0])
	}
	return nil
}

// accusedPause is how often a session with an accused member looks whether that has been cleared.
const accusedPause = 50 * time.Millisecond

// admit decides whether a session may serve, and if so keeps watch over its connection. The session
// carries the watcher's polls meanwhile. That goes for an accused member's too, whose own list may
// be what shows that its accuser is a thief.
func (c *Client) admit(ctx context.Context, link *fastlane.Link, secured net.Conn) error {
	conn := secured.(*tls.Conn)
	state := conn.ConnectionState()
	c.mu.Lock()
	c.links.announceChange()
	if err := c.watcher.CheckSecond(); errors.Is(err, revoked.ErrNoSecond) {
		c.noteFailure(link.Addr, err) // Dial may give up before this call does.
	}
	c.mu.Unlock()
	if err := c.awaitList(ctx, link.Addr, fastlane.MustProve(&state)); err != nil {
		return err
	}
	cert := state.PeerCertificates[0]
	for c.revoked.Refuses(cert) {
		isHopeless := c.revoked.HasConfirmed(cert) || fastlane.MustProve(&state)
		if isHopeless || !sleep(ctx, accusedPause) {
			return errRevoked(cert)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Is(c.links.lastFailure, revoked.ErrNoSecond) {
		c.links.lastFailure = nil
	}
	if err := ctx.Err(); err != nil {
		return err // The link may have been closed, and another may have its address by now.
	}
	c.links.watch(link.Addr, conn)
	return c.checkRevocation(conn)
}

// awaitList waits until the list of revocations rests on more than one member's word. A relay waits
// for the members too, since only they can say that a key is a thief's.
func (c *Client) awaitList(ctx context.Context, addr string, isRelay bool) error {
	if !isRelay {
		c.watcher.Add(addr)
		if err := c.watcher.AwaitSurvey(ctx); err != nil {
			return fmt.Errorf("no second member has said whether this one is revoked: %w", err)
		}
	} else if err := c.watcher.AwaitFirstPolls(ctx); err != nil {
		return fmt.Errorf("no member has said whether the keys are good: %w", err)
	}
	return c.watcher.AwaitSecond(ctx)
}

// watchedConn is a session's connection, which ends if the frontend's certificate is revoked or
// expires.
type watchedConn struct {
	*tls.Conn
	stopExpiry context.CancelFunc
}

func (l *links) watch(addr string, conn *tls.Conn) {
	l.unwatch(addr)
	lifetime := revoked.ConnLifetime(conn.ConnectionState().PeerCertificates[0])
	valid, cancel := context.WithTimeout(l.life, lifetime)
	context.AfterFunc(valid, func() {
		if valid.Err() == context.DeadlineExceeded {
			conn.NetConn().Close()
		}
	})
	l.conns[addr] = watchedConn{conn, cancel}
}

func (l *links) unwatch(addr string) {
	if conn, ok := l.conns[addr]; ok {
		conn.stopExpiry()
		delete(l.conns, addr)
	}
}

func (c *Client) endRevokedSessions() {
	defer c.reviewRouters()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chooseKeys()
	for _, f := range c.links.frontends {
		conn, isWatched := c.links.conns[f.Addr]
		if session := sessionOf(f); session != nil && isWatched {
			session.IsRevoked = session.IsRevoked || c.checkRevocation(conn.Conn) != nil
		}
	}
	for _, conn := range c.links.conns {
		if c.checkRevocation(conn.Conn) != nil {
			conn.NetConn().Close() // Closing the TLS connection could wait for the thief to read.
		}
	}
}
