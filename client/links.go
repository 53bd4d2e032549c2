package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/client/zone"
)

// hostname is used to recognise a relay on this machine, in a cluster whose frontends go by names
// and not by IP addresses.
var hostname, _ = os.Hostname()

// doubtingRetry is the first that casts doubt on a connection. An election draws the earlier ones.
const doubtingRetry = 3

// links implements gateway.Network with real connections. It makes no decisions: package gateway
// says which frontends to connect to, and what to send to each. The Client's lock guards it.
type links struct {
	life   context.Context
	caller *fastlane.Caller

	// frontends are those that package gateway wants a session with. The Session field of each
	// holds its *fastlane.Link.
	frontends []*gateway.Frontend
	// admitted has the sessions under TLS that are believed, until they have ended.
	admitted []admittedSession
	// lastFailure is why a session last failed to open, for Dial to report.
	lastFailure error
	// turnedAway is the latest reason that a frontend has given for refusing a session.
	turnedAway error
	// changed is closed by announceChange. It is nil while nobody waits for that.
	changed chan struct{}
	// reviewer calls Client.review.
	reviewer *time.Timer
	verifier verifier
	keys     *keyring
	// wallet is the Client's.
	wallet *contact.Wallet
	// now is the time of the call to Gateway.Tick that is in progress.
	now time.Duration

	// These are buffers, so that a steady client allocates nothing.
	packet   fastlane.Packet
	parsed   []fastlane.Frontend
	listings []gateway.Listing
}

func linkOf(f *gateway.Frontend) *fastlane.Link { return f.Session.(*fastlane.Link) }

// sessionOf returns nil unless a session with the frontend is up.
func sessionOf(f *gateway.Frontend) *fastlane.CallerSession {
	if f.Session == nil {
		return nil
	}
	return linkOf(f).Session()
}

func (l *links) Connect(f *gateway.Frontend) {
	f.Session = l.caller.Link(l.life, f.Addr)
	l.frontends = append(l.frontends, f)
	l.announceChange()
}

func (l *links) Disconnect(f *gateway.Frontend) {
	linkOf(f).Close()
	f.Session = nil
	l.noteSession(f.Addr, nil)
	i := slices.Index(l.frontends, f)
	l.frontends = slices.Delete(l.frontends, i, i+1)
	l.announceChange()
}

func (l *links) Check(f *gateway.Frontend) { linkOf(f).Check(nil) }

func (l *links) SuspectLoss(f *gateway.Frontend, since time.Duration) {
	if session := sessionOf(f); session != nil {
		session.SuspectLoss(since)
	}
}

func (l *links) Ask(to *gateway.Frontend, b batch.Batch) {
	session := sessionOf(to)
	if session == nil {
		return
	}
	body := session.AppendAsk(l.packet.Body(), b.Count)
	if session.MustProve {
		body = append(body, l.verifier.claimFor(b, l.now, l.keys)[:]...)
	}
	f := fastlane.Frame{Kind: fastlane.Ask, Serial: b.Serial, Body: body}
	datagram, connection := session.Route(l.now, b.Retries > 0)
	if connection {
		session.Send(f) // This comes first, because Seal encrypts the body in place.
	}
	if datagram {
		session.SendDatagram(session.Seal(&l.packet, f))
	}
	// A session without a connection can make no copy, and is doubted instead.
	if connection && (!session.HasConnection() || b.Retries >= doubtingRetry) {
		session.Doubt()
	}
}

// frontendOf returns nil for a link that has been closed.
func (l *links) frontendOf(link *fastlane.Link) *gateway.Frontend {
	for _, f := range l.frontends {
		if linkOf(f) == link {
			return f
		}
	}
	return nil
}

// take gives a datagram to its link. If that leaves an Answer or a Roster in frame, it returns the
// sender and its session. The likely sender, if there is one, is tried first.
func (l *links) take(
	likely *gateway.Frontend, p *fastlane.Packet, frame *fastlane.Frame,
) (*gateway.Frontend, *fastlane.CallerSession) {
	if likely != nil && likely.Session != nil {
		if session, isOurs := linkOf(likely).Take(p, frame); isOurs {
			return likely, session
		}
	}
	for _, f := range l.frontends {
		if session, isOurs := linkOf(f).Take(p, frame); isOurs {
			return f, session
		}
	}
	return nil, nil
}

// takeRoster takes a Roster of the session that serves. The lock must be held.
func (c *Client) takeRoster(from *gateway.Frontend, s *fastlane.CallerSession, f fastlane.Frame) {
	c.gateway.TakeRoster(c.now(), c.links.parseRoster(s.LocalHost, f.Body))
	s.RosterAt = time.Now()
	if !s.MustProve && !s.IsRevoked {
		c.gateway.TakeFleetSize(c.now(), from, f.Serial)
		s.SpaceCopies(c.copyGapFor(from))
	}
	c.watchListedMembers()
	c.noteMembersRoster(from.Addr, s)
	for _, other := range c.links.frontends {
		// Without a connection, nothing else would tell that an idle standby has died.
		if s := sessionOf(other); s != nil && !s.HasConnection() && other.IsListedDown() {
			s.Doubt()
		}
	}
}

