package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Any member or relay answers a lookup of a route. It passes the lookup to the leader, and holds it
// through an election. So the Router need not track the leader, but it must still cope with a
// frontend that is itself slow or dead, and with a bad link to it. Waiting for a timeout would cost
// seconds. Instead a late lookup is also sent to the next address (a hedged request), and the first
// answer wins.

const (
	// minHedgeDelay is the least wait before a hedge. With three hedges, a lookup is still
	// answered within 100 ms.
	minHedgeDelay = 15 * time.Millisecond
	// Where answers usually take longer, a hedge still leaves after maxHedgeDelay, since the leader
	// may have become slow only lately. Hedges add load, so hedgeBudget limits them.
	maxHedgeDelay = 25 * time.Millisecond
	// At most maxPendingPerAddr lookups of one key wait at one address. Each has a connection of
	// its own, which helps when the earlier ones are waiting for TCP to retransmit.
	maxPendingPerAddr = 3
	// lookupTimeout is above the 2 s for which a frontend holds a lookup while there is no leader.
	lookupTimeout = 4 * time.Second
	// connectTimeout keeps dials to an unreachable host from using up its connections for minutes.
	connectTimeout = 2 * time.Second
	// leaderRetryInterval is how often a Router that goes through a follower tries the leader.
	leaderRetryInterval = time.Second
	// A relay that invents routes answers faster than any member, and so would win every lookup.
	// For distrustFor after a relay's route has proved stale, relays' answers are therefore held
	// back for memberHeadStart.
	distrustFor     = time.Second
	memberHeadStart = 100 * time.Millisecond
)

// lookupOrder is what a Router has learned from its lookups about whom to ask, and when to hedge.
type lookupOrder struct {
	mu sync.Mutex
	// first is the address that gave the last answer, detours aside.
	first string
	// leader is where first passed that lookup on to. It is empty if first is the leader.
	leader        string
	leaderTriedAt time.Time
	// listedLeader is the last argument of hearLeader. isListedInDoubt says that it has lost a
	// lookup since, or is being tried. It may be frozen, and the next roster will tell.
	listedLeader    string
	isListedInDoubt bool
	// distrustedAt is when a relay's route last proved stale.
	distrustedAt time.Time
	// usualWait is an EWMA of how long answers take. Hedges wait twice as long.
	usualWait time.Duration
}

// plan returns the addresses in the order in which to ask them, and the wait before each hedge.
func (p *lookupOrder) plan(known []string) (order []string, hedgeDelay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isInDoubt := p.isListedInDoubt && p.leader == p.listedLeader
	if p.leader != "" && !isInDoubt && time.Since(p.leaderTriedAt) > leaderRetryInterval {
		p.leaderTriedAt = time.Now()
		p.isListedInDoubt = true
		order = append(order, p.leader)
	}
	for _, addr := range append([]string{p.first}, known...) {
		if !slices.Contains(order, addr) {
			order = append(order, addr)
		}
	}
	return order, min(max(2*p.usualWait, minHedgeDelay), maxHedgeDelay)
}

// learn takes the answer that won a lookup.
func (p *lookupOrder) learn(answer lookupResult) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.first == p.listedLeader && answer.addr != p.first {
		p.isListedInDoubt = true
	}
	if !isDetour(answer.addr) {
		p.first = answer.addr
	}
	p.leader = answer.leader
	// A lookup that was held through an election says little about the next one, so the sample is
	// capped.
	sample := min(answer.took, 2*max(p.usualWait, minHedgeDelay))
	p.usualWait += (sample - p.usualWait) / 16
}

// hearLeader takes the leader that a member's roster names. A new one is asked first, until a
// lookup shows a better way.
func (p *lookupOrder) hearLeader(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isListedInDoubt = false
	if addr != p.listedLeader {
		p.listedLeader = addr
		p.first = addr
		p.leader = ""
	}
}

