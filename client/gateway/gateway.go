package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/zone"
)

// ReviewEvery is how often the owner must call Review.
const ReviewEvery = time.Second

// policy leaves the time of each retry to the hedger, through SetTimeout. So MinRetry only caps how
// far one stall can raise the queue's estimate of the round trip.
var policy = batch.Policy{
	Capacity:    1 << 17,
	InFlight:    1,
	MinRetry:    12 * time.Millisecond,
	Stride:      10 * time.Millisecond,
	FineStride:  1250 * time.Microsecond,
	Paced:       true,
	MaxInFlight: batch.Window / 2,
}

// Network is the I/O that a Gateway's owner does for it. No method may block, or call the Gateway.
type Network interface {
	// Connect keeps a session with a frontend until Disconnect. The owner reports each change of
	// that session with Gateway.Up or Gateway.Down.
	Connect(*Frontend)
	Disconnect(*Frontend)
	// Ask sends a batch, which may be lost. Retries above zero are a sign that the path is broken,
	// so they are zero while a queue would explain the wait.
	Ask(*Frontend, batch.Batch)
	// SuspectLoss says that datagrams to a frontend may have been blocked since some time. The next
	// retry to it should therefore go over TCP as well.
	SuspectLoss(f *Frontend, since time.Duration)
	// Check asks for the roster, which also keeps the session alive.
	Check(*Frontend)
}

// Config describes a gateway.
type Config struct {
	Network Network
	// Seeds are the addresses to start from. If Pinned, no others are used, and the first is
	// preferred.
	Seeds  []string
	Pinned bool
	// Zone is the gateway's own, if that is known.
	Zone zone.Name
	// RandomSeed must differ between gateways, or they would all move together.
	RandomSeed uint64
	// MinRetry, if set, is the least time before any retry. Tests use it to rule retries out.
	MinRetry time.Duration
}

// Stats are totals since the gateway began.
type Stats struct {
	// Batches counts first attempts. Retries and Races count the extra messages of each kind.
	Batches, Retries, Races uint64
	// Moves counts the changes of the current frontend.
	Moves uint64
}

// Gateway holds the requests of one client, each of which is a T. It is not safe for concurrent
// use. Call Tick after every other method, and at the time that Tick returns.
type Gateway[T any] struct {
	config Config
	queue  *batch.Queue[T]
	hedger hedger
	choice choice
	stats  Stats

	// floors holds, for each open batch, the highest timestamp that had been received before it was
	// sent. An answer that is not above that would break P1. It may be below highest, because
	// answers can overtake each other.
	floors  [batch.Window]timestamp.Timestamp
	highest timestamp.Timestamp
	// retries counts the retries since the last answer. askedAt is when the last first attempt was
	// sent.
	retries int
	askedAt time.Duration
	// triedConnection says that the current frontend has had the retry that also goes over TCP.
	triedConnection bool
	// substituted got the last first attempt in place of the current frontend, or is nil.
	substituted *Frontend
	// extraSentAt is when the last retry or race left.
	extraSentAt time.Duration
}

// New starts to connect to the seeds.
func New[T any](config Config) *Gateway[T] {
	g := &Gateway[T]{config: config, queue: batch.New[T](policy), hedger: newHedger()}
	random := rand.New(rand.NewPCG(config.RandomSeed, 0))
	g.choice.random = random
	g.choice.roster = newRoster(config.Seeds, config.Pinned)
	g.choice.roster.home = config.Zone
	g.choice.roster.shield.phase = rand.New(rand.NewPCG(config.RandomSeed, 1)).Float64()
	g.choice.sessions = newSessions(config.Network, &g.choice.roster, random)
	g.choice.sessions.connectSeedsAndMembers(0)
	return g
}

// Add queues a request, and returns its position. It reports false if too many are waiting.
func (g *Gateway[T]) Add(now time.Duration, who T) (uint64, bool) {
	return g.queue.Add(now, 1, who)
}

