package pdapi

// This file spreads stock PD clients over the frontends, and moves them off a bad one.
//
// Such a client sends everything to the address that GetMembers calls the leader. Every frontend
// can serve it, so we may name any of them. The obvious way is to choose afresh in each answer, and
// it fails twice. The client calls GetMembers again whenever it has switched, so it would never
// settle. And when it learns of a switch in the background, it fails the request that it has in
// flight. Hence three rules:
//
//  1. The client calls the members' URLs in sorted order, and believes the first answer. We write
//     the scheme of its frontend in capitals ("HTTP://"), which sorts first. So the client asks
//     that frontend, on the same connection that carries its timestamps.
//  2. A frontend names itself as the leader on a connection that has a timestamp stream.
//  3. To move a client, a frontend ends that stream with "not leader", in the same packet as an
//     answer, so that no request is in flight. It names the destination when the client then asks.
//
// A client applies a new list of URLs before it applies the new leader. In between, it often opens
// another stream to the old frontend, and soon cancels that with a request in flight. So a move
// takes two answers: the first changes only the leader, and the second changes the list.
//
// Every other caller of GetMembers is told the true leader. steerrules.go chooses among frontends,
// and survey.go measures them. journal/stock-steering.md has the options that were rejected.

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

const (
	// discoveryTimeout is the deadline with which PD's Go client looks for the leader. We recognise
	// that call by it: no option changes it, and the client's other calls of GetMembers have a
	// header or a longer deadline.
	discoveryTimeout = time.Second
	// streamWait is how long GetMembers waits for the stream of a client that has just been sent
	// here. The client opens its stream and calls GetMembers at once, and either may arrive first.
	streamWait = 100 * time.Millisecond
	// sameAnswerFor is how long we keep naming the same frontend. A client may make two calls of
	// GetMembers at once, and different answers would make it switch twice.
	sameAnswerFor = 200 * time.Millisecond
	// If a client asks again within retryWindow, we assume that it could not reach the frontend
	// that we named. We then avoid that frontend for the client's host, with exponential backoff
	// from minAvoid to maxAvoid. At most maxAvoided such pairs are remembered.
	retryWindow = 15 * time.Second
	minAvoid    = 20 * time.Second
	maxAvoid    = 10 * time.Minute
	maxAvoided  = 1 << 14

	// reviewStreamsInterval is how often a frontend with stock clients compares itself with others.
	reviewStreamsInterval = 250 * time.Millisecond
	// The first review that finds a better frontend moves 1/firstMoveDivisor of the clients. Each
	// further review in a row moves twice that share. So a little overload moves only a few
	// clients, while a frontend that stays slow soon loses all of them.
	firstMoveDivisor = 8
	// strandedAfter is how many reviews in a row may find that this frontend reaches no leader
	// while others do. It then ends every stream.
	strandedAfter = 2
)

// Steering directs the stock clients of one member or relay.
type Steering struct {
	tsoStreams
	config   SteeringConfig
	surveyor *surveyor
	// failedReviews counts the reviews in a row whose quorum check got no answer.
	failedReviews atomic.Int32
	sent          sentClients
	distances     distances
	greetings     distances

	avoidMu sync.Mutex
	avoided map[hostAndFrontend]avoidance
}

// SteeringConfig describes the process.
type SteeringConfig struct {
	Frontend *frontend.Frontend
	Dialer   port.Dialer
	// Addr returns the address under which other frontends list this one.
	Addr    func() string
	Members func() []string
	// Leader returns the address of the member that leads, if any. By default it is taken from the
	// frontend's list of frontends, which shows an election up to 250 ms late.
	Leader  func() string
	IsRelay bool
	Zone    zone.Name
	// Off disables steering: a member names the true leader, and a relay names itself.
	Off bool
	// TrustsRelays allows clients to be sent to relays in a cluster with TLS. See trustrelays.go.
	TrustsRelays bool
	Unwrapped    *UnwrappedGuard
}

