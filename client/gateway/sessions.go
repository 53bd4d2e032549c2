package gateway

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// Besides the current and the proposed frontend, a gateway keeps sessions with the members, and
	// with this many relays as standbys.
	spareRelays = 2
	// maxMembers is more than a group can have. It bounds the sessions that a false roster can
	// cause.
	maxMembers = 9
	// With fewer than fewSessions up, a gateway closes none, and connects to all seeds and members.
	fewSessions = 2

	// A Check costs a frontend as much as twenty requests, so they are rare. The first review after
	// one of these gaps sends the next. A frontend ends a session after 15 s without one.
	currentCheckGap = 1500 * time.Millisecond
	standbyCheckGap = 5500 * time.Millisecond

	// A handshake costs far more than a Check, so dials to relays are paid for from a token bucket
	// too. It holds maxDials, and earns dialsPerReview. The search for better spare relays leaves
	// dialReserve in it for moves.
	maxDials       = 16
	dialReserve    = 8
	dialsPerReview = 0.125
	// A relay that was abandoned is not dialled again for a time that doubles between these bounds.
	minRedialGap = 2 * time.Second
	maxRedialGap = 32 * time.Second

	// Once nobody has answered for stalledAfter, which is longer than an election, each retry opens
	// one more session. But if such sessions come up and bring no answer, the whole cluster is
	// probably down, and a fleet's handshakes would keep it so. Each of them therefore doubles
	// the time to the next dial, between minWidenGap and maxWidenGap.
	stalledAfter = 200 * time.Millisecond
	minWidenGap  = time.Second
	maxWidenGap  = 4 * time.Second

	// hopeFactor is how much sooner a gateway connects where it has no other hope, and how much
	// later where it has little.
	hopeFactor = 8
)

// sessions decides which frontends the gateway is connected to.
type sessions struct {
	network Network
	roster  *roster
	random  *rand.Rand
	// open are the frontends with which the owner keeps a session, or tries to. Their order is
	// random, and breaks ties between standbys, so that the gateways of a failed frontend spread
	// over all the others.
	open []*Frontend
	// refuge is a spare relay in another zone, or nil. See keepRefuge.
	refuge *Frontend
	// dials is the tokens in the bucket for handshakes.
	dials float64
	// stalled says that nobody answers. No session is closed then, because any of them may be the
	// first to work again.
	stalled bool
	// widened has the frontends that were dialled in the stall that began at stalledSince, the last
	// of them at widenedAt.
	widened                 []*Frontend
	stalledSince, widenedAt time.Duration
}

func newSessions(network Network, roster *roster, random *rand.Rand) sessions {
	return sessions{network: network, roster: roster, random: random, dials: maxDials}
}

func (s *sessions) connect(now time.Duration, f *Frontend) {
	if f.state != unconnected {
		return
	}
	if !f.member && !f.seed {
		s.dials = max(s.dials-1, 0)
	}
	f.state = connecting
	f.sent = new(sentBatches)
	f.raced = false
	f.slow = false
	// A random phase keeps gateways that connected together from sending their checks together.
	f.checkedAt = now - time.Duration(s.random.Int64N(int64(standbyCheckGap)))
	s.open = slices.Insert(s.open, s.random.IntN(len(s.open)+1), f)
	s.network.Connect(f)
}

func (s *sessions) disconnect(f *Frontend) {
	i := slices.Index(s.open, f)
	s.open = slices.Delete(s.open, i, i+1)
	f.state = unconnected
	f.score = 0
	s.network.Disconnect(f)
}

// abandon disconnects from a frontend that was slow or unreachable, with exponential backoff.
func (s *sessions) abandon(now time.Duration, f *Frontend) {
	if now-f.redialAt > 2*maxRedialGap {
		f.redialGap = 0
	}
	f.redialGap = min(max(2*f.redialGap, minRedialGap), maxRedialGap)
	f.redialAt = now + f.redialGap/2 + time.Duration(s.random.Int64N(int64(f.redialGap)))
	if !s.roster.pinned {
		s.disconnect(f)
	}
}

func (s *sessions) earnDial() { s.dials = min(s.dials+dialsPerReview, maxDials) }

func (s *sessions) mayDial(now time.Duration, f *Frontend) bool {
	return f.state == unconnected && (f.member || (s.dials >= 1 && now >= f.redialAt))
}

func (s *sessions) drawRelay(now time.Duration) *Frontend {
	return s.roster.draw(s.random, func(f *Frontend) bool { return !f.member && s.mayDial(now, f) })
}

// replace swaps a spare relay for another, if there is one and the budget allows.
func (s *sessions) replace(now time.Duration, spare *Frontend) {
	if s.dials < dialReserve || s.stalled {
		return
	}
	other := s.drawRelay(now)
	if other != nil {
		s.abandon(now, spare)
		s.connect(now, other)
	}
}

func (s *sessions) count(matches func(*Frontend) bool) (n int) {
	for _, f := range s.open {
		if matches(f) {
			n++
		}
	}
	return n
}

func isUp(f *Frontend) bool     { return f.state == up }
func isMember(f *Frontend) bool { return f.member }

// connectSeedsAndMembers includes the members that were listed as down, because they may be all
// that is left by now.
func (s *sessions) connectSeedsAndMembers(now time.Duration) {
	for _, f := range s.roster.all {
		if f.seed || (f.member && s.count(isMember) < maxMembers) {
			s.connect(now, f)
		}
	}
}

// IsStalled says that nobody answers, so that the gateway wants every session that it can get.
func (g *Gateway[T]) IsStalled() bool { return g.choice.sessions.stalled }

