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
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/client/zone"
)

// hostname is used to recognise a relay on this machine, in a cluster whose frontends go by names
// and not by IP addresses.
var hostname, _ = os.Hostname()

// links implements gateway.Network with real connections. It makes no decisions: package gateway
// says which frontends to connect to, and what to send to each. The Client's lock guards it.
type links struct {
	life   context.Context
	caller *fastlane.Caller
	socket *socket

	// frontends are those that package gateway wants a session with. The Session field of each
	// holds its *fastlane.Link.
	frontends []*gateway.Frontend
	// conns has the latest TLS connection to each of them, by its address.
	conns map[string]watchedConn
	// lastFailure is why a session last failed to open, for Dial to report.
	lastFailure error
	// turnedAway is the latest reason that a frontend has given for refusing a session.
	turnedAway error
	// changed is closed by announceChange. It is nil while nobody waits for that.
	changed  chan struct{}
	verifier verifier
	keys     *keyring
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
	l.unwatch(f.Addr)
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
		l.socket.send(session.Seal(&l.packet, f), session.To)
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

// open decrypts a datagram in place, and returns the frontend whose session it belongs to, or nil.
// The likely sender, if there is one, is tried first.
func (l *links) open(
	likely *gateway.Frontend, p *fastlane.Packet, frame *fastlane.Frame,
) *gateway.Frontend {
	opens := func(f *gateway.Frontend) bool {
		session := sessionOf(f)
		return session != nil && session.Open(p, frame)
	}
	if likely != nil && opens(likely) {
		return likely
	}
	for _, f := range l.frontends {
		if f != likely && opens(f) {
			return f
		}
	}
	return nil
}

// parseRoster decodes a frontend's list of all frontends. The result is valid until the next call.
func (l *links) parseRoster(from *fastlane.Link, body []byte) []gateway.Listing {
	localHost := hostname
	if session := from.Session(); session != nil {
		localHost = session.LocalHost
	}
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

// start makes the Gateway, which begins to connect to the seeds, and starts the client's
// goroutines.
func (c *Client) start(ownZone zone.Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = links{life: c.life, caller: &c.caller, socket: c.socket, keys: &c.keys}
	c.links.verifier = newVerifier()
	c.links.conns = map[string]watchedConn{}
	if c.tls != nil {
		c.watchRevocations()
	}
	c.gateway = gateway.New[request](gateway.Config{
		Network:    &c.links,
		Seeds:      c.seeds,
		Zone:       ownZone,
		Pinned:     c.pinned,
		RandomSeed: rand.Uint64(),
		MinRetry:   c.minRetry,
	})
	if c.socket != nil && !c.polled {
		go c.readDatagrams()
	}
	go c.review()
}

// linkChanged is called with a nil error when a session opens, and otherwise with the reason why
// one has ended or could not be opened.
func (c *Client) linkChanged(link *fastlane.Link, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.links.frontendOf(link)
	if f == nil || c.closed {
		return
	}
	now := c.now()
	c.links.announceChange()
	if errors.Is(err, fastlane.ErrRefused) {
		c.links.turnedAway = fmt.Errorf("%s: %w", link.Addr, err)
	}
	if err != nil {
		c.noteFailure(link.Addr, err)
		c.gateway.Down(now, f)
	} else {
		c.chooseKeys() // The cluster may have been chosen just now.
		if link.Session().MustProve {
			c.gatherKeys(link.Addr)
		}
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
	// So is the lack of a second word.
	kept := c.links.lastFailure
	if !isMismatch(kept) && (isMismatch(failure) || !errors.Is(kept, revoked.ErrNoSecond)) {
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

// review calls Gateway.Review periodically, until Close.
func (c *Client) review() {
	// The first call comes at a random time. Otherwise gateways that were started together would
	// all send their Check frames, and change their frontends, at the same moment.
	timer := time.NewTimer(rand.N(gateway.ReviewEvery))
	defer timer.Stop()
	for {
		select {
		case <-c.life.Done():
			return
		case <-timer.C:
			timer.Reset(gateway.ReviewEvery)
		}
		if c.polled && c.socket != nil {
			c.readWaiting() // Nobody polls an idle client for the answers to its pings.
		}
		c.mu.Lock()
		c.gateway.Review(c.now())
		if c.gateway.IsStalled() {
			c.sharing.inTouchAt = c.now()
		}
		c.mu.Unlock()
	}
}