type hostAndFrontend struct{ host, frontend string }

type avoidance struct {
	until  time.Time
	length time.Duration
}

// NewSteering returns a Steering, which moves clients only while Run runs.
func NewSteering(config SteeringConfig) *Steering {
	if config.Leader == nil {
		config.Leader = config.Frontend.Leader
	}
	s := &Steering{config: config, avoided: map[hostAndFrontend]avoidance{}}
	s.unwrapped = config.Unwrapped
	s.surveyor = newSurveyor(config, &s.tsoStreams)
	return s
}

// Condition serves ConditionPattern.
func (s *Steering) Condition() http.Handler { return s.surveyor }

// stockConn is what is known of the client on one connection.
type stockConn struct {
	host string
	// needsMember is set for an admin, who has more rights than a relay could forward calls with.
	needsMember bool
	// roundTrip is zero if it is not known. Only Run uses consideredAt (distance.go).
	roundTrip    time.Duration
	consideredAt time.Time

	mu sync.Mutex
	// discovers means that the client has looked for the leader here. So it follows GetMembers, and
	// can be moved.
	discovers bool
	// seededAt is when the client greeted this address as one that it was configured with, which it
	// does only as it starts. It is zero if the client was sent here, or has connected again.
	seededAt time.Time
	// streams counts the timestamp streams that have not been ended.
	streams int
	// lostStream means that a stream has ended since the client last called GetMembers.
	lostStream bool
	// destination is set when a stream is ended to move the client, until the client has asked.
	destination string
	// named is the frontend to which the client was last sent, at namedAt.
	named   string
	namedAt time.Time
}

type stockConnKey struct{}

func stockConnOf(ctx context.Context) *stockConn {
	values := port.ConnValues(ctx)
	if found, ok := values.Load(stockConnKey{}); ok {
		return found.(*stockConn)
	}
	conn := &stockConn{roundTrip: port.RoundTripOf(ctx)}
	conn.needsMember = !trust.CallerFrom(ctx).Is(trust.Gateway)
	if from, ok := peer.FromContext(ctx); ok {
		conn.host, _, _ = net.SplitHostPort(from.Addr.String())
	}
	found, _ := values.LoadOrStore(stockConnKey{}, conn)
	return found.(*stockConn)
}

func (c *stockConn) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// beginMove says whether the client is about to be told, for the first time, to go from here to the
// named frontend. If so, its next call gets the same frontend, however late that call comes.
func (c *stockConn) beginMove(here, named string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	begins := c.lostStream && named != here
	c.lostStream = false
	if begins {
		c.destination = named
	}
	return begins
}

func (c *stockConn) hasStream() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.streams > 0
}

func (c *stockConn) awaitStream() bool {
	const steps = 20
	for i := 0; i < steps && !c.hasStream(); i++ {
		time.Sleep(streamWait / steps)
	}
	return c.hasStream()
}

// isDiscovery recognises the call by which PD's Go client looks for the leader, if that client is
// to be steered. With TLS a gateway is, and at a member an admin too.
func (s *Steering) isDiscovery(ctx context.Context, r *pdpb.GetMembersRequest) bool {
	caller := trust.CallerFrom(ctx)
	isSteered := caller.Is(trust.Gateway) || (caller.Is(trust.Admin) && !s.config.IsRelay)
	return isSteered && isLeaderSearch(ctx, r)
}

// isLeaderSearch is isDiscovery for a caller of any role.
func isLeaderSearch(ctx context.Context, r *pdpb.GetMembersRequest) bool {
	deadline, hasDeadline := ctx.Deadline()
	agent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " ")
	isGo := strings.Contains(agent, "grpc-go") && !strings.HasPrefix(agent, port.UserAgent)
	hasShortDeadline := hasDeadline && time.Until(deadline) <= discoveryTimeout
	return isGo && r.GetHeader() == nil && hasShortDeadline
}