// listedLeaderUnless returns the leader that the rosters name, or nothing if that is addr.
func (p *lookupOrder) listedLeaderUnless(addr string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listedLeader == addr {
		return ""
	}
	return p.listedLeader
}

func (p *lookupOrder) distrustRelays() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.distrustedAt = time.Now()
}

func (p *lookupOrder) distrustsRelays() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.distrustedAt) < distrustFor
}

// namedLeader returns the last known leader, or else the address that is asked first.
func (p *lookupOrder) namedLeader() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leader != "" {
		return p.leader
	}
	return p.first
}

type lookupResult struct {
	addr, leader string
	route        *Route
	took         time.Duration
	err          error
}

// fetch returns the route from whichever address gives it first. Nearly every lookup is answered
// by its first copy, in a frame. So it waits for that alone, and sets up its hedges only later.
func (r *Router) fetch(ctx context.Context, query routeQuery) (*Route, error) {
	if r.isClosed() {
		return nil, ErrClosed
	}
	query.key = slices.Clone(query.key) // The losing lookups outlive this call.
	order, hedgeDelay := r.lookupOrder.plan(r.addrs())
	order = r.detours.addTo(order)
	hedges := r.hedgeBudget.begin()
	addr := order[0]
	first := r.enqueue(addr, query)
	if first == nil {
		return r.hedge(ctx, query, nil, order, hedgeDelay, hedges)
	}
	r.lines.join(addr, nil) // A first copy always has room.
	wait := hedgeDelay
	if addr == r.lookupOrder.namedLeader() {
		wait = framePatience
	}
	late := time.NewTimer(wait)
	defer late.Stop()
	select {
	case <-first.done:
		if first.route != nil {
			r.lines.leave(addr, true)
			leader := r.lookupOrder.listedLeaderUnless(addr)
			r.learn(lookupResult{addr: addr, leader: leader, took: time.Since(first.queuedAt)})
			return first.route, nil
		}
	case <-late.C:
	case <-r.closed:
	case <-ctx.Done():
	}
	return r.hedge(ctx, query, first, order, hedgeDelay, hedges)
}

// learn takes the answer that has won a lookup.
func (r *Router) learn(result lookupResult) {
	r.lookupOrder.learn(result)
	r.hedgeBudget.learn(result.took)
	r.detours.learn(result.addr)
	r.everAnswered.Store(true)
}

