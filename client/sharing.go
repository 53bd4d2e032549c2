package client

// A member holds a socket, buffers and a goroutine for every connection, and pays a handshake for
// it whenever either end starts. With 10,000 gateways that decides what fits. So a Client's links
// also carry the lookups of the Routers that it has made, and its polls for revocations where it
// has no ticket. Those Routers learn the members and the relays from the sessions' rosters.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/revoked"
)

// sharing is what a Client keeps for its Routers. Its lock guards this.
type sharing struct {
	routers []*Router
	// These are from the latest roster of a member that knows a leader.
	members, relays []string
	leader          string
	// inTouchAt is when that came, or when a stall of timestamps last explained the lack of one.
	inTouchAt time.Duration
}

// NewRouter returns a Router that uses the client's connections, its options, and its list of
// revoked certificates. Prefer it to the function NewRouter, whose Router costs each member two or
// three connections more. It works until either is closed.
func (c *Client) NewRouter() *Router {
	r, life := newRouter(c.life, c.seeds, c.cluster)
	if c.tls != nil {
		r.secure(life, sharedGuard(life, c.revoked, c.watcher), c.tls)
	}
	sessions := &overSessions{client: c, guard: r.guard, own: r.http.Transport}
	sessions.shielded.sessions = sessions
	sessions.hedgeBudget = &r.hedgeBudget
	r.http.Transport = sessions
	r.batches.sessionWith = sessions.forLookups
	r.batches.waiting = map[lookupSession][]*wantedRoute{}
	r.batches.failurePause = func() time.Duration { return c.fleet().TurnGap() }
	r.detours.areBarred = c.barsDetours
	r.detours.isCut = c.isCutFromMembers
	r.detours.inSession = c.relaysInSession
	r.routes = newRouteCache(c.routes.maxBytes)
	if c.routes.spans != nil {
		c.startFeed(life, r)
	}
	context.AfterFunc(life, func() {
		r.http.CloseIdleConnections()
		c.mu.Lock()
		defer c.mu.Unlock()
		isThis := func(other *Router) bool { return other == r }
		c.sharing.routers = slices.DeleteFunc(c.sharing.routers, isThis)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if life.Err() == nil {
		c.sharing.routers = append(c.sharing.routers, r)
	}
	c.sharing.tell(r)
	go r.watchRelays(life)
	return r
}

// noteMembersRoster follows parseRoster. It takes the roster only if a member has sent it, and that
// member knows a leader, for one that does not may have been removed long ago. The lock must be
// held.
func (c *Client) noteMembersRoster(addr string, from *fastlane.CallerSession) {
	namesLeader := slices.ContainsFunc(c.links.listings, func(l gateway.Listing) bool {
		return l.Leader
	})
	if from == nil || from.MustProve || from.IsRevoked || !namesLeader || c.hasLapsed(c.now()) {
		return
	}
	// Without TLS, a relay proves nothing, and only its listing tells it from a member.
	isRelay := func(l gateway.Listing) bool { return l.Addr == addr && !l.Member }
	if slices.ContainsFunc(c.links.listings, isRelay) {
		return
	}
	s := &c.sharing
	s.inTouchAt = c.now()
	s.members = s.members[:0]
	s.relays = s.relays[:0]
	for _, listing := range c.links.listings {
		if listing.Leader {
			s.leader = listing.Addr
		}
		if listing.Member {
			s.members = append(s.members, listing.Addr)
		} else {
			s.relays = append(s.relays, listing.Addr)
		}
	}
	for _, r := range s.routers {
		s.tell(r)
	}
}

// tell does for a Router what watchMembers would.
func (s *sharing) tell(r *Router) {
	if len(s.members) == 0 {
		return
	}
	if !slices.Equal(*r.members.Load(), s.members) {
		members := slices.Clone(s.members)
		r.members.Store(&members)
	}
	r.lookupOrder.hearLeader(s.leader)
	r.detours.hearListed(s.relays)
	now := time.Now()
	r.polledAt.Store(&now)
}

// relaysInSession returns the frontends with which a session is up, except the members and the
// seeds, which a Router asks anyway. The last roster of a member lacks any relay that was down at
// that moment, and that one may now be the only way to the group.
func (c *Client) relaysInSession() (addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.links.frontends {
		session := sessionOf(f)
		isAsked := slices.Contains(c.sharing.members, f.Addr) || slices.Contains(c.seeds, f.Addr)
		if session != nil && !session.IsRevoked && !isAsked && isBareHost(f.Addr) {
			addrs = append(addrs, f.Addr)
		}
	}
	return addrs
}

// isCutFromMembers goes by the evidence on which timestamps leave a frontend: no member answers its
// link's probes. A member answers those even if it is busy, or has no leader. It probes the members
// that are not in doubt yet, for the next call.
func (c *Client) isCutFromMembers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isCut := true
	for _, addr := range c.sharing.members {
		if link := c.links.linkTo(addr); link != nil && link.MayAnswer() {
			isCut = false
		}
	}
	return isCut
}

// reviewRouters closes the Routers' own connections to those that are no longer believed. The lock
// must not be held.
func (c *Client) reviewRouters() {
	c.mu.Lock()
	routers := slices.Clone(c.sharing.routers)
	c.mu.Unlock()
	for _, r := range routers {
		r.guard.closeRefused()
	}
}

// linkTo returns nil unless package gateway wants a session with that address.
func (l *links) linkTo(addr string) *fastlane.Link {
	for _, f := range l.frontends {
		if f.Addr == addr {
			return linkOf(f)
		}
	}
	return nil
}

func (l *links) announceChange() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// lineTo tells the watcher whether a session can carry its polls.
func (c *Client) lineTo(addr string) revoked.Line {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links.changed == nil {
		c.links.changed = make(chan struct{})
	}
	line := revoked.Line{Changed: c.links.changed}
	var isSpeaking, isExpected bool
	if c.wallet != nil {
		isSpeaking, isExpected = c.wallet.Standing(addr)
	}
	link := c.links.linkTo(addr)
	if link == nil {
		line.IsExpected = isExpected
		return line
	}
	session := link.Opened()
	line.IsSpeaking = isSpeaking
	line.IsWanted = true
	line.HasFailed = link.Failed()
	line.IsOpen = session != nil
	if session != nil && session.Calls != nil {
		line.Carrier = session.Calls
	}
	return line
}

// errNoSession fails a lookup at once, which then goes to the next address. A connection of its own
// would add a handshake just when the member is down, or is behind with those of the sessions.
var errNoSession = errors.New("the session with that address is not up")

// overSessions sends a Router's requests over its Client's sessions. It uses own only where the
// client wants no session, the frontend takes no calls, or a key is too long for a call.
type overSessions struct {
	client *Client
	// guard is nil without TLS.
	guard    *guard
	own      http.RoundTripper
	relayUse relayUse
	shielded shieldedLookups
	// hedgeBudget is the Router's.
	hedgeBudget *hedgeBudget
}

func (o *overSessions) RoundTrip(request *http.Request) (*http.Response, error) {
	o.client.mu.Lock()
	link := o.client.links.linkTo(request.URL.Host)
	o.client.mu.Unlock()
	if link == nil {
		return o.own.RoundTrip(request)
	}
	session := link.Session()
	if session == nil {
		return nil, errNoSession
	}
	if session.Calls == nil || !fastlane.FitsInCall(request) {
		return o.own.RoundTrip(request)
	}
	response, err := session.Calls.RoundTripInTurn(request)
	if err == nil {
		err = o.checkBelieved(session.Calls)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// checkBelieved is for each answer. A session stays open through a lapse, and takes a moment to end
// after a revocation.
func (o *overSessions) checkBelieved(calls *fastlane.Calls) error {
	if o.guard == nil {
		return nil
	}
	err := o.guard.check(calls.TLS().PeerCertificates[0])
	if err != nil {
		o.guard.watcher.Hurry()
	}
	return err
}

// forLookups is for lookupBatches.sessionWith.
func (o *overSessions) forLookups(addr string) lookupSession {
	o.client.mu.Lock()
	link := o.client.links.linkTo(addr)
	isShielded := slices.Contains(o.client.sharing.members, addr) && o.client.hasShieldedSession()
	o.client.mu.Unlock()
	if isShielded {
		return &o.shielded
	}
	if link == nil {
		return nil
	}
	s := link.Session()
	if !takesLookups(s) {
		return nil
	}
	direct := guardedLookups{s.Calls, o}
	if relay := o.client.relayForLookups(addr); relay != nil && !o.relayUse.isResting() {
		return relayedLookups{direct, relay, &o.relayUse}
	}
	return direct
}

// takesLookups says whether a session is up, and is that of a member which answers Lookups.
func takesLookups(s *fastlane.CallerSession) bool {
	return s != nil && s.Calls != nil && !s.MustProve && s.Features&fastlane.FeatureLookups != 0
}

type guardedLookups struct {
	*fastlane.Calls
	sessions *overSessions
}

func (g guardedLookups) LookUp(ctx context.Context, keys []byte) ([]byte, error) {
	routes, err := g.LookUpByErrand(ctx, keys, g.sessions.hedgeBudget.forErrand())
	return routes, cmp.Or(g.sessions.checkBelieved(g.Calls), err)
}

func (o *overSessions) CloseIdleConnections() { o.own.(*http.Transport).CloseIdleConnections() }
