package torture

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// storageFaults attack what the coordinator tells the storage nodes, and ranges that are short of a replica.
var storageFaults = []fault{
	{name: "replay", inject: (*round).replay},
	{name: "deposed-commands", inject: (*round).deposedCommands, alone: true},
	{name: "away-then-lost", inject: (*round).awayThenLost, alone: true},
	{name: "stays-dead", inject: (*round).staysDead, alone: true},
}

func (r *round) replay() {
	r.note("replay %d commands, shuffled and doubled", r.storage.tap.Replay(r.Rand))
}

// deposedCommands holds a leader's commands back, and lets them arrive while its successor gives its own.
func (r *round) deposedCommands() {
	r.note("hold all commands")
	r.storage.tap.Hold(true)
	r.wait(time.Second, 3*time.Second)
	r.truce.Lock() // The leader is the other nemesis's to attack.
	if leader, err := r.cluster.Leader(r.ctx); err == nil {
		r.note("depose %s", leader.Name)
		leader.Kill()
		r.must(leader.Start())
	}
	r.awaitUntil(func(ctx context.Context) error { return r.cluster.Settle(ctx) })
	r.truce.Unlock()
	r.storage.tap.Hold(false)
	for range 3 {
		r.replay()
		r.wait(10*time.Millisecond, time.Second)
	}
}

// leaveBehind cuts a node off for long enough that ranges split, merge and move without it, and then strikes
// another at the moment that it returns. Ranges that they share now depend on a replica that has missed all that.
func (r *round) leaveBehind(strike func(*cluster.Node)) {
	nodes := r.shuffled(r.nodes)
	r.note("cut off %s", nodes[0].Name)
	r.isolate(nodes[0])
	r.wait(3*time.Second, 6*time.Second)
	strike(nodes[1])
	r.heal()
}

func (r *round) awayThenLost() {
	r.leaveBehind(func(n *cluster.Node) {
		r.note("%s comes back with an empty disk, and the cut heals", r.crash(n))
		r.must(n.Wipe())
		r.must(n.Start())
	})
}

// staysDead checks that every range serves while one node is dead.
func (r *round) staysDead() {
	r.leaveBehind(func(n *cluster.Node) { r.note("kill %s, and the cut heals", r.crash(n)) })
	defer r.storage.ceasefire()()
	r.awaitUntil(func(ctx context.Context) error { return r.storage.everyRange(ctx, r.storage.rangeServes) })
}