// isGreeting recognises the call of GetMembers by which a starting client learns the cluster's ID.
func (s *Steering) isGreeting(ctx context.Context, r *pdpb.GetMembersRequest) bool {
	return r.GetHeader() == nil && !s.isDiscovery(ctx, r)
}

// steer answers GetMembers. It returns nil if the caller is not steered, or no frontend serves.
func (s *Steering) steer(ctx context.Context, r *pdpb.GetMembersRequest) *pdpb.GetMembersResponse {
	if s.config.Off || !s.isDiscovery(ctx, r) {
		return nil
	}
	conn := stockConnOf(ctx)
	s.distances.note(time.Now(), conn.host, conn.roundTrip)
	addr := s.frontendFor(ctx, conn)
	if addr == "" {
		return nil
	}
	answer := s.answerSteeringTo(addr)
	if here := dialledAddr(ctx); conn.beginMove(here, addr) {
		answer.Members = s.answerSteeringTo(here).Members
	}
	if s.config.IsRelay {
		for _, relay := range s.spareRelays(ctx) {
			spare := memberAt(s.config.Dialer.Identity.Scheme(), relay)
			answer.Members = append(answer.Members, spare)
		}
	}
	// Give every member the leader's ID. Each second, the client makes a health check of every
	// member with another ID, which from 2,500 clients would be 2,500 calls a second at each. It
	// still keeps their URLs, for when its frontend dies.
	for _, member := range answer.Members {
		member.MemberId = answer.Leader.MemberId
	}
	return answer
}

// dialledAddr is this frontend's address as the client wrote it. Any other spelling would look to
// the client like another leader.
func dialledAddr(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, ":authority"), "")
}

// frontendFor returns the frontend to name to a client, or "" if none serves.
func (s *Steering) frontendFor(ctx context.Context, conn *stockConn) string {
	var isSeed bool
	var promised string
	conn.locked(func() {
		conn.discovers = true
		isSeed = !conn.seededAt.IsZero()
		if conn.destination != "" {
			conn.named = conn.destination
			conn.namedAt = time.Now()
			conn.destination = ""
		}
		if time.Since(conn.namedAt) < sameAnswerFor {
			promised = conn.named
		}
	})
	// A short election must not move a client, but a frontend that is cut off must not keep one.
	mayKeep := s.failedReviews.Load() <= strandedAfter
	switch {
	case conn.hasStream() && mayKeep:
		return dialledAddr(ctx)
	case promised != "":
		return promised
	case s.wouldKeep(conn, isSeed) && s.surveyor.resultOf(s.config.Addr(), true).serves:
		return dialledAddr(ctx)
	case !isSeed && mayKeep && !s.leaving.Load() && conn.awaitStream():
		return dialledAddr(ctx)
	}
	return s.assign(conn, isSeed)
}

// wouldKeep says whether a client without a stream should stay here. A relay keeps any client. A
// member keeps only one that was sent here, and only if there is no relay to send it to.
func (s *Steering) wouldKeep(conn *stockConn, isSeed bool) bool {
	isRelay := func(listed fastlane.Frontend) bool { return listed.Flags&fastlane.IsMember == 0 }
	hasRelay := !conn.needsMember && slices.ContainsFunc(s.surveyor.candidates(), isRelay)
	isRightKind := s.config.IsRelay || (!isSeed && !hasRelay)
	return isRightKind && !s.leaving.Load()
}