// parseRoster decodes a frontend's list of all frontends. The result is valid until the next call.
func (l *links) parseRoster(localHost string, body []byte) []gateway.Listing {
	l.parsed, _ = fastlane.ParseFrontends(l.parsed, body)
	l.listings = l.listings[:0]
	for _, frontend := range l.parsed {
		portAt := max(strings.LastIndexByte(frontend.Addr, ':'), 0)
		host := strings.Trim(frontend.Addr[:portAt], "[]")
		l.listings = append(l.listings, gateway.Listing{
			Addr:     frontend.Addr,
			Zone:     frontend.Zone,
			Member:   frontend.Flags&fastlane.IsMember != 0,
			Leader:   frontend.Flags&fastlane.IsLeader != 0,
			Down:     frontend.Flags&fastlane.IsDown != 0,
			Local:    host == hostname || host == localHost,
			Cores:    int(frontend.Loops),
			Messages: int(frontend.Messages),
			Interval: frontend.Interval(),
		})
	}
	return l.listings
}

// start makes the Gateway, which begins to connect to the seeds, and starts the client's one
// goroutine and its timer.
func (c *Client) start(ownZone zone.Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = links{life: c.life, caller: &c.caller, keys: &c.keys, wallet: c.wallet}
	c.links.verifier = newVerifier()
	if c.tls != nil {
		c.watchRevocations()
	}
	if c.wallet != nil {
		c.wallet.Start()
	}
	c.gateway = gateway.New[request](gateway.Config{
		Network:    &c.links,
		Seeds:      c.seeds,
		Zone:       ownZone,
		Pinned:     c.pinned,
		RandomSeed: rand.Uint64(),
		MinRetry:   c.minRetry,
	})
	// The first review comes at a random time. Otherwise gateways that were started together would
	// all send their CheckIns, and change their frontends, at the same moment.
	c.links.reviewer = time.AfterFunc(rand.N(gateway.ReviewEvery), c.review)
}

// spreadFor is the time over which the fleet's gateways spread their connections to a frontend.
func (c *Client) spreadFor(link *fastlane.Link) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.links.frontendOf(link)
	if f == nil {
		return 0
	}
	spread := c.gateway.ConnectSpread(f, link.IsInTrouble(), c.caller.HearsDatagrams())
	if c.wallet != nil {
		spread = max(spread, c.wallet.Crowding())
	}
	return spread
}

// linkChanged is called with a nil error when a session opens or replaces another, and otherwise
// with the reason why one has ended or could not be opened.
func (c *Client) linkChanged(link *fastlane.Link, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.links.frontendOf(link)
	if f == nil || c.closed {
		return
	}
	now := c.now()
	c.links.noteSession(link.Addr, link.Session())
	c.links.announceChange()
	if errors.Is(err, fastlane.ErrRefused) {
		c.links.turnedAway = fmt.Errorf("%s: %w", link.Addr, err)
	} else if revoked.IsOwnCertificateRefused(err) {
		c.links.turnedAway = revoked.ErrOwnCertificate
	}
	if err != nil {
		c.noteFailure(link.Addr, err)
		c.gateway.Down(now, f)
	} else {
		c.chooseKeys() // The cluster may have been chosen just now.
		if link.Session().MustProve {
			c.gatherKeys(link.Addr)
		}
		if !link.Session().HasConnection() {
			link.Check(nil) // This brings the first roster, which a connection gets unasked.
		}
		c.gateway.Replaced(f)
		c.gateway.Up(f)
		c.markConnected()
	}
	c.sendDue(now)
}

// noteFailure keeps what Dial needs to explain why it cannot connect.
func (c *Client) noteFailure(addr string, failure error) {
	select {
	case <-c.connected:
		return // Dial has succeeded.
	default:
	}
	if revoked.IsOwnCertificateRefused(failure) {
		failure = fmt.Errorf("%w: %w", failure, revoked.ErrOwnCertificate)
	}
	// A disagreement about TLS says more than that another address is down, so it is kept.
	// So is the lack of a second word, or of most addresses.
	kept := c.links.lastFailure
	isLack := errors.Is(kept, revoked.ErrNoSecond) || errors.Is(kept, fastlane.ErrTooFewSeeds)
	if !isMismatch(kept) && (isMismatch(failure) || !isLack) {
		c.links.lastFailure = fmt.Errorf("%s: %w", addr, failure)
	}
	if err := c.mismatches.note(addr, failure); err != nil && len(c.misconfigured) == 0 {
		c.misconfigured <- err
	}
}

func (c *Client) markConnected() {
	select {
	case <-c.connected: // An earlier session has closed it.
	default:
		close(c.connected)
	}
}

// review calls Gateway.Review, and sets its timer again, until Close.
func (c *Client) review() {
	if c.polled && c.loop == nil && c.socket != nil {
		c.readWaiting() // Nobody polls an idle client for the answers to its CheckIns.
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return
	}
	c.links.reviewer.Reset(gateway.ReviewEvery)
	for _, f := range c.links.frontends {
		linkOf(f).Review()
	}
	c.links.reviewAdmitted(c.now())
	if c.wallet != nil && c.wallet.Review(gateway.ReviewEvery) {
		c.links.wakeAll()
	}
	c.gateway.Review(c.now())
	c.reviewHoldPath()
	if c.gateway.IsStalled() {
		c.sharing.inTouchAt = c.now()
	}
}
