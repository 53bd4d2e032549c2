package client

// A Router may lose its links to all members, and still reach a relay that it was never given. So
// the members name the relays in their answers to watchMembers, and a Router whose lookups have
// stalled tries those in turn. Such a way to the group is a detour.
//
// Routes have no proofs, and a stolen relay could invent them. So with TLS a detour does not ask
// the relay. It asks a member through the relay's tunnel, where a thief can only withhold the
// answer.

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// relaysHeader lists the relays' addresses, each escaped as in a query, between commas.
	relaysHeader = "Meridian-Relays"
	// detourPrefix and a relay's address name a detour, wherever a lookup takes an address.
	detourPrefix = "via/"
	// Once no lookup has brought a route for searchAfter, a Router tries one relay every
	// searchEvery. An outage of the group looks the same, so the search must add little load.
	searchAfter = time.Second
	searchEvery = 250 * time.Millisecond
	// Each try costs two handshakes, so that pause doubles after every triesPerDoubling tries, up
	// to maxSearchDoublings times.
	triesPerDoubling   = 8
	maxSearchDoublings = 5
	// A Client gets a roster from each member in its reach within rosterPeriod. While those name a
	// leader, late lookups mean that it is busy, and a fleet's tunnels would only add to that.
	rosterPeriod = 8 * time.Second
	// maxTunnelsPerRelay is small, because gateways need a relay's tunnels for their passes too.
	maxTunnelsPerRelay = 4
	// maxFollowedRelays are asked for news of revocations while the members are out of reach.
	maxFollowedRelays = 8
	// relaysPause is the most time between two requests for the list of relays meanwhile.
	relaysPause = 5 * time.Second
	// relayMemory keeps a relay that the members no longer name. It may be restarting, just as the
	// Router loses the members.
	relayMemory = 250 * time.Second
	// maxRelays bounds what lists that come through relays can add.
	maxRelays = 1024
)

// detours is what a Router knows of the relays.
type detours struct {
	// areBarred is nil in a Router that has no Client. See Client.barsDetours.
	areBarred func() bool
	// inSession is nil there too. See Client.relaysInSession.
	inSession func() []string
	// isCut is nil there too. See Client.isCutFromMembers.
	isCut func() bool

	mu sync.Mutex
	// relays are in random order, so that Routers spread over them. Those that the latest list has
	// left out come last.
	relays []string
	// namedAt says when a member has last named each.
	namedAt map[string]time.Time
	// listedAt is when a member's roster last came.
	listedAt time.Time
	// inUse is the detour that gave the last route. It is empty if that came directly.
	inUse string
	// waitingSince is when the first lookup since the last route was sent, or zero.
	waitingSince time.Time
	// The search has made tries so far, and triesInVain since the last route. One was last due at
	// triedAt.
	tries, triesInVain int
	triedAt            time.Time
	// directTriedAt is when a lookup last asked the members before the detour in use.
	directTriedAt time.Time
}

func (d *detours) isBarred() bool { return d.areBarred != nil && d.areBarred() }

func isDetour(addr string) bool { return strings.HasPrefix(addr, detourPrefix) }

// hear takes a member's relaysHeader.
func (d *detours) hear(header string) { d.take(parseRelays(header), true) }

// hearListed is hear for the relays in a member's roster.
func (d *detours) hearListed(relays []string) {
	d.take(relays, true)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.listedAt = time.Now()
}

// take adds the relays that a member has named. An empty list drops none, since that member may
// have just started. Nor does one that has come through a relay: a thief could bring the list of a
// member that has just not heard the honest ones, and then withhold all others.
func (d *detours) take(named []string, isDirect bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.namedAt == nil {
		d.namedAt = map[string]time.Time{}
	}
	for _, relay := range named {
		if _, isKnown := d.namedAt[relay]; !isKnown {
			if relay == "" || !isBareHost(relay) || (!isDirect && len(d.relays) >= maxRelays) {
				continue
			}
			d.relays = slices.Insert(d.relays, rand.N(len(d.relays)+1), relay)
		}
		d.namedAt[relay] = now
	}
	slices.SortStableFunc(d.relays, func(a, b string) int {
		return d.namedAt[b].Compare(d.namedAt[a])
	})
	for isDirect && len(named) > 0 && len(d.relays) > 0 {
		last := d.relays[len(d.relays)-1]
		if now.Sub(d.namedAt[last]) < relayMemory {
			break
		}
		delete(d.namedAt, last)
		d.relays = d.relays[:len(d.relays)-1]
	}
}

func parseRelays(header string) (relays []string) {
	for escaped := range strings.SplitSeq(header, ",") {
		if addr, err := url.QueryUnescape(escaped); err == nil && addr != "" {
			relays = append(relays, addr)
		}
	}
	return relays
}

// watchRelays keeps the list of relays current while no member answers watchMembers, since they may
// all be replaced meanwhile. A Router that has never reached a member starts from its seeds, of
// which one may be a relay.
func (r *Router) watchRelays(ctx context.Context) {
	for failures := 0; sleep(ctx, relaysPause); {
		if at := r.polledAt.Load(); at != nil && time.Since(*at) < membersTimeout {
			continue
		}
		if r.detours.isBarred() {
			continue
		}
		addr := r.detours.toAsk(failures, r.seeds)
		isMember := r.batches.session(addr) != nil
		if !isMember && r.askForRelays(ctx, addr) {
			failures = 0
		} else {
			failures++
		}
	}
}