// assign chooses a frontend for a client that has none.
func (s *Steering) assign(conn *stockConn, isSeed bool) string {
	var last string
	var isNew bool
	var seededAt time.Time
	conn.locked(func() {
		seededAt = conn.seededAt
		isNew = isSeed && conn.namedAt.IsZero()
		if time.Since(conn.namedAt) < retryWindow {
			last = conn.named
		}
	})
	if last != "" && last != s.config.Addr() {
		result := s.surveyor.resultOf(last, false)
		if result.serves && result.Uptime > settledAfter {
			s.avoid(conn.host, last)
		}
	}
	mayUse := func(addr string) bool {
		isLeaving := addr == s.config.Addr() && s.leaving.Load()
		return !isLeaving && s.maySend(conn, addr)
	}
	serving := s.surveyor.survey(s.config.Addr(), mayUse)
	if len(serving) == 0 {
		return ""
	}
	if isNew && s.count() == 0 {
		serving = withLeader(serving, s.config.Leader(), mayUse)
	}
	if isNew {
		s.sent.count(time.Now(), serving)
		serving = s.reachedBy(conn.host, serving)
	}
	serving = dialable(serving, s.config.Addr(), seededAt)
	if !shortlist(serving)[0].isRelay && s.avoidsAny(conn.host) {
		// The client's host has failed to reach some frontend, and only this member knows that.
		// Another member might send it back there, so keep it here.
		serving = prefer(prefer(serving, func(f candidate) bool { return !f.isRelay }),
			func(f candidate) bool { return f.addr == s.config.Addr() })
	}
	chosen := s.sent.choose(time.Now(), serving)
	conn.locked(func() {
		conn.named = chosen
		conn.namedAt = time.Now()
	})
	return chosen
}

// withLeader adds the leader if the survey has missed it, because it is not listed yet or was slow
// to answer. That is safe to assume: the other frontends could not serve unless the leader worked,
// and the leader cannot be crowded while no client has overflowed to this frontend.
func withLeader(serving []candidate, leader string, mayUse func(addr string) bool) []candidate {
	isListed := slices.ContainsFunc(serving, func(f candidate) bool { return f.addr == leader })
	if isListed || leader == "" || !mayUse(leader) {
		return serving
	}
	unknown := condition{WorstWait: surveyTimeout, Uptime: settledAfter}
	return append(serving, candidate{addr: leader, isLeader: true, condition: unknown})
}

// avoid records that a host has failed to reach a frontend that is serving.
func (s *Steering) avoid(host, addr string) {
	s.avoidMu.Lock()
	defer s.avoidMu.Unlock()
	key := hostAndFrontend{host, addr}
	old := s.avoided[key]
	if time.Now().Before(old.until) {
		return
	}
	if time.Since(old.until) > maxAvoid {
		old.length = 0
	}
	if len(s.avoided) >= maxAvoided {
		clear(s.avoided)
	}
	length := min(max(2*old.length, minAvoid), maxAvoid)
	s.avoided[key] = avoidance{until: time.Now().Add(length), length: length}
	slog.Info("a stock client did not reach its frontend", "host", host, "frontend", addr)
}

func (s *Steering) avoids(host, addr string) bool {
	s.avoidMu.Lock()
	defer s.avoidMu.Unlock()
	return time.Now().Before(s.avoided[hostAndFrontend{host, addr}].until)
}

func (s *Steering) avoidsAny(host string) bool {
	avoids := func(listed fastlane.Frontend) bool { return s.avoids(host, listed.Addr) }
	return slices.ContainsFunc(s.config.Frontend.Frontends(), avoids)
}

