package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// recoveryUnderAttack is how long storage nodes are given to recover while the members are still
// being attacked and commands are still being forged. Failing to recover in that time is no
// violation: liveness is judged only once both have been paused.
const recoveryUnderAttack = 10 * time.Second

// fault is one thing that goes wrong. It stays in force until its round is mended.
type fault struct {
	name   string
	inject func(*round)
	// alone gives the fault a round to itself, because it starts from a healthy cluster and judges
	// the outcome.
	alone bool
	// needsHold makes the fault's round hold its faults for a long time, because the fault shows
	// little until the system's timers have fired. See longfaults.go.
	needsHold bool
	// needsStores and needsTLS keep the fault out of runs in which it would mean nothing.
	needsStores, needsTLS bool
	// needsNetwork is for an ordinary fault that acts on real packets, or on the name server.
	needsNetwork bool
	needsZones   bool
}

// nemesis attacks one part of the cluster in rounds. A round injects up to three overlapping
// faults, waits, mends them all, and then checks that the part has recovered by itself.
type nemesis struct {
	*run
	stream uint64 // sets its random numbers apart from the other nemesis's
	nodes  []*cluster.Node
	faults []fault
	// victim chooses the node that a fault strikes.
	victim func(*round) *cluster.Node
	// mayLose reports whether n may lose its state, given the nodes that have already lost theirs
	// in this round.
	mayLose func(n *cluster.Node, lost []*cluster.Node) bool
	// recovered returns an error that says what is still wrong, or nil. It counts only requests
	// that were sent after since.
	recovered func(ctx context.Context, since time.Duration) error
	// maxQuietTime bounds the pause after each round.
	maxQuietTime time.Duration
	// attacksGroup is set for the members' nemesis. Each of its rounds holds membersMu.
	attacksGroup bool
}

// round is the faults that are in force together.
type round struct {
	*nemesis
	*rand.Rand
	ctx context.Context

	lost    []*cluster.Node // have an empty or old disk
	skewed  []*cluster.Node // have a wrong wall clock
	mayExit []*cluster.Node // have a disk that no process can run on, or were replaced
	cuts    [][2][]*cluster.Node
	// hasGivenUpMembers says that a command was told that the silent members' disks are lost.
	hasGivenUpMembers atomic.Bool

	undos  []func() // run first when the round is mended
	checks []func() // run once it has recovered
}

// attack plays rounds until the duration is over, the context ends, or a violation is found.
func (n *nemesis) attack(ctx context.Context) {
	faults := slices.DeleteFunc(slices.Clone(n.faults), func(f fault) bool {
		return !n.draws(f.name) || !n.suits(f)
	})
	// Faults are dealt from a shuffled deck, so that even a short run meets most of them.
	shuffle := rand.New(rand.NewPCG(n.Seed, n.stream))
	var deck []fault
	n.newRound(ctx, shuffle).awaitRecovery()
	for played := 0; len(faults) > 0 && ctx.Err() == nil && !n.failed(); played++ {
		// On a slow machine the start can take the whole duration, and a run without a fault would
		// pass whatever the system does.
		if played > 0 && n.history.Now() >= n.Duration {
			return
		}
		if len(deck) == 0 {
			deck = slices.Clone(faults)
			shuffle.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		together := 1
		most := min(1+shuffle.IntN(3), len(deck))
		for together < most && !deck[0].alone && !deck[together].alone {
			together++
		}
		r := n.newRound(ctx, shuffle)
		r.play(deck[:together])
		r.wait(n.maxQuietTime/4, n.maxQuietTime)
		deck = deck[together:]
		if n.Once && len(deck) == 0 {
			return
		}
	}
}

// newRound gives the round a random number generator of its own. How many numbers a round draws
// depends on timing, and this keeps that from changing the rounds after it.
func (n *nemesis) newRound(ctx context.Context, from *rand.Rand) *round {
	return &round{nemesis: n, Rand: rand.New(rand.NewPCG(from.Uint64(), 0)), ctx: ctx}
}

func (r *round) play(faults []fault) {
	if r.attacksGroup {
		r.membersMu.Lock()
		defer r.membersMu.Unlock()
	}
	for _, f := range faults {
		r.countFault(f.name)
		f.inject(r)
		r.wait(time.Millisecond, time.Second)
	}
	r.wait(100*time.Millisecond, 3*time.Second)
	if slices.ContainsFunc(faults, func(f fault) bool { return f.needsHold }) {
		r.holdFaults()
	} else if !faults[0].alone {
		r.maybeHoldFaults(holdOneIn)
	}
	r.finish()
}

// finish mends the faults, and checks what must hold afterwards.
func (r *round) finish() {
	r.mend()
	r.awaitRecovery()
	for _, check := range r.checks {
		check()
	}
}

func (r *round) onMend(undo func())      { r.undos = append(r.undos, undo) }
func (r *round) onRecovery(check func()) { r.checks = append(r.checks, check) }

// withGroup calls act while the members' nemesis is paused. It gives act a separate round for any
// faults that act injects into the members, and mends that round afterwards.
func (r *round) withGroup(act func(group *round)) {
	if r.attacksGroup {
		act(r)
		return
	}
	r.membersMu.Lock()
	defer r.membersMu.Unlock()
	group := r.coordinatorNemesis().newRound(r.ctx, r.Rand)
	act(group)
	group.finish()
}

func (r *round) mend() {
	r.note("mend %s", names(r.nodes))
	for _, undo := range r.undos {
		undo()
	}
	r.heal()
	for _, n := range r.shuffled(r.nodes) {
		r.checkAlive(n)
		n.Host.MendDisk()
		n.Host.StartClocks()
		n.Host.SetWall(0)
		r.must(n.Revive())
	}
}

// awaitRecovery waits until the attacked nodes have recovered, and records a violation of liveness
// if they do not.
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
		// Half the time, first let the storage nodes recover while everything else goes on. The
		// other half, pause the forged commands at once, because a forged command can free a range
		// that is stuck, and so hide a bug.
		if r.coinFlip() && r.await(recoveryUnderAttack, recovered) == nil {
			return
		}
		defer r.storage.pauseInterference()()
	}
	r.awaitUntil(recovered)
}