// askForRelays says whether a member has answered through a relay.
func (r *Router) askForRelays(ctx context.Context, relay string) (heard bool) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	answer, err := r.call(ctx, http.MethodHead, detourPrefix+relay, "/route/v1")
	if err != nil {
		return false
	}
	answer.Body.Close()
	relays := parseRelays(answer.Header.Get(relaysHeader))
	if len(relays) == 0 || r.checkCluster(ctx, detourPrefix+relay, answer) != nil {
		return false
	}
	r.detours.take(relays, false)
	return true
}

// toAsk returns the relay in use, and after failures each relay in turn, or each seed if no relay
// is known.
func (d *detours) toAsk(failures int, seeds []string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.inUse != "" && failures == 0:
		return strings.TrimPrefix(d.inUse, detourPrefix)
	case len(d.relays) == 0:
		return seeds[failures%len(seeds)]
	}
	return d.relays[failures%len(d.relays)]
}

// toFollow returns a few relays, among them the one in use.
func (d *detours) toFollow() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	relays := slices.Clone(d.relays[:min(len(d.relays), maxFollowedRelays)])
	if d.inUse != "" {
		relays = append(relays, strings.TrimPrefix(d.inUse, detourPrefix))
	}
	return relays
}

// addTo adds the detour in use to a lookup's order. It goes first, but for one lookup in each
// leaderRetryInterval, by which the Router finds its way back to the members.
func (d *detours) addTo(order []string) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.inUse == "" || slices.Contains(order, d.inUse):
		return order
	case time.Since(d.directTriedAt) > leaderRetryInterval:
		d.directTriedAt = time.Now()
		return append(order, d.inUse)
	}
	return slices.Insert(order, 0, d.inUse)
}

// search is called by lookups that wait. It returns a detour if one is due to be tried.
func (d *detours) search() (addr string, isDue bool) {
	if d.isBarred() {
		return "", false
	}
	isDue, isStalled := d.claimTry()
	if !isDue || (!isStalled && (d.isCut == nil || !d.isCut())) {
		return "", false
	}
	var unlisted []string
	if d.inSession != nil {
		unlisted = d.inSession() // This takes the Client's lock, which comes before ours.
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	isListed := func(relay string) bool { return slices.Contains(d.relays, relay) }
	relays := slices.Concat(d.relays, slices.DeleteFunc(unlisted, isListed))
	if len(relays) == 0 {
		return "", false
	}
	d.tries++
	d.triesInVain++
	return detourPrefix + relays[d.tries%len(relays)], true
}

// claimTry says whether a try is due, and if so starts the pause before the next. Unless lookups
// have stalled for long, that try needs evidence that the members are out of reach.
func (d *detours) claimTry() (isDue, isStalled bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waitingSince.IsZero() {
		d.waitingSince = time.Now()
	}
	waited := time.Since(d.waitingSince)
	pause := searchEvery << min(d.triesInVain/triesPerDoubling, maxSearchDoublings)
	if waited < searchEvery || time.Since(d.triedAt) < pause {
		return false, false
	}
	d.triedAt = time.Now()
	return true, waited > searchAfter && time.Since(d.listedAt) > rosterPeriod
}

// noteRefusal takes a sign that the group is in reach, and is only busy.
func (d *detours) noteRefusal() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waitingSince = time.Time{}
}

// learn takes the address that won a lookup.
func (d *detours) learn(addr string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waitingSince = time.Time{}
	d.triesInVain = 0
	d.inUse = ""
	if isDetour(addr) {
		d.inUse = addr
	}
}

// throughTunnels returns a transport that sends each request to whichever member the tunnel of the
// relay at its address leads to. A tunnel lasts only seconds, and a relay has few of them, so none
// is kept for a second request.
func throughTunnels(g *guard, config *tls.Config) *http.Transport {
	tunnel := tunnelForList(config)
	dial := func(_ context.Context, _, relay string) (net.Conn, error) {
		// The transport lets a dial outlive its request.
		ctx, cancel := context.WithTimeout(g.life, lookupTimeout)
		defer cancel()
		if err := g.watcher.AwaitSurvey(ctx); err != nil {
			return nil, err
		}
		if err := g.watcher.AwaitSecond(ctx); err != nil {
			return nil, err
		}
		if g.watcher.HasLapsed() { // The watcher follows only some of the relays.
			if err := g.watcher.PollThrough(ctx, relay); err != nil {
				return nil, err
			}
		}
		conn, err := tunnel(ctx, relay)
		if err != nil {
			return nil, err
		}
		state := conn.(*tls.Conn).ConnectionState()
		if fastlane.MustProve(&state) {
			err = errors.New("the relay's tunnel leads to no member")
		} else {
			err = g.check(state.PeerCertificates[0])
		}
		if err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
	return &http.Transport{
		DialTLSContext:    dial,
		DisableKeepAlives: true,
		MaxConnsPerHost:   maxTunnelsPerRelay,
	}
}