// AddMany is Add for 1 to timestamp.MaxCount consecutive timestamps. Answer gives such a request
// the last of them.
func (g *Gateway[T]) AddMany(now time.Duration, count uint32, who T) (uint64, bool) {
	return g.queue.Add(now, count, who)
}

// Remove withdraws a request, and reports whether it was still waiting.
func (g *Gateway[T]) Remove(position uint64) bool {
	since := g.waitingSince()
	wasWaiting := g.queue.Remove(position)
	if wasWaiting {
		g.choice.roster.shield.givenUpWait = &since
	}
	return wasWaiting
}

// RemoveAll withdraws every request.
func (g *Gateway[T]) RemoveAll(removed func(who *T)) { g.queue.Expire(1<<62, removed) }

// Tick sends the batches and retries that are due. If mustWake is true, call it again at wakeAt.
func (g *Gateway[T]) Tick(now time.Duration) (wakeAt time.Duration, mustWake bool) {
	for {
		b, due := g.queue.Next(now)
		if !due {
			return g.queue.WakeAt()
		}
		g.floors[b.Serial%batch.Window] = g.highest
		g.retries = b.Retries
		if b.Retries == 0 {
			g.ask(now, b)
		} else {
			g.retry(now, b)
		}
		g.queue.SetTimeout(max(g.timeout(now), g.config.MinRetry))
	}
}

// timeout is the time from a batch that has just been sent to its retry.
func (g *Gateway[T]) timeout(now time.Duration) time.Duration {
	waited := now - g.askedAt
	timeout := g.hedger.timeout(now, g.retries, waited)
	// A frontend holds a batch for seconds, and answers it as soon as an outage ends. So rarer
	// retries cost a large fleet little.
	timeout = max(timeout, min(waited/4, g.Fleet().TurnGap()/2, maxFleetRetryGap))
	// The retry that doubts the path is due when a queue no longer explains the wait.
	if g.retries >= 2 && waited < g.hedger.patience {
		timeout = min(timeout, max(g.hedger.patience-waited, minRetryGap))
	}
	s := &g.choice.roster.shield
	if s.isUp() {
		return min(timeout, max(s.probeDueAt(g.waitingSince())-now, time.Millisecond))
	}
	return max(timeout, s.fallbackGap())
}

// ask sends a first attempt to the current frontend, and perhaps races another against it. While
// that frontend is silent, the hedge leaves at once.
func (g *Gateway[T]) ask(now time.Duration, b batch.Batch) {
	g.askedAt = now
	g.triedConnection = false
	g.substituted = nil
	if g.choice.current == nil {
		return
	}
	g.stats.Batches++
	g.choice.batches++
	g.choice.hasAsked = true
	g.hedger.earn()
	g.choice.leaveShieldedMember()
	// The very first batch costs a member far less than the handshake did, and it may be the only
	// one of a short-lived program.
	if g.choice.isCovered(g.choice.current) && g.stats.Batches > 1 {
		return
	}
	if substitute := g.choice.substituteAt(now); substitute != nil {
		g.substituted = substitute
		g.send(now, substitute, b)
		return
	}
	g.send(now, g.choice.current, b)
	if relay := g.choice.relayToProbe(); relay != nil {
		g.stats.Races++
		g.extraSentAt = now
		g.send(now, relay, b)
		return
	}
	if c := &g.choice; c.isSilent && c.isUsable(c.overtaker) {
		b.Retries = 1
		g.sendRetry(now, c.overtaker, b)
		return
	}
	rival := g.choice.startRace(now, b.Serial, g.hedger.tokens)
	if rival != nil {
		g.stats.Races++
		g.extraSentAt = now
		g.hedger.spend()
		g.send(now, rival, b)
	}
}

