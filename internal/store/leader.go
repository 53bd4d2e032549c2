package store

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// lagTicks is how long a follower may take over an entry before it is reported as behind.
	lagTicks = ticksPerSecond
	// downTicks is how long a follower on a live node may fail to answer before it is reported as down.
	downTicks = 10 * ticksPerSecond
)

// follower is what a leader that is awake knows of another replica, beyond what Raft does.
type follower struct {
	// heardAt is when it last answered or was being copied to, or else when the leader began to ask.
	heardAt tick
	// missing says that its node does not have it.
	missing bool
	// owes is an index that was committed at owesSince, and that its log had not reached.
	owes      uint64
	owesSince tick
	down      bool

	copying *outgoingCopy
	// copyAt is the earliest tick for the next copy.
	copyAt tick
	// copyBytesPerS is the rate that a command has given this leader, or 0.
	copyBytesPerS uint64
	// since is when this leader began to look after it.
	since tick
}

func (n *node) follower(r *replica, id uint64) *follower {
	f := r.group.followers[id]
	if f == nil {
		f = &follower{heardAt: n.now, since: n.now}
		r.group.followers[id] = f
	}
	return f
}

// matched is how far each replica's log is known to match the leader's.
func (g *group) matched() map[uint64]uint64 {
	matched := map[uint64]uint64{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matched[id] = p.Match })
	return matched
}

// tickLeader looks after the followers, and puts the range to sleep when nothing is left to do for any of them.
func (n *node) tickLeader(r *replica) {
	g := r.group
	r.ledAt, g.floor = n.now, r.Applied
	idle := n.now >= g.busyUntil && r.Applied == r.Last && g.step == nil && !r.Expecting() && r.Outgoing() == nil
	var behind, short []uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		peer := r.Peer(id)
		if peer == r.self {
			return
		}
		f := n.follower(r, id)
		g.floor = min(g.floor, p.Match)
		if p.Match < r.Last {
			short, idle = append(short, id), idle && !n.alive(peer)
		}
		if f.lags(n.now, p.Match, r.Applied, slices.Contains(r.behind, id)) {
			behind = append(behind, id)
		}
		if !n.alive(peer) {
			f.cancelCopy()
		} else if f.missing || p.Next <= r.Base && n.now-f.heardAt < lagTicks {
			// Also before it serves: this may be the follower without which it can commit nothing.
			n.beginCopy(r, peer, f)
		}
		// A silent node is timed by its link. A copy is a sign of life only if it is not refused at once.
		if !n.alive(peer) || f.copying != nil && n.now-f.copying.beganAt > lagTicks {
			f.heardAt = n.now
		}
		if down := n.now-f.heardAt > downTicks; down != f.down {
			f.down, n.toReport[r] = down, true
		}
	})
	if idle = idle && g.raft.BasicStatus().LeadTransferee == raft.None; idle {
		behind = short
	}
	if !slices.Equal(behind, r.behind) {
		r.behind, n.toReport[r] = behind, true
	}
	if idle && r.Majority(n.alive) {
		n.rest(r)
	}
}

// lags says whether a follower counts as behind. A busy one is always a few entries short, so it is judged
// by how long it takes to reach what was committed a moment ago.
func (f *follower) lags(now tick, match, committed uint64, lagged bool) bool {
	if f.owes == 0 || match >= f.owes {
		reached := f.owes != 0 && now-f.owesSince <= lagTicks || match >= committed
		f.owes, f.owesSince = committed, now
		return lagged && !reached
	}
	return lagged || now-f.owesSince > lagTicks
}