// awaitUntil is the check of liveness: done must return nil within recoveryTimeout. Otherwise it
// records a violation that lists what done complained of, since any one error may be a transient
// one.
func (r *round) awaitUntil(done func(context.Context) error) {
	r.awaitWithin(recoveryTimeout, done)
}

// awaitWithin is awaitUntil with another limit. It is for conditions that must also wait for an
// operator's command, or for the other nemesis to end a round.
func (r *round) awaitWithin(limit time.Duration, done func(context.Context) error) {
	if r.failed() {
		_ = r.await(time.Second, done) // The run is ending, and more would only repeat why.
		return
	}
	var found complaints
	err := r.await(limit, func(ctx context.Context) error {
		err := done(ctx)
		found.add(err)
		return err
	})
	if err != nil && r.ctx.Err() == nil {
		r.history.Violate("liveness", "at %.2fs, after waiting %v, %v",
			r.history.Now().Seconds(), limit, found)
	}
}

// complaints counts what the tries of one check of liveness found wrong. Each line of an error is a
// complaint of its own, as errors.Join makes them.
type complaints struct {
	tries  int
	counts map[string]int
	// lines has the keys of counts, in the order in which they first appeared.
	lines []string
}

func (c *complaints) add(err error) {
	c.tries++
	if err == nil {
		return
	}
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	for line := range strings.SplitSeq(err.Error(), "\n") {
		if c.counts[line] == 0 {
			c.lines = append(c.lines, line)
		}
		c.counts[line]++
	}
}

// String lists the commonest complaints first. Among equals, the later one comes first.
func (c complaints) String() string {
	const mostShown = 8
	lines := slices.Clone(c.lines)
	slices.Reverse(lines)
	slices.SortStableFunc(lines, func(a, b string) int { return c.counts[b] - c.counts[a] })
	var parts []string
	for _, line := range lines[:min(len(lines), mostShown)] {
		part := fmt.Sprintf("%d of %d tries found: %s", c.counts[line], c.tries, line)
		parts = append(parts, part)
	}
	if len(lines) > mostShown {
		parts = append(parts, fmt.Sprintf("and %d rarer complaints", len(lines)-mostShown))
	}
	return strings.Join(parts, "; ")
}

func (r *run) failed() bool { return r.history.Summary().Violations > 0 }

func (r *round) await(limit time.Duration, done func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	return cluster.Await(ctx, func() error { return done(ctx) })
}

// checkAlive records a violation, and returns false, if a node has exited although no fault allowed
// it to.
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

// cutBetween cuts two sides off from each other, both ways.
func (r *round) cutBetween(side, other []*cluster.Node) {
	r.cut(side, other)
	r.cut(other, side)
}

// isolate cuts a side off from every other node, both ways.
func (r *round) isolate(side ...*cluster.Node) {
	r.cutBetween(side, cluster.Except(r.cluster.Machines(), side...))
}

func (r *round) heal() {
	for _, cut := range r.cuts {
		cluster.Rejoin(cut[0], cut[1])
	}
	r.cuts = nil
}

// must fails the run if a fault could not be carried out, because the run would then prove less
// than it claims.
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

func (r *round) coinFlip() bool { return r.IntN(2) == 0 }

func (r *round) oneOf(nodes []*cluster.Node) *cluster.Node { return nodes[r.IntN(len(nodes))] }

func (r *round) shuffled(nodes []*cluster.Node) []*cluster.Node {
	nodes = slices.Clone(nodes)
	r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// peers lists the other nodes that this nemesis attacks, in random order.
func (r *round) peers(n *cluster.Node) []*cluster.Node {
	return r.shuffled(cluster.Except(r.nodes, n))
}

func namesOf(nodes []*cluster.Node) []string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func names(nodes []*cluster.Node) string { return strings.Join(namesOf(nodes), " ") }