// retry sends a late batch to the frontend whose turn it is.
func (g *Gateway[T]) retry(now time.Duration, b batch.Batch) {
	if now-g.askedAt > stalledAfter {
		g.choice.sessions.widen(now, g.askedAt)
	}
	if member := g.choice.memberToProbe(now, g.waitingSince()); member != nil {
		g.sendRetry(now, member, b)
	}
	standby := g.choice.current
	// If two standbys have not answered either, and an election would be over by now, all our
	// datagrams may be blocked. The current frontend then gets one retry that also goes over TCP.
	mayBeBlocked := b.Retries > 2 && now-g.askedAt >= max(connectionAfter, g.hedger.patience)
	if standby != nil && mayBeBlocked && !g.triedConnection && !g.choice.isCovered(standby) {
		g.triedConnection = true
		g.config.Network.SuspectLoss(standby, g.askedAt)
	} else {
		standby = g.choice.standby(b.Retries)
	}
	if b.Retries == 1 && g.substituted != nil {
		g.choice.noteLateSubstitute(now, g.substituted)
		if standby == g.substituted {
			standby = g.choice.standby(b.Retries + 1)
		}
	}
	if standby == nil {
		return
	}
	g.sendRetry(now, standby, b)
	if !g.areMembersFar(now) {
		return
	}
	// Whichever member comes to lead can answer a long round trip before the others.
	for _, f := range g.choice.sessions.open {
		isOther := f != standby && f != g.choice.current
		if isOther && f.member && g.choice.isUsable(f) && g.hedger.tokens >= routineReserve/2 {
			g.sendRetry(now, f, b)
		}
	}
}

// areMembersFar says whether quorum checks take long, and neither loss nor overload would explain a
// late batch. A member has then probably failed.
func (g *Gateway[T]) areMembersFar(now time.Duration) bool {
	isExplained := now < g.hedger.pacedUntil || now < g.hedger.lossyUntil
	return g.choice.waits.held.least() > farPath && !isExplained
}

func (g *Gateway[T]) sendRetry(now time.Duration, to *Frontend, b batch.Batch) {
	g.stats.Retries++
	g.extraSentAt = now
	g.hedger.spend()
	g.send(now, to, b)
}

func (g *Gateway[T]) send(now time.Duration, to *Frontend, b batch.Batch) {
	lost := to.sent.note(now, b)
	if lost && to == g.choice.current {
		g.hedger.lossyUntil = now + lossMemory
	}
	if now-g.askedAt < g.hedger.patience {
		b.Retries = 0
	}
	g.config.Network.Ask(to, b)
}

// Answer is a frontend's answer to a batch.
type Answer struct {
	Serial uint64
	// Last is the last of the batch's timestamps.
	Last timestamp.Timestamp
	// Interval is the least time to the next batch, and Held is how long the frontend had this
	// one. Older frontends leave both zero.
	Interval, Held time.Duration
	// Unread is how long the answer has lain in the gateway's socket, if that is known. It may be
	// from a wall clock, and so be absurd.
	Unread time.Duration
}

// Outcome is what came of an answer.
type Outcome struct {
	// RoundTrip is zero for a duplicate, and for an answer that is too late to be recognised.
	RoundTrip time.Duration
	// Unread is the part of that which is the gateway's own lateness.
	Unread time.Duration
	// Wait is that of the oldest request that was served, and Retries were sent meanwhile.
	Wait    time.Duration
	Retries int
	// WentBack says that the timestamps are not above one received before, and must not be used.
	WentBack bool
	// More says that another answer may follow.
	More bool
}

// Awaits says whether an answer to a batch would serve any request.
func (g *Gateway[T]) Awaits(serial uint64) bool { return g.queue.IsOpen(serial) }

// AnswerDueAt is the earliest that an awaited answer can arrive. It returns false if there is none.
func (g *Gateway[T]) AnswerDueAt() (time.Duration, bool) { return g.queue.AnswerDueAt() }

