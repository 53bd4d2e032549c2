// Package hostile plays an attacker who holds a valid certificate of a gateway, a relay or a
// storage node, and uses it to do harm.
//
// An attack ignores refusals, since being refused is what should happen. It is for the caller to
// judge whether honest clients suffered. Wherever the honest code would keep an attack from lying,
// the attack writes the protocol's bytes itself. The attacks keep away from the workloads' keys: a
// gateway is allowed to write any key, so overwriting those would prove nothing.
package hostile

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// retryPause keeps a refused attack from spinning.
	retryPause = 20 * time.Millisecond
	// maxBuildUp bounds the wait for an attack to reach its full size.
	maxBuildUp = time.Minute
)

// Attack is one way to misuse a certificate. Each draws its variation from the Peer's random
// numbers.
type Attack struct {
	Name        string
	Role        trust.Role
	NeedsStores bool
	// start begins the attack, which goes on in the Peer's goroutines, and describes its variation.
	start func(*Peer) (variation string)
}

// Attacks lists them all.
var Attacks = []Attack{
	{"greedy-gateway", trust.Gateway, false, (*Peer).takeAllTimestamps},
	{"hoarding-gateway", trust.Gateway, false, (*Peer).hoard},
	{"trespassing-gateway", trust.Gateway, false, (*Peer).trespass},
	{"giant-write", trust.Gateway, true, (*Peer).writeGiants},
	{"invented-timestamp", trust.Gateway, true, (*Peer).inventTimestamps},
	{"greedy-relay", trust.Relay, false, (*Peer).pollGreedily},
	{"lying-relay", trust.Relay, false, (*Peer).announceFalsely},
	{"false-timestamps", trust.Relay, false, (*Peer).answerFalsely},
	{"hoarding-relay", trust.Relay, false, (*Peer).hoard},
	{"trespassing-relay", trust.Relay, false, (*Peer).trespass},
	{"false-handshake", trust.Store, true, (*Peer).claimDisksAreOld},
	{"false-messages", trust.Store, true, (*Peer).forgeMessages},
	{"false-report", trust.Store, true, (*Peer).reportFalsely},
	{"false-registration", trust.Store, true, (*Peer).registerFalsely},
	{"hoarding-store", trust.Store, false, (*Peer).hoard},
	{"trespassing-store", trust.Store, false, (*Peer).trespass},
}

// Target is what an attacker knows of a cluster. Its certificate would let it find all of this out.
type Target struct {
	Cluster         uint64
	Leader          string
	Members, Relays []string
	Stores          []*metapb.Store
	Ranges          []*pdpb.Region
	// TunnelsHonestly makes a Relay lead its tunnels to the members, and not to itself.
	TunnelsHonestly bool
	// AsContact, if it is set, makes a Relay take applications.
	AsContact ContactLie
	// OwnIP is where the cluster's nodes can call the attacker.
	OwnIP string
	// Lure runs honest gateways that prefer the frontend at addr. It returns when ctx ends.
	Lure func(ctx context.Context, addr string)
}

// Peer is one attacker during one attack.
type Peer struct {
	Target
	dialer port.Dialer
	// random is used only by Attack.start, and never by the goroutines that it leaves running. It
	// is not safe for concurrent use, and the seed must fix what is drawn from it.
	random  *rand.Rand
	ctx     context.Context
	running sync.WaitGroup
	// building counts the parts of the attack that are not yet in place.
	building sync.WaitGroup
	// begun ends the wait for the first act.
	begun func()

	mu       sync.Mutex
	breaches []error
	acts     int
}

// Outcome is what the attacker itself observed.
type Outcome struct {
	// Acts counts the harmful requests and messages that it got as far as sending.
	Acts int
	// Breach lists the calls that were accepted although the attacker's role forbids them. It is
	// nil if there were none.
	Breach error
}

// Start begins the attack, with the dialer's certificate, and waits until it has reached its full
// size, which takes longer on a slow machine. It returns a description of the variation that was
// drawn, and a function that ends the attack and waits for its goroutines.
func (a Attack) Start(
	ctx context.Context, target Target, dialer port.Dialer, random *rand.Rand,
) (variation string, stop func() Outcome) {
	ctx, cancel := context.WithCancel(ctx)
	p := &Peer{Target: target, dialer: dialer, random: random, ctx: ctx}
	p.begun = p.buildUp()
	variation = a.start(p)
	building, built := context.WithTimeout(ctx, maxBuildUp)
	go func() {
		p.building.Wait()
		built()
	}()
	<-building.Done()
	return variation, func() Outcome {
		cancel()
		p.running.Wait()
		return Outcome{p.acts, errors.Join(p.breaches...)}
	}
}

// buildUp makes Attack.Start wait until done has been called, or the attack has ended. Calls after
// the first do nothing.
func (p *Peer) buildUp() (done func()) {
	p.building.Add(1)
	done = sync.OnceFunc(p.building.Done)
	context.AfterFunc(p.ctx, done)
	return done
}

func (p *Peer) acted() {
	p.begun()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.acts++
}

func (p *Peer) breach(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.breaches = append(p.breaches, err)
}

// repeat calls act in a goroutine of its own until the attack ends, with a pause between calls.
func (p *Peer) repeat(pause time.Duration, act func(random *rand.Rand)) {
	random := rand.New(rand.NewPCG(p.random.Uint64(), 0))
	p.running.Go(func() {
		for p.ctx.Err() == nil {
			act(random)
			machine.Sleep(p.ctx, pause)
		}
	})
}

// grpc opens a connection that is closed when the attack ends.
func (p *Peer) grpc(addr string) *grpc.ClientConn {
	conn, err := p.dialer.GRPC(addr)
	if err != nil {
		panic(err) // Nothing is dialled yet, so only contradictory options can fail.
	}
	context.AfterFunc(p.ctx, func() { conn.Close() })
	return conn
}

func (p *Peer) header() *pdpb.RequestHeader { return &pdpb.RequestHeader{ClusterId: p.Cluster} }

func (p *Peer) frontends() []string { return slices.Concat(p.Members, p.Relays) }

func (p *Peer) everyone() []string {
	addrs := p.frontends()
	for _, store := range p.Stores {
		addrs = append(addrs, store.Address)
	}
	return addrs
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func randomBytes(random *rand.Rand, most int) []byte {
	junk := make([]byte, random.IntN(most+1))
	for i := range junk {
		junk[i] = byte(random.Uint32())
	}
	return junk
}