// Replaced comes before Up. If a session was up already, the new one has taken its place, and what
// was sent on the old one will not be answered.
func (g *Gateway[T]) Replaced(f *Frontend) {
	c := &g.choice
	if isUp(f) && g.retries > 0 {
		// The others may have lost their sessions too, so the retry goes to the new one.
		c.standbys = slices.Insert(c.standbys, c.triedStandbys, f)
	}
	if isUp(f) && (f == c.current || g.retries > 0) {
		g.queue.Restart()
	}
}

// IsListedDown says whether the latest roster that named a leader has said so.
func (f *Frontend) IsListedDown() bool { return f.listed && f.listing.Down }

// ConnectSpread is the time in which the fleet begins 1,250 TLS handshakes a second at one
// frontend, which take two cores. It is zero unless the fleet is large.
func (n Fleet) ConnectSpread() time.Duration { return 4 * n.TurnGap() }

// ConnectSpread is the time over which gateways should spread their TCP connections to a frontend.
// isInTrouble says that it has failed, or does not answer. hearsDatagrams says that some do answer.
func (g *Gateway[T]) ConnectSpread(f *Frontend, isInTrouble, hearsDatagrams bool) time.Duration {
	spread := g.Fleet().ConnectSpread()
	current := g.choice.current
	switch {
	case !f.member && !isInTrouble:
		return 0 // Only a part of the fleet uses each relay.
	case f == current && g.IsStalled() && !hearsDatagrams:
		// This may be the gateway's only way, as when its UDP has been blocked.
		return spread / hopeFactor
	case current == nil || f == current:
		return spread
	case f.IsListedDown() || g.IsStalled():
		// The frontend is probably down, and should not meet handshakes when it returns.
		return spread * hopeFactor
	}
	return spread
}

// widen opens a session with one more frontend, drawn from all that the gateway has heard of.
func (s *sessions) widen(now, stalledSince time.Duration) {
	s.stalled = true
	s.connectSeedsAndMembers(now)
	if stalledSince != s.stalledSince {
		s.stalledSince = stalledSince
		s.widened = s.widened[:0]
	}
	if now < s.widenedAt+s.widenGap() {
		return
	}
	all := s.roster.all
	first := s.random.IntN(len(all))
	for i := range all {
		if f := all[(first+i)%len(all)]; f.state == unconnected {
			s.connect(now, f)
			s.widened = append(s.widened, f)
			s.widenedAt = now
			return
		}
	}
}

func (s *sessions) widenGap() (gap time.Duration) {
	for _, f := range s.widened {
		if isUp(f) {
			gap = min(max(2*gap, minWidenGap), maxWidenGap)
		}
	}
	return gap
}

// maintain opens the sessions that are missing, and closes those that are no longer needed. It
// never closes that of the overtaker, which has just answered before the current frontend, and may
// be the only one that still answers.
func (s *sessions) maintain(now time.Duration, current, proposed, overtaker *Frontend) {
	if s.roster.pinned {
		return
	}
	s.refuge = s.keepRefuge(now, current)
	isSpare := func(f *Frontend) bool {
		return !f.member && f != current && f != proposed && f != s.refuge
	}
	if s.count(isUp) < fewSessions {
		s.connectSeedsAndMembers(now)
	} else if !s.stalled {
		s.closeFailed(now, proposed)
		s.closeSurplus(now, func(f *Frontend) bool { return isSpare(f) && f != overtaker })
	}
	for _, f := range s.roster.all {
		if f.member && !f.listing.Down && s.count(isMember) < maxMembers {
			s.connect(now, f)
		}
	}
	isListedSpare := func(f *Frontend) bool { return isSpare(f) && f.listed }
	for s.count(isListedSpare) < spareRelays {
		relay := s.drawRelay(now)
		if relay == nil {
			break
		}
		s.connect(now, relay)
	}
}

// closeFailed gives up on the frontends that cannot be reached, except the proposed one and the
// members that a roster has lately listed as up. So a member that restarts is found at once.
func (s *sessions) closeFailed(now time.Duration, proposed *Frontend) {
	for i := len(s.open) - 1; i >= 0; i-- {
		f := s.open[i]
		worthCalling := f.member && f.listed && (!f.listing.Down || now-f.listedUpAt < rememberFor)
		if f.state == failed && !worthCalling && f != proposed {
			s.abandon(now, f)
		}
	}
}

// closeSurplus closes the sessions with the worst spare relays, until only spareRelays are left.
func (s *sessions) closeSurplus(now time.Duration, isSpare func(*Frontend) bool) {
	isUpSpare := func(f *Frontend) bool { return isSpare(f) && isUp(f) }
	for s.count(isUpSpare) > spareRelays {
		var worst *Frontend
		for _, f := range s.open {
			if isUpSpare(f) && (worst == nil || isWorseSpare(f, worst)) {
				worst = f
			}
		}
		if worst.slow {
			s.abandon(now, worst)
		} else {
			s.disconnect(worst)
		}
	}
}

func isWorseSpare(a, b *Frontend) bool {
	if a.slow != b.slow {
		return a.slow
	}
	return a.tier < b.tier
}

// check sends the Check frames that are due.
func (s *sessions) check(now time.Duration, current *Frontend) {
	for _, f := range s.open {
		gap := f.fleet.CheckGap()
		if f == current && !s.roster.shield.covers(f) {
			gap = currentCheckGap
		}
		if f.state == up && now-f.checkedAt >= gap {
			f.checkedAt = now
			s.network.Check(f)
		}
	}
}