// Answer takes an answer, and calls give for each of its requests that still waits. The owner must
// check Outcome.WentBack before it lets anyone use those timestamps.
func (g *Gateway[T]) Answer(
	now time.Duration, from *Frontend, answer Answer, give func(who *T, ts timestamp.Timestamp),
) Outcome {
	outcome := Outcome{Retries: g.retries, More: true}
	useful := g.queue.IsOpen(answer.Serial)
	sent, known := from.sent.take(answer.Serial)
	if from == g.choice.failedOverFrom && (!known || now-sent.at >= stalledAfter) {
		g.choice.noteWaking(now)
	}
	if known {
		outcome.RoundTrip = max(now-sent.at, 1)
		if answer.Unread < 0 || answer.Unread >= outcome.RoundTrip-answer.Held {
			answer.Unread = 0
		}
		outcome.Unread = answer.Unread
		g.learn(now, from, sent, answer, useful)
	}
	if !useful {
		return outcome
	}
	g.retries = 0
	count := timestamp.Timestamp(g.queue.Count(answer.Serial))
	outcome.WentBack = answer.Last < g.floors[answer.Serial%batch.Window]+count
	if !outcome.WentBack {
		g.highest = max(g.highest, answer.Last)
	}
	// A late reader would take its own lateness for a long path, and send more batches at once.
	arrivedAt := now - outcome.Unread
	outcome.Wait = g.queue.Answer(arrivedAt, answer.Serial, answer.Last, give) + outcome.Unread
	_, awaitingAnswer := g.queue.RetryAt()
	outcome.More = awaitingAnswer || now < g.extraSentAt+maxHedgeDelay
	return outcome
}

// learn takes what an answer shows about its frontend. An answer is useful if it serves some
// request. If it does not, another frontend has answered first.
func (g *Gateway[T]) learn(
	now time.Duration, from *Frontend, sent sentBatch, answer Answer, useful bool,
) {
	c := &g.choice
	roundTrip := now - sent.at
	g.hedger.notePatience(now, roundTrip, answer.Interval)
	c.weighShield(now, from, sent.at, useful)
	if g.choice.isCovered(from) {
		return // A probe's answer is no reason to move.
	}
	// A request first waits for its batch to be sent, for up to the longer of the round trip and
	// the interval, and then for a round trip. The cost by which frontends are compared is half of
	// that longest wait, so without pacing it is just the round trip.
	costOf := func(took time.Duration) time.Duration {
		return max((took+max(took, answer.Interval))/2, 1)
	}
	if from == c.current && !sent.retry {
		g.hedger.notePause(roundTrip, !useful)
		// A hedge was needless if this answer came first after all. It also counts as needless if
		// the frontend is saturated, because it then only moved load to another that probably is
		// too.
		g.hedger.measure(roundTrip, useful || answer.Interval > 0)
		if answer.Interval > 0 {
			g.hedger.pacedUntil = now + pacedMemory
		}
		// No other frontend would cure the gateway's own lateness. In a race it cancels out.
		untilArrival := roundTrip - answer.Unread
		c.waits.measure(costOf(untilArrival), untilArrival-answer.Held)
		g.hedger.noteRoundTrip(untilArrival)
		c.waits.held.note(now, min(answer.Held, roundTrip))
	}
	from.pauses.note(now, answer.Interval)
	c.race.record(from, sent.serial, costOf(roundTrip))
	c.settleRace(now)
	if from == c.current {
		c.isSilent = false
	}
	isEarlyHedge := c.isSilent && sent.at >= c.overtakenAt
	isHedge := sent.retry && (g.retries > 0 || isEarlyHedge)
	// If the overtaker paces, the wait was probably a queue, which early hedges would feed.
	seemsSilent := g.retries > 1 && answer.Interval == 0
	switch {
	case from == c.current && useful:
		c.answeredInTime()
	case from == c.failedOverFrom && sent.at <= c.failedOverAt:
		c.failBack()
	case from != c.current && useful && (isHedge || seemsSilent):
		c.isSilent = seemsSilent
		c.overtakenAt = now
		c.overtakenBy(now, from)
	}
}