// maySend is false for a frontend that the client's host has failed to reach, for one that listens
// only on the loopback interface of what is probably another machine, and for a relay if the client
// needs a member.
func (s *Steering) maySend(conn *stockConn, addr string) bool {
	if conn.needsMember && !slices.Contains(s.config.Members(), addr) {
		return false
	}
	frontendHost, _, _ := net.SplitHostPort(addr)
	return (isLoopback(conn.host) || !isLoopback(frontendHost)) && !s.avoids(conn.host, addr)
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// answerNaming makes an answer that calls addr the leader. It lists the true members too, so that
// the client has somewhere to ask if that frontend dies.
func (s *Steering) answerNaming(addr string) *pdpb.GetMembersResponse {
	scheme := s.config.Dialer.Identity.Scheme()
	chosen := memberAt(strings.ToUpper(scheme), addr)
	answer := &pdpb.GetMembersResponse{
		Header:  &pdpb.ResponseHeader{ClusterId: s.config.Frontend.Cluster()},
		Leader:  chosen,
		Members: []*pdpb.Member{chosen},
	}
	for _, member := range s.config.Members() {
		if member != addr {
			answer.Members = append(answer.Members, memberAt(scheme, member))
		}
	}
	return answer
}

// answerSteeringTo is answerNaming for PD's Go client, with the cluster in the frontend's URL.
func (s *Steering) answerSteeringTo(addr string) *pdpb.GetMembersResponse {
	answer := s.answerNaming(addr)
	scheme := strings.ToUpper(s.config.Dialer.Identity.Scheme())
	// The leader is also the first member.
	answer.Leader.ClientUrls = []string{urlInCluster(scheme, answer.Header.ClusterId, addr)}
	return answer
}

func memberAt(scheme, addr string) *pdpb.Member {
	urls := []string{scheme + "://" + addr}
	return &pdpb.Member{Name: addr, MemberId: uint64(leadership.IDOf(addr)), ClientUrls: urls}
}

// Run moves stock clients to better frontends, and follows the setting that admits unwrapped ones,
// until ctx ends.
func (s *Steering) Run(ctx context.Context) {
	go s.unwrapped.follow(ctx)
	ticker := time.NewTicker(reviewStreamsInterval)
	defer ticker.Stop()
	var review streamReview
	for !s.config.Off {
		select {
		case <-ticker.C:
			s.reviewStreams(&review)
		case <-ctx.Done():
			return
		}
	}
}

// streamReview counts the reviews in a row that had the same finding.
type streamReview struct{ moved, stranded int }

// reviewStreams compares this frontend with the others. It moves some clients if another is clearly
// better, and ends all streams if only this one reaches no leader.
func (s *Steering) reviewStreams(inRow *streamReview) {
	before := *inRow
	*inRow = streamReview{}
	streams := s.movable()
	if len(streams) == 0 || s.leaving.Load() {
		s.failedReviews.Store(0)
		return
	}
	others := s.surveyor.survey("", func(addr string) bool { return addr != s.config.Addr() })
	// Measure ourselves last. If we went first, an election that ended between the two steps would
	// make it look as if only this frontend had no leader.
	own := s.surveyor.refresh(s.config.Addr(), true)
	if !own.serves {
		s.failedReviews.Add(1)
		if len(others) > 0 {
			inRow.stranded = before.stranded + 1
		}
		if inRow.stranded >= strandedAfter {
			slog.Warn("other frontends reach a leader, so stock clients are sent away")
			for _, stream := range streams {
				stream.end()
			}
		}
		return
	}
	s.failedReviews.Store(0)
	self := candidate{
		addr: s.config.Addr(), zone: s.config.Zone, isRelay: s.config.IsRelay,
		condition: own.condition,
	}
	better := destinations(self, others)
	// The best wait is zero until a few have been measured.
	if len(better) == 0 && own.BestWait > 0 {
		s.moveDistantClients(self, others)
	}
	doublings := min(before.moved, firstMoveDivisor)
	quota := 1 + (len(streams)<<doublings)/firstMoveDivisor
	if len(better) > 0 && before.moved == 0 {
		slog.Info("moving stock clients to a better frontend", "wait", own.BestWait,
			"to", better[0].addr, "wait_there", better[0].WorstWait)
	}
	for _, stream := range streams {
		mayReach := func(f candidate) bool { return s.maySend(stream.conn, f.addr) }
		reachable := keep(better, mayReach)
		if quota > 0 && len(reachable) > 0 {
			quota--
			inRow.moved = before.moved + 1
			stream.moveTo(pick(reachable).addr)
		}
	}
}
