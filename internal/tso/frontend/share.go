package frontend

// This file shares a frontend's capacity out among identities. A limit on each stream or session
// does not work, because a caller can open thousands of them. A fixed limit on each identity does
// not work either, because a whole fleet may share one certificate. So each of the three things
// that can run out is shared only when it is short (journal/sharing-by-identity.md):
//
//   - Timestamps. The oracle has 262 million a second, and only large requests can use them up.
//     Each frontend takes a budget from what the roster says that all frontends use, and divides
//     it among its identities (max-min fairness). The leader holds each relay to a limit as well.
//   - Goroutines, for requests that come over connections: see tenant.awaitRoom.
//   - A loop's time, for datagrams: see backlog.go.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// A request for at most modestCount timestamps is not counted against any budget. At that size,
	// the frontends run out of time for messages before the oracle runs out of timestamps.
	modestCount = 64
	// clusterTimestampsPerS is what all frontends together spend on larger requests: ten times the
	// 6 million a second that Meridian is designed to grow to. A batch cannot straddle a
	// millisecond, so in the worst case this uses up twice as much, which is half of what the
	// oracle has.
	clusterTimestampsPerS = 64_000_000
	// relayTimestampsPerS bounds what the polls of one relay certificate use up. It is above what
	// honest relays ask for together, and leaves the oracle two fifths for everyone else.
	relayTimestampsPerS = 160_000_000
	// A detour costs detourWeight times as much as a poll. Each follower keeps an account of its
	// own, and all of them together must not let one certificate use up the oracle.
	detourWeight = 8
	// maxPollDebt lets honest relays overshoot until they see each other's load on the roster.
	maxPollDebt = announceEvery

	// An identity counts as present for this long after its last message.
	presentFor = 2 * time.Second

	// An identity waits while over maxHandedOff of its messages have been passed to another
	// goroutine that has not yet run. It looks again after handoffPause.
	maxHandedOff = 128
	handoffPause = 100 * time.Microsecond
)

// tenants is the identities that use a frontend.
type tenants struct {
	// timestampsPerS is what each identity may take in large requests, until the next review.
	timestampsPerS atomic.Int64
	// contested says that more than one identity has sent requests lately.
	contested atomic.Bool

	mu         sync.Mutex
	byOwner    map[trust.Owner]*tenant
	reviewedAt time.Duration
	// joined counts the tenants that there have been, to deal them out over the pacer's buckets.
	joined uint
}

// tenant is one identity at one frontend: a certificate, or without TLS a host.
type tenant struct {
	owner trust.Owner
	among *tenants
	// bucket is the group in which the pacer sums this identity's reports.
	bucket uint
	// users counts its sessions and streams, and idleReviews the reviews since it was last active.
	// The lock of among guards both.
	users, idleReviews int
	// active is written once between two reviews, so the loops share its cache line only to read.
	active atomic.Bool
	// largePermit and roomPermit each admit one waiter at a time, in order of arrival: the first to
	// awaitShare, and the second to awaitRoom.
	largePermit, roomPermit chan struct{}
	// tunnels has an element for each that is open.
	tunnels chan struct{}
	// tunnelRate limits how often one is opened.
	tunnelRate *rate.Limiter

	// What follows is written often, so it gets a cache line of its own.
	_ [64]byte
	// handedOff counts the messages that have been passed to a goroutine that has not yet taken
	// them.
	handedOff atomic.Int32
	// extraCalls counts the open calls beyond those that each session may always have.
	extraCalls atomic.Int32
	// queuedErrands counts those in the queue of the errandDesk.
	queuedErrands atomic.Int32
	// pollsPaidUntil is like paidUntil, for a relay's polls.
	pollsPaidUntil atomic.Int64

	mu sync.Mutex
	// paidUntil is when the identity's rate will have allowed all the large requests that it has
	// made (GCRA).
	paidUntil time.Duration
	// taken is the timestamps in those requests since the last review. throttled says that a
	// request had to wait.
	taken     int64
	throttled bool
}

func (ts *tenants) join(owner trust.Owner) *tenant {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byOwner[owner]
	if t == nil {
		t = &tenant{
			owner:       owner,
			among:       ts,
			bucket:      ts.joined % buckets,
			largePermit: make(chan struct{}, 1),
			roomPermit:  make(chan struct{}, 1),
			tunnels:     make(chan struct{}, maxTunnels),
			tunnelRate:  rate.NewLimiter(tunnelsPerS, tunnelBurst),
		}
		ts.byOwner[owner] = t
		ts.joined++
	}
	t.users++
	return t
}

// leave ends one use of a tenant. The tenant stays until a review finds it idle, so that an
// identity cannot cancel its debt by reconnecting.
func (t *tenant) leave() {
	t.among.mu.Lock()
	defer t.among.mu.Unlock()
	t.users--
}

// review sets each identity's rate from what was used since the last review.
func (ts *tenants) review(now time.Duration, roster []fastlane.Frontend) {
	const lately = int(presentFor / announceEvery)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	seconds := max(now-ts.reviewedAt, announceEvery/2).Seconds()
	ts.reviewedAt = now
	var used usage
	active := 0
	for owner, t := range ts.byOwner {
		t.idleReviews++
		if t.active.Swap(false) {
			t.idleReviews = 0
		}
		if t.idleReviews < lately {
			active++
		} else if t.users == 0 {
			delete(ts.byOwner, owner)
		}
		t.mu.Lock()
		used.add(float64(t.taken)/seconds, t.throttled)
		t.taken = 0
		t.throttled = false
		t.mu.Unlock()
	}
	ts.contested.Store(active > 1)
	ts.timestampsPerS.Store(int64(used.fairRate(budget(used.totalPerS, roster))))
}