// Pace sets the least time from the last batch to the next. Call it after each answer from a
// frontend that offers pacing. A standby sets the pace only while it is the substitute.
func (g *Gateway[T]) Pace(by *Frontend, gap time.Duration) {
	if gap, setsPace := g.choice.obey(by, g.askedAt, gap); setsPace {
		g.queue.Pace(max(gap, g.choice.roster.shield.fallbackGap()))
		g.queue.SetLeastHeld(g.choice.waits.held.least())
	}
}

// Linger sets how long each batch waits after its first request. Call it after Pace. Only the
// current frontend sets it, and not while a substitute takes its batches.
func (g *Gateway[T]) Linger(by *Frontend, linger time.Duration) {
	if g.choice.substitute != nil {
		g.queue.Linger(0)
	} else if by == g.choice.current {
		g.queue.Linger(linger)
	}
}

// IsGathering says that the request which has just been added has not moved the time that Tick
// returned, so that Tick need not be called before that time.
func (g *Gateway[T]) IsGathering() bool { return g.queue.IsGathering() }

// IsLingering says whether the time that Tick returned is that of a lingering batch.
func (g *Gateway[T]) IsLingering() bool { return g.queue.IsLingering() }

// Up says that a session has opened.
func (g *Gateway[T]) Up(f *Frontend) {
	f.state = up
	f.everUp = true
	g.choice.roster.rank()
	if g.choice.current == nil {
		g.choice.moveTo(f)
		g.queue.Restart()
	}
	// A shielded gateway has no member to hedge to, so a new relay may be its only way.
	isAwaited := g.choice.isCovered(g.choice.current) ||
		(g.choice.roster.shield.isUp() && g.retries > 0 && g.choice.sessions.stalled)
	g.choice.takeFirstChoice()
	if isAwaited && !f.member {
		g.queue.Restart()
	}
}

// Down says that a session has ended, or could not be opened.
func (g *Gateway[T]) Down(now time.Duration, f *Frontend) {
	f.state = failed
	g.choice.roster.rank()
	wasCurrent := f == g.choice.current
	g.choice.sessionEnded(now, f)
	if wasCurrent {
		g.queue.Restart() // Whatever was sent on that session will not be answered.
	}
}

// TakeRoster takes a frontend's list of all frontends.
func (g *Gateway[T]) TakeRoster(now time.Duration, listings []Listing) {
	c := &g.choice
	namesLeader := c.roster.merge(now, listings)
	if namesLeader && c.current != nil && (c.balanceDue || !c.madeFirstChoice) {
		c.balanceDue = false
		c.balance(now)
		c.maintainSessions(now)
	}
}

// Review does the periodic work: it opens and closes sessions, and keeps them alive. The owner
// calls it every ReviewEvery, starting at a random time.
func (g *Gateway[T]) Review(now time.Duration) {
	_, waiting := g.queue.RetryAt()
	g.choice.sessions.stalled = waiting && g.retries > 0 && now-g.askedAt > stalledAfter
	g.choice.review(now)
	// A quiet gateway would need minutes to earn the races of one trial, so it gets one a review.
	isQuiet := float64(g.choice.batchesPerS)*tokensPerBatch < 1 && !waiting
	if isQuiet && g.choice.awaitsRaces() {
		g.hedger.tokens = max(g.hedger.tokens, trialReserve)
	}
}

// Current is the frontend that batches go to, or nil while no session is up.
func (g *Gateway[T]) Current() *Frontend { return g.choice.current }

// Stats returns the totals.
func (g *Gateway[T]) Stats() Stats {
	stats := g.stats
	stats.Moves = g.choice.moves
	return stats
}
