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
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/holder"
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
		DialGap:   func() time.Duration { return c.fleet().ConnectSpread() },
	}
	if c.wallet != nil {
		home.Applicant = c.wallet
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
	for _, s := range c.links.admitted {
		if s.MustProve && c.links.linkTo(s.addr) != nil && !slices.Contains(addrs, s.addr) {
			addrs = append(addrs, s.addr)
		}
	}
	for _, r := range c.sharing.routers {
		addrs = append(addrs, r.detours.toFollow()...)
	}
	return addrs
}

func errRevoked(cert *x509.Certificate) error {
	return fmt.Errorf("the certificate of %q has been revoked", holder.Of(cert).Name)
}

// watchListedMembers is for a client that was given only relays' addresses. The lock must be held.
func (c *Client) watchListedMembers() {
	for _, listing := range c.links.listings {
		if c.watcher != nil && listing.Member {
			c.watcher.Add(listing.Addr)
		}
	}
}

// accusedPause is how often a session with an accused member looks whether that has been cleared.
const accusedPause = 50 * time.Millisecond

// admit decides whether a session may serve, and if so keeps watch over it. A connection
// carries the watcher's polls meanwhile. That goes for an accused member's too, whose own list may
// be what shows that its accuser is a thief.
func (c *Client) admit(ctx context.Context, link *fastlane.Link, s *fastlane.CallerSession) error {
	c.mu.Lock()
	c.links.announceChange()
	c.mu.Unlock()
	if s.MustProve {
		if err := c.awaitKey(ctx, link.Addr); err != nil {
			return err
		}
	}
	c.mu.Lock()
	if err := c.watcher.CheckSecond(); errors.Is(err, revoked.ErrNoSecond) {
		c.noteFailure(link.Addr, err) // Dial may give up before this call does.
	}
	c.mu.Unlock()
	if err := c.awaitList(ctx, link.Addr, s.MustProve); err != nil {
		return err
	}
	cert := s.Certificate()
	for c.revoked.Refuses(cert) {
		isHopeless := c.revoked.HasConfirmed(cert) || s.MustProve
		if isHopeless || !sleep(ctx, accusedPause) {
			return errRevoked(cert)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Is(c.links.lastFailure, revoked.ErrNoSecond) {
		c.links.lastFailure = nil
	}
	if c.revoked.Refuses(cert) {
		return errRevoked(cert)
	}
	endsAt := c.now() + revoked.ConnLifetime(cert) - gateway.ReviewEvery
	c.links.admitted = append(c.links.admitted, admittedSession{s, link.Addr, endsAt})
	return nil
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

// admittedSession ends if the frontend's certificate is revoked, or is about to expire.
type admittedSession struct {
	*fastlane.CallerSession
	addr   string
	endsAt time.Duration
}

// reviewAdmitted forgets a session only once its link has let go of it, since answers may come
// until then.
func (l *links) reviewAdmitted(now time.Duration) {
	l.admitted = slices.DeleteFunc(l.admitted, func(s admittedSession) bool {
		if now >= s.endsAt {
			s.End()
		}
		link := l.linkTo(s.addr)
		return s.HasEnded() && (link == nil || link.Session() != s.CallerSession)
	})
}

func (c *Client) endRevokedSessions() {
	defer c.reviewRouters()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chooseKeys()
	for _, s := range c.links.admitted {
		if c.revoked.Refuses(s.Certificate()) {
			s.IsRevoked = true
			s.End()
		}
	}
}
