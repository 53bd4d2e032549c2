package torture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/onekey"
)

// storageFaults attack what the coordinator tells the storage nodes, and ranges that are short of a
// replica.
var storageFaults = []fault{
	{name: "replay", inject: (*round).replay},
	{name: "deposed-commands", inject: (*round).deposedCommands, alone: true},
	{name: "deposed-range-leader", inject: (*round).deposedRangeLeader, alone: true},
	{name: "away-then-lost", inject: (*round).awayThenLost, alone: true},
	{name: "stays-dead", inject: (*round).staysDead, alone: true},
}

func (r *round) replay() {
	r.note("replay %d commands, shuffled and doubled", r.storage.tap.Replay(r.Rand))
}

// deposedCommands withholds the leader's commands, restarts the leader, and delivers the old
// commands while its successor is sending new ones.
func (r *round) deposedCommands() {
	r.note("hold all commands")
	r.storage.tap.Hold(true)
	r.wait(time.Second, 3*time.Second)
	r.membersMu.Lock() // Keep the members' nemesis from attacking the leader meanwhile.
	if leader, err := r.cluster.Leader(r.ctx); err == nil {
		r.note("depose %s", leader.Name)
		leader.Kill()
		r.must(leader.Start())
	}
	r.awaitUntil(func(ctx context.Context) error { return r.cluster.Settle(ctx) })
	r.membersMu.Unlock()
	r.storage.tap.Hold(false)
	for range 3 {
		r.replay()
		r.wait(10*time.Millisecond, time.Second)
	}
}

// deposedRangeLeader reads from a deposed leader that reaches nobody. Its quorum check and its ban
// check should each refuse the read.
func (r *round) deposedRangeLeader() { r.readFromDeposedLeader(r.cluster.Machines()) }

// rangeLeaderApart reads from a deposed leader that is cut off from the storage nodes only. The
// coordinator lets it pass its ban check, so nothing but its quorum check can refuse the read.
func (r *round) rangeLeaderApart() { r.readFromDeposedLeader(r.cluster.Machines(cluster.Store)) }

// readFromDeposedLeader pauses a range's leader together with its clocks, cuts it off from the
// given machines, and writes through its successor. It then wakes the old leader, still cut off,
// and reads from it. The read must not return the old value. The register workload seldom hits that
// moment by chance.
func (r *round) readFromDeposedLeader(cutFrom []*cluster.Node) {
	s := r.storage
	defer s.pauseInterference()()
	var old *pdpb.Region
	var deposed *cluster.Node
	pick := r.Int()
	r.awaitUntil(func(ctx context.Context) error {
		ranges, nodes, err := s.survey(ctx)
		if err != nil || len(ranges) == 0 {
			return fmt.Errorf("no routes: %v", err)
		}
		old = ranges[pick%len(ranges)]
		deposed = nodes[old.Leader.GetStoreId()]
		return s.rangeServes(ctx, old, nodes)
	})
	if deposed == nil {
		return
	}
	r.note("freeze %s, which leads range %d, and stop its clocks", deposed.Name, old.Region.Id)
	deposed.Freeze()
	deposed.Host.StopClocks()
	r.cutBetween([]*cluster.Node{deposed}, cluster.Except(cutFrom, deposed))

	key := probeKey(old.Region, "deposed")
	value := fmt.Append(nil, r.history.Now())
	written := false
	r.awaitUntil(func(ctx context.Context) error {
		err := s.put(ctx, key, value, deposed)
		written = err == nil
		return err
	})
	r.note("thaw %s, still cut off", deposed.Name)
	deposed.Thaw()
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	read, err := s.keys.Get(ctx, onekey.Replica{Node: s.kv[deposed], Route: routeTo(old)}, key)
	r.note("%s answers the read with: %q %v", deposed.Name, read, err)
	if written && err == nil && !bytes.Equal(read, value) {
		r.history.Violate("stale read", "the deposed %s read %q from range %d after %q was written",
			deposed.Name, read, old.Region.Id, value)
	}
}

// put writes through whichever node now leads the key's range, unless that is the one to avoid.
func (s *storage) put(ctx context.Context, key, value []byte, avoid *cluster.Node) error {
	return s.everyRange(ctx, func(ctx context.Context, r *pdpb.Region, nodes nodesByID) error {
		if !holdsKey(r.Region, key) {
			return nil
		}
		leader := nodes[r.Leader.GetStoreId()]
		if leader == nil || leader == avoid {
			return errors.New("a range has no new leader")
		}
		at := onekey.Replica{Node: s.kv[leader], Route: routeTo(r)}
		if err := s.keys.Put(ctx, at, key, value); err != nil {
			return fmt.Errorf("%s takes no write (%v)", leader.Name, err)
		}
		return nil
	})
}

// leaveBehindAndStrike cuts a node off for long enough that ranges split, merge and move without
// it. It then strikes a second node at the moment that the first returns. The ranges that the two
// share now need a replica that has missed all those changes for their majority.
func (r *round) leaveBehindAndStrike(strike func(*cluster.Node)) {
	nodes := r.shuffled(r.nodes)
	r.note("cut off %s", nodes[0].Name)
	r.isolate(nodes[0])
	r.wait(3*time.Second, 6*time.Second)
	strike(nodes[1])
	r.heal()
}

func (r *round) awayThenLost() {
	r.leaveBehindAndStrike(func(n *cluster.Node) {
		r.note("%s comes back with an empty disk, and the cut heals", r.crash(n))
		r.must(n.Wipe())
		r.must(n.Start())
	})
}

// staysDead checks that every range serves while one node is dead.
func (r *round) staysDead() {
	r.leaveBehindAndStrike(func(n *cluster.Node) {
		r.note("kill %s, and the cut heals", r.crash(n))
	})
	defer r.storage.pauseInterference()()
	r.awaitUntil(func(ctx context.Context) error {
		return r.storage.everyRange(ctx, r.storage.rangeServes)
	})
}
