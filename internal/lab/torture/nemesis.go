package torture

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// underFire is how long storage nodes are left to recover while the members are still attacked and steps still
// forged. Their liveness is judged only once both have stopped.
const underFire = 10 * time.Second

// fault is one thing that goes wrong. It stays in force until its round is mended.
type fault struct {
	name   string
	inject func(*round)
	// alone gives the fault a round to itself, because it starts from a healthy cluster and judges the outcome.
	alone bool
}

// nemesis attacks one part of the cluster in rounds: up to three overlapping faults, a wait, the mending of
// them all, and then a check that the part has recovered by itself.
type nemesis struct {
	*run
	stream uint64 // sets its random numbers apart from the other nemesis's
	nodes  []*cluster.Node
	faults []fault
	// victim chooses the node that a fault strikes.
	victim func(*round) *cluster.Node
	// mayLose says whether a node may lose its state on top of those that already have in this round.
	mayLose func(n *cluster.Node, lost []*cluster.Node) bool
	// recovered says what is still wrong, counting only requests sent after the given time.
	recovered func(ctx context.Context, since time.Duration) error
	// calm bounds the quiet time after each round.
	calm time.Duration
	// attacksGroup makes each round hold the truce.
	attacksGroup bool
}

// round is the faults that are in force together.
type round struct {
	*nemesis
	*rand.Rand
	ctx context.Context

	lost    []*cluster.Node // have an empty or old disk
	skewed  []*cluster.Node // have a wrong wall clock
	mayExit []*cluster.Node // have a disk that no process can be expected to run on
	cuts    [][2][]*cluster.Node
}

func (n *nemesis) attack(ctx context.Context) {
	faults := slices.DeleteFunc(slices.Clone(n.faults), func(f fault) bool {
		return len(n.Faults) > 0 && !slices.Contains(n.Faults, f.name)
	})
	// Faults are dealt from a shuffled deck, so that even a short run meets most of them.
	shuffle := rand.New(rand.NewPCG(n.Seed, n.stream))
	var deck []fault
	n.newRound(ctx, shuffle).awaitRecovery()
	for len(faults) > 0 && n.history.Now() < n.Duration && ctx.Err() == nil && n.history.Summary().Violations == 0 {
		if len(deck) == 0 {
			deck = slices.Clone(faults)
			shuffle.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		together := 1
		for most := min(1+shuffle.IntN(3), len(deck)); together < most && !deck[0].alone && !deck[together].alone; {
			together++
		}
		r := n.newRound(ctx, shuffle)
		r.play(deck[:together])
		r.wait(n.calm/4, n.calm)
		deck = deck[together:]
	}
}

// newRound gives the round its own random numbers, so that what it finds cannot change the rounds after it.
func (n *nemesis) newRound(ctx context.Context, from *rand.Rand) *round {
	return &round{nemesis: n, Rand: rand.New(rand.NewPCG(from.Uint64(), 0)), ctx: ctx}
}

func (r *round) play(faults []fault) {
	if r.attacksGroup {
		r.truce.Lock()
		defer r.truce.Unlock()
	}
	for _, f := range faults {
		r.countFault(f.name)
		f.inject(r)
		r.wait(time.Millisecond, time.Second)
	}
	r.wait(100*time.Millisecond, 3*time.Second)
	r.mend()
	r.awaitRecovery()
}

func (r *round) mend() {
	r.note("mend %s", names(r.nodes))
	r.heal()
	for _, n := range r.shuffled(r.nodes) {
		r.checkAlive(n)
		n.Host.MendDisk()
		n.Host.StartClocks()
		n.Host.SetWall(0)
		r.must(n.Revive())
	}
}

func (r *round) awaitRecovery() {
	since := r.history.Now()
	recovered := func(ctx context.Context) error {
		for _, n := range r.nodes {
			if !r.checkAlive(n) {
				return nil // The run is over.
			}
			r.must(n.Start())
		}
		return r.recovered(ctx, since)
	}
	if !r.attacksGroup {
		// Half the time there is no such trial, for a forged step can also free a range that is stuck.
		if r.heads() && r.await(underFire, recovered) == nil {
			return
		}
		defer r.storage.ceasefire()()
	}
	r.awaitUntil(recovered)
}

// awaitUntil is the check of liveness. It reports the commonest complaint, since the last may be a passing one.
func (r *round) awaitUntil(done func(context.Context) error) {
	complaints := map[string]int{}
	var commonest string
	tries := 0
	err := r.await(patience, func(ctx context.Context) error {
		err := done(ctx)
		if tries++; err != nil {
			if complaints[err.Error()]++; complaints[err.Error()] > complaints[commonest] {
				commonest = err.Error()
			}
		}
		return err
	})
	if err != nil && r.ctx.Err() == nil {
		r.history.Violate("liveness", "at %.2fs, after waiting %v, %d of %d tries found: %s",
			r.history.Now().Seconds(), patience, complaints[commonest], tries, commonest)
	}
}

func (r *round) await(limit time.Duration, done func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	return cluster.Await(ctx, func() error { return done(ctx) })
}

// checkAlive reports a process that has exited with no excuse.
func (r *round) checkAlive(n *cluster.Node) bool {
	err := n.Crash()
	if err == nil || slices.Contains(r.mayExit, n) {
		return true
	}
	r.history.Violate("crash", "%v", err)
	return false
}

func (r *round) cut(from, to []*cluster.Node) {
	cluster.Cut(from, to)
	r.cuts = append(r.cuts, [2][]*cluster.Node{from, to})
}

// isolate cuts a side off from every other node, both ways.
func (r *round) isolate(side ...*cluster.Node) {
	rest := cluster.Except(r.cluster.Nodes(), side...)
	r.cut(side, rest)
	r.cut(rest, side)
}

func (r *round) heal() {
	for _, cut := range r.cuts {
		cluster.Rejoin(cut[0], cut[1])
	}
	r.cuts = nil
}

// must fails the run if a fault could not be carried out, for it would prove less than it claims.
func (r *round) must(err error) {
	if err != nil {
		r.history.Violate("lab", "%v", err)
	}
}

// between draws a duration. Short ones are the likelier, since that is where the races are.
func (r *round) between(least, most time.Duration) time.Duration {
	return least + time.Duration(float64(most-least)*r.Float64()*r.Float64())
}

func (r *round) wait(least, most time.Duration) { machine.Sleep(r.ctx, r.between(least, most)) }

func (r *round) heads() bool { return r.IntN(2) == 0 }

func (r *round) oneOf(nodes []*cluster.Node) *cluster.Node { return nodes[r.IntN(len(nodes))] }

func (r *round) shuffled(nodes []*cluster.Node) []*cluster.Node {
	nodes = slices.Clone(nodes)
	r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// peers lists the other nodes of n's kind that this nemesis attacks, in random order.
func (r *round) peers(n *cluster.Node) []*cluster.Node { return r.shuffled(cluster.Except(r.nodes, n)) }

func namesOf(nodes []*cluster.Node) []string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func names(nodes []*cluster.Node) string { return strings.Join(namesOf(nodes), " ") }