// hedge asks one address after another, without giving up on the earlier ones, and returns the
// first route that comes. It moves on when a lookup fails, or when the hedge delay has passed and
// the budget allows it. first is the copy that has gone to the first address, if one has.
func (r *Router) hedge(
	ctx context.Context, query routeQuery, first *wantedRoute,
	order []string, hedgeDelay time.Duration, hedges *hedges,
) (*Route, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan lookupResult)
	pending := map[string]int{}
	var pause time.Duration
	var lastErr error
	var sentAt time.Time
	trustedSeeds := slices.Clone(r.seeds)
	mismatches := mismatches{seeds: r.seeds}
	send := func(addr string) (sent bool) {
		if pending[addr] >= maxPendingPerAddr || !r.lines.join(addr, pending) {
			return false
		}
		pending[addr]++
		go r.lookUp(ctx, addr, query, nil, results)
		return true
	}
	cursor := 0
	sendNext := func() (sent bool) {
		for range order {
			addr := order[cursor%len(order)]
			cursor++
			if send(addr) {
				return true
			}
		}
		return false
	}
	// The first copy is no hedge, and neither is one that replaces a failed copy.
	isHedge := false
	searchForDetour := func() {
		if detour, isDue := r.detours.search(); isDue {
			send(detour)
		}
	}
	began := time.Now()
	sendDue := func() (wait time.Duration) {
		// An outage leaves a busy gateway with thousands of lookups. If each looked again after
		// every hedgeDelay, that alone would fill a core, and none of them would ever end.
		wait = max(hedgeDelay, min(time.Since(began)/4, maxPause))
		if isHedge && r.mayBeQueued(pending, time.Since(sentAt)) {
			return max(wait, time.Since(sentAt)/4)
		}
		order = r.detours.addTo(order)
		if isHedge {
			hedges.try(sendNext)
		} else {
			isHedge = sendNext()
			sentAt = time.Now()
		}
		searchForDetour()
		return max(wait, pause)
	}
	var wait time.Duration
	if first == nil {
		wait = sendDue()
	} else {
		pending[order[0]] = 1
		cursor = 1
		isHedge = true
		sentAt = first.queuedAt
		go r.lookUp(ctx, order[0], query, first, results)
		searchForDetour()
		wait = hedgeDelay - time.Since(sentAt)
	}
	next := time.NewTimer(wait)
	defer next.Stop()
	for {
		select {
		case <-next.C:
			next.Reset(sendDue())
		case result := <-results:
			if result.err == nil {
				r.learn(result)
				return result.route, nil
			}
			err := mismatches.note(result.addr, result.err)
			if err != nil && !r.hasWorked() {
				return nil, err
			}
			var untrusted *tls.CertificateVerificationError
			if errors.As(result.err, &untrusted) {
				// One bad certificate may be an impostor's, and must not fail the lookup. If every
				// seed has one, the configuration is wrong, and retrying would only hide that.
				isIt := func(seed string) bool { return seed == result.addr }
				trustedSeeds = slices.DeleteFunc(trustedSeeds, isIt)
			}
			if (len(trustedSeeds) == 0 && !r.hasWorked()) || errors.Is(result.err, errForbidden) {
				return nil, result.err
			}
			lastErr = result.err
			isHedge = false
			pending[result.addr]--
			for _, addr := range append(r.addrs(), result.leader) {
				if addr != "" && !slices.Contains(order, addr) {
					order = append(order, addr)
				}
			}
			if isLeadersRefusal(result.err) {
				// Every way ends at the same leader, and the first is the cheapest for it.
				r.detours.noteRefusal()
				if result.addr == r.lookupOrder.namedLeader() {
					cursor = max(slices.Index(order, result.addr), 0)
				}
				pause = pauseAfterRefusal(pause, result.err)
				next.Reset(r.retryBeat.until(pause))
				continue
			}
			next.Reset(jitter(pause))
			pause = nextPause(pause)
		case <-r.closed:
			return nil, ErrClosed
		case <-ctx.Done():
			return nil, fmt.Errorf("no route: %w (last: %v)", ctx.Err(), lastErr)
		}
	}
}

// mayBeQueued says that a lookup waits in a frame to the leader, which may only be busy.
func (r *Router) mayBeQueued(pending map[string]int, waited time.Duration) bool {
	for addr, copies := range pending {
		if _, isOnlyWay := r.batches.session(addr).(*shieldedLookups); isOnlyWay && copies > 0 {
			return true
		}
	}
	leader := r.lookupOrder.namedLeader()
	return pending[leader] > 0 && waited < r.batches.patienceWith(leader)
}

// hasWorked says that the cluster has answered before, which proves the TLS settings right. What
// answers at an address that a member has left may be anything.
func (r *Router) hasWorked() bool { return r.everAnswered.Load() || len(*r.members.Load()) > 0 }

// lookUp makes one of hedge's lookups, and reports its result. begun is as for ask.
func (r *Router) lookUp(
	ctx context.Context, addr string, query routeQuery, begun *wantedRoute,
	results chan<- lookupResult,
) {
	began := time.Now()
	if begun != nil {
		began = begun.queuedAt
	}
	result := lookupResult{addr: addr}
	result.route, result.leader, result.err = r.ask(ctx, addr, query, begun)
	r.lines.leave(addr, result.err == nil)
	result.took = time.Since(began)
	isRelayed := result.err == nil && result.route.relayed
	if isRelayed && len(r.addrs()) > 1 && r.lookupOrder.distrustsRelays() {
		select {
		case <-time.After(memberHeadStart):
		case <-ctx.Done():
		}
	}
	select {
	case results <- result:
	case <-ctx.Done():
	}
}