// usage sums up the identities that made large requests.
type usage struct {
	throttled, satisfied     float64
	totalPerS, satisfiedPerS float64
}

func (u *usage) add(perS float64, throttled bool) {
	u.totalPerS += perS
	if throttled {
		u.throttled++
	} else if perS > 0 {
		u.satisfied++
		u.satisfiedPerS += perS
	}
}

// fairRate gives the throttled identities equal parts of what the others leave of a budget.
func (u *usage) fairRate(budget float64) float64 {
	if u.throttled == 0 {
		return budget
	}
	return max((budget-u.satisfiedPerS)/u.throttled, budget/(u.throttled+u.satisfied), 1)
}

// budget is what a frontend may spend on large requests each second: what it spends now, plus its
// part of what all frontends leave unused. It is never less than an equal part of the whole, so a
// relay that lies about its load cannot take that away.
func budget(ownPerS float64, roster []fastlane.Frontend) float64 {
	var frontends, usedPerS float64
	for _, frontend := range roster {
		if frontend.Flags&fastlane.IsDown == 0 {
			frontends++
			usedPerS += float64(frontend.Timestamps)
		}
	}
	frontends = max(frontends, 1)
	grown := ownPerS + (clusterTimestampsPerS-usedPerS)/frontends
	return min(max(grown, clusterTimestampsPerS/frontends), clusterTimestampsPerS)
}

// take charges a request, or says how long the identity must wait before it may make it.
func (t *tenant) take(now time.Duration, count uint32) (wait time.Duration) {
	if !t.active.Load() {
		t.active.Store(true)
	}
	if count <= modestCount {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if debt := t.paidUntil - now; debt > maxDebt {
		t.throttled = true
		return debt - maxDebt
	}
	cost := time.Duration(count) * time.Second / time.Duration(t.among.timestampsPerS.Load())
	t.paidUntil = max(t.paidUntil, now) + cost
	t.taken += int64(count)
	return 0
}

// mayPoll charges a relay for the oracle's timestamps that a poll uses up, and says whether its
// limit allows that. A grant cannot straddle a millisecond, so the charge includes the remainder
// that grants of this size would leave unused.
func (t *tenant) mayPoll(now time.Duration, count uint32, weight time.Duration) bool {
	if count == 0 || count > timestamp.MaxCount || t.owner.Role == trust.Member {
		return true
	}
	usedUp := timestamp.MaxCount / (timestamp.MaxCount / count)
	cost := weight * time.Duration(usedUp) * time.Second / relayTimestampsPerS
	for {
		paidUntil := t.pollsPaidUntil.Load()
		if time.Duration(paidUntil)-now > maxPollDebt {
			return false
		}
		if t.pollsPaidUntil.CompareAndSwap(paidUntil, max(paidUntil, int64(now))+int64(cost)) {
			return true
		}
	}
}

// awaitRoom holds back an identity whose messages queue for a processor, if another identity would
// have to queue behind them. Go's scheduler is fair to goroutines, and so favours whoever has the
// most streams. While processors are free nothing queues, and this never waits.
func (t *tenant) awaitRoom() {
	if t.hasRoom() {
		return
	}
	t.roomPermit <- struct{}{}
	for t.handedOff.Load() > maxHandedOff {
		time.Sleep(handoffPause)
	}
	<-t.roomPermit
}

func (t *tenant) hasRoom() bool {
	return !t.among.contested.Load() ||
		(len(t.roomPermit) == 0 && t.handedOff.Load() <= maxHandedOff)
}

// Stream takes timestamps for one stream of a stock client, within the share of its identity.
// It is not safe for concurrent use.
type Stream struct {
	frontend     *Frontend
	tenant       *tenant
	answers      chan outcome
	asyncRequest asyncRequest
	// counted says that the present answer counts as handed off. While its identity is alone
	// it does not, which spares the loop a write to memory that all the identity's streams share.
	counted bool
}

// OpenStream returns a stream, which the caller must Close.
func (fe *Frontend) OpenStream(owner trust.Owner) *Stream {
	return &Stream{frontend: fe, tenant: fe.tenants.join(owner), answers: make(chan outcome, 1)}
}

// Close ends the stream.
func (s *Stream) Close() { s.tenant.leave() }

// Take returns the last of count timestamps. It allocates nothing unless it must wait for its
// share, and only that wait ends with the context: the frontend gives up on a leader by itself.
func (s *Stream) Take(ctx context.Context, count uint32) (timestamp.Timestamp, error) {
	if err := s.awaitShare(ctx, count); err != nil {
		return 0, err
	}
	s.tenant.awaitRoom()
	s.counted = s.tenant.among.contested.Load()
	s.frontend.Ask(count, s)
	answer := <-s.answers
	if s.counted {
		s.tenant.handedOff.Add(-1)
	}
	return answer.last, answer.err
}

// Answer makes a Stream a Waiter.
func (s *Stream) Answer(last timestamp.Timestamp, _ quorum.Fence, err error) {
	if s.counted {
		s.tenant.handedOff.Add(1)
	}
	s.answers <- outcome{last: last, err: err}
}

// awaitShare reserves nothing ahead, so a stream that is cancelled leaves no debt behind.
func (s *Stream) awaitShare(ctx context.Context, count uint32) error {
	t := s.tenant
	if count <= modestCount {
		t.take(0, count)
		return nil
	}
	select {
	case t.largePermit <- struct{}{}:
		defer func() { <-t.largePermit }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		wait := t.take(s.frontend.config.Machine.Now(), count)
		if wait == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(min(wait, announceEvery))
	}
}
