package bancheck

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

const (
	// lateProbe is how long a finished answer waits for probes before the coordinator is asked too.
	// It is meant to exceed the difference between two round trips within a region, and was not
	// tuned.
	lateProbe = 5 * time.Millisecond
	// probeAgain is how soon a probe that may have been lost is repeated.
	probeAgain = 200 * time.Millisecond
	// Timeout is how long an answer is held back before the client is told to try again.
	Timeout = 2 * time.Second
)

// Config is what a gate needs of its node.
type Config struct {
	Self uint64
	// Now is the steady clock.
	Now func() time.Duration
	// Send sends a probe. The other node's answer goes to NoteProbed.
	Send func(to, number uint64)
	// Stopped is closed when the node ends.
	Stopped <-chan struct{}
}

// Gate collects the evidence that this node has not been given up. It is safe for concurrent use,
// except where a method is said to be for the node's loop.
//
// Each probe and each call has a serial number, and a request notes the last one used when it
// arrives. An answer with a higher number is thus to something that was sent after that arrival.
// A probe carries a nonce in place of its serial number.
type Gate struct {
	self    uint64
	now     func() time.Duration
	send    func(to, number uint64)
	stopped <-chan struct{}
	lease   lease
	serial  atomic.Uint64
	probes  nonce.Ledger
	// due is the nodes to be probed at the end of the iteration. Only the loop uses it.
	due        map[uint64]bool
	callWanted chan struct{}

	mu          sync.Mutex
	peers       map[uint64]*evidence
	coordinator evidence
	// anyPeer rises at every answer to a probe.
	anyPeer evidence
	// wantedAbove is the latest arrival for which the coordinator's word is wanted.
	wantedAbove uint64
	witnesses   witnesses
	outsiders   outsiders
}

// New returns a gate that has no lease yet.
func New(c Config) *Gate {
	g := &Gate{
		self: c.Self, now: c.Now, send: c.Send, stopped: c.Stopped,
		due: map[uint64]bool{}, callWanted: make(chan struct{}, 1), peers: map[uint64]*evidence{},
	}
	g.serial.Store(1) // An arrival of 0 is that of a check which needs no evidence.
	g.witnesses.accountedIn = map[uint64]uint64{}
	return g
}

// Round says how a majority of the node's notaries has answered a probe that was sent after a
// request arrived. Unless it has vouched, changed is closed when the result may have changed.
type Round func() (_ Verdict, changed <-chan struct{})

// Verdict is the outcome of a Round so far.
type Verdict int

// A notary vouches if it has answered under a serving lease, and with a disk that is verified.
const (
	Unanswered Verdict = iota
	Answered
	Vouched
)

// Request is what the gate must know of a request.
type Request struct {
	// Millis is the latest time of the oracle that it carries, or 0 if it has no timestamp.
	Millis  int64
	IsWrite bool
	// Round is nil if the node has no notaries.
	Round Round
}

// Check is one request's ban check. Its zero value needs no evidence.
type Check struct {
	Request
	// arrival is the last serial number that had been used when the request arrived.
	arrival uint64
}

// Begin is for the loop, when a request arrives, so that the evidence is gathered while the request
// is being served. isWhole says that every node of the range is thought to be alive.
func (g *Gate) Begin(request Request, region *metapb.Region, isWhole bool) Check {
	check := Check{request, g.serial.Load()}
	for _, p := range region.Peers {
		if p.StoreId != g.self {
			g.ProbeSoon(p.StoreId)
		}
	}
	switch {
	case !g.leaseCovers(request):
		g.wantCoordinator(check.arrival)
	case request.Round == nil:
		g.beginWithoutNotaries(check, region, isWhole)
	}
	return check
}

// Await holds a finished answer back until the evidence is in, and returns false if it gives up.
// region is the range as it was when the answer was made: by then the leader has applied every
// change of replicas that was committed before the request arrived.
func (g *Gate) Await(ctx context.Context, check Check, region *metapb.Region) bool {
	lacks, ok := g.judge(check, region)
	if ok {
		return true
	}
	timer := time.NewTimer(lateProbe)
	defer timer.Stop()
	for waited := lateProbe; !ok; lacks, ok = g.judge(check, region) {
		select {
		case <-lacks.round:
		case <-lacks.peers:
		case <-lacks.coordinator:
		case <-timer.C:
			if waited > Timeout {
				return false
			}
			if lacks.coordinator != nil {
				g.wantCoordinator(check.arrival)
			}
			if lacks.peers != nil && waited > lateProbe {
				g.probeAgain(check, region)
			}
			timer.Reset(probeAgain)
			waited += probeAgain
		case <-ctx.Done():
			return false
		case <-g.stopped:
			return false
		}
	}
	return true
}

// lacking has a channel for each source whose answer could let a request pass.
type lacking struct{ round, peers, coordinator <-chan struct{} }

func (g *Gate) judge(check Check, region *metapb.Region) (_ lacking, ok bool) {
	if check.arrival == 0 {
		return lacking{}, true
	}
	verdict := Vouched
	var round <-chan struct{}
	if check.Round != nil {
		verdict, round = check.Round()
	}
	if verdict == Unanswered {
		return lacking{round: round}, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	isAwaited := func(p *metapb.Peer) bool { return !g.isAccountedFor(p.StoreId) }
	switch isConfirmed := g.coordinator.covers(check.arrival); {
	case !isConfirmed && !g.leaseCovers(check.Request):
		return lacking{coordinator: g.coordinator.whenRaised()}, false
	case !isConfirmed && verdict != Vouched:
		return lacking{round: round, coordinator: g.coordinator.whenRaised()}, false
	case !isConfirmed && !g.haveAnswered(check, region):
		return lacking{nil, g.anyPeer.whenRaised(), g.coordinator.whenRaised()}, false
	case slices.ContainsFunc(region.Peers, isAwaited), len(g.awaitedByAll()) > 0:
		return lacking{peers: g.anyPeer.whenRaised()}, false
	}
	return lacking{}, true
}

// haveAnswered says whether enough other nodes have answered. It needs g.mu to be held.
func (g *Gate) haveAnswered(check Check, region *metapb.Region) bool {
	if check.Round == nil {
		return g.haveAnsweredWithoutNotaries(check, region)
	}
	hasAnswered := func(p *metapb.Peer) bool { return g.hasAnswered(p.StoreId, check) }
	return rangedesc.Descriptor{Region: region}.Majority(hasAnswered)
}

// hasAnswered needs g.mu to be held.
func (g *Gate) hasAnswered(node uint64, check Check) bool {
	return node == g.self || g.peer(node).covers(check.arrival)
}

func (g *Gate) probeAgain(check Check, region *metapb.Region) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range region.Peers {
		if !g.hasAnswered(p.StoreId, check) {
			g.probe(p.StoreId)
		}
	}
	if check.Round == nil {
		g.askOutsiders(check, region, g.probe)
	}
}
