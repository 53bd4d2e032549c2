package store

import (
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/shape"
)

// An idle range sleeps: its replicas drop their Raft state machines and send nothing. What a heartbeat would
// have told each of them, that the others are alive, the links between nodes tell all of them at once.

const (
	idleTicks = 3 * ticksPerSecond
	// Sleepers are woken until so many replicas are awake, and beyond that only a few at each tick. The work that
	// follows a restart or a death thus goes as fast as it gets done, and leaves turns for requests.
	maxAwakeToWake  = 512
	minWakesPerTick = 4
	// Each node that is heard again after a silence adds to the patience with all of them, and each tick takes
	// some away. When many come and go, the machines are overloaded, and elections would make it worse.
	patiencePerReturn, patiencePerTick, maxPatience = 250 * time.Millisecond, 20 * time.Millisecond, 15 * time.Second
)

// wake returns r's group, or nil if the disk has failed.
func (n *node) wake(r *replica) *group {
	if r.group != nil {
		return r.group
	}
	term, vote := r.Term, r.Vote
	if r.leads() {
		term, vote = r.Term-1, raft.None
	}
	g, err := n.newGroup(r, term, vote)
	if err != nil {
		n.disk.fail(err)
		return nil
	}
	r.group, r.rested, n.awake[r], g.busyUntil = g, false, true, n.now+heartbeatTicks
	if leader := r.Peer(r.Leader); r.leads() {
		n.resume(r)
	} else if leader != nil && n.alive(leader) {
		// As after a heartbeat, it will not help to depose a leader that is merely asleep.
		n.tell(r, leader.Id, raftpb.MsgHeartbeat, &raftpb.Message{})
		g.lead = leader.Id
		g.raft.Advance(g.raft.Ready())
	}
	return g
}

// resume makes a leader's new state machine lead again in the same term, by replaying the election that it won.
// To the others it is a leader that was paused. That is safe because a leader's log is on its disk before it
// is sent, so the log here holds every entry of this term that exists anywhere.
func (n *node) resume(r *replica) {
	g := r.group
	_ = g.raft.Campaign()
	for _, grant := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		if g.raft.BasicStatus().RaftState == raft.StateLeader {
			break
		}
		g.raft.Advance(g.raft.Ready()) // Its own vote is counted, and its requests for votes are dropped.
		for _, p := range r.Region.Peers {
			if shape.Votes(p) && p != r.self {
				n.tell(r, p.Id, grant, &raftpb.Message{})
			}
		}
	}
	g.lead = r.self.Id
	n.advance(r)
}

// depose notes that a sleeping replica's term is over, so that it will not resume.
func (n *node) depose(r *replica) {
	n.endLeading(r)
	r.Leader, r.rested, n.restless[r] = raft.None, false, true
	n.disk.saveProgress(r)
}

// rest puts a leader to sleep, and with it the followers that have its whole log.
func (n *node) rest(r *replica) {
	for _, p := range r.Region.Peers {
		if p != r.self && !slices.Contains(r.behind, p.Id) {
			m := r.message(kindRest, p.Id)
			m.Index, m.Floor = r.Last, r.group.floor
			n.send(p.StoreId, m)
		}
	}
	r.rested = true
	n.sleep(r)
}

// obeyRest takes a leader's word that the whole log is committed and that nothing more is coming.
func (n *node) obeyRest(r *replica, m message) {
	if n.advance(r); !n.holds(r) || m.Term != r.Term || m.Index != r.Last || r.leads() || n.wake(r) == nil {
		return
	}
	n.tell(r, m.From, raftpb.MsgHeartbeat, &raftpb.Message{Commit: &m.Index})
	r.rested, r.ledAt, r.group.floor = true, n.now, m.Floor
}

func (n *node) sleep(r *replica) {
	n.trimLog(r, 1)
	n.failWaiters(r)
	r.group = nil
	delete(n.awake, r)
	delete(n.stirred, r)
}

// dropGroup stops a replica that is about to be destroyed or replaced.
func (n *node) dropGroup(r *replica) {
	n.endLeading(r)
	if r.group != nil {
		n.failWaiters(r)
	}
	r.group = nil
	delete(n.awake, r)
	delete(n.stirred, r)
}

func (n *node) alive(p *metapb.Peer) bool { return !n.silent[p.StoreId] }

// watch keeps pinging a silent node even when no range is shared any more, to tell it so when it returns.
func (n *node) watch() {
	n.mesh.Watch(func(node uint64) bool { return n.shared[node] > 0 || n.silent[node] })
}

// checkNodes notices the nodes that have died or returned.
func (n *node) checkNodes() {
	now, changed := n.Machine.Now(), map[uint64]bool{}
	// A node that was itself paused or starved heard nobody meanwhile.
	n.patience = min(max(n.patience-patiencePerTick, now-n.tickedAt-tickInterval, 0), maxPatience)
	n.tickedAt = now
	check := func(node uint64) {
		excused := n.patience
		if n.silent[node] {
			excused = 0 // Only a word from it ends its silence.
		}
		if _, silent := n.mesh.Silence(node, now-excused); silent != n.silent[node] {
			changed[node] = true
		}
	}
	for node := range n.shared {
		check(node)
	}
	for node := range n.silent {
		check(node)
	}
	for node := range changed {
		if n.silent[node] {
			delete(n.silent, node)
			n.patience = min(n.patience+patiencePerReturn, maxPatience)
			n.send(node, message{Kind: kindMissed})
		} else {
			n.silent[node] = true
		}
	}
	if len(changed) == 0 {
		return
	}
	for _, r := range n.replicas {
		if !r.All(func(p *metapb.Peer) bool { return !changed[p.StoreId] }) {
			n.reconsider(r)
		}
	}
}

// reconsider asks whether a replica may sleep on, after one of its range's nodes has died or returned.
func (n *node) reconsider(r *replica) {
	leader := r.Peer(r.Leader)
	if !r.rested || leader == nil || !n.alive(leader) || r.leads() && (n.canCatchUp(r) || !r.Majority(n.alive)) {
		n.unsettle(r)
	}
	if r.leads() {
		n.toReport[r] = true
	}
}

// canCatchUp says whether a follower that is behind is on a live node.
func (n *node) canCatchUp(r *replica) bool {
	return !r.All(func(p *metapb.Peer) bool { return !n.alive(p) || !slices.Contains(r.behind, p.Id) })
}

// unsettle makes a replica find out how its range stands. If it leads, it neither serves nor reports until then.
func (n *node) unsettle(r *replica) {
	r.rested = false
	if r.group == nil {
		r.servesFrom, n.restless[r] = r.Last+1, true
	}
}

// wasMissed unsettles the replicas shared with a node, which may have changed those ranges in the meantime.
func (n *node) wasMissed(by uint64) {
	for _, r := range n.replicas {
		if r.PeerOn(by) != nil {
			n.unsettle(r)
		}
	}
}

// wakeRestless leaves asleep those that lack a majority: nothing can be done for them until a node returns.
func (n *node) wakeRestless() {
	woken := 0
	for r := range n.restless {
		if n.held(r) {
			continue
		}
		delete(n.restless, r)
		if n.holds(r) && r.group == nil && !r.rested && r.Majority(n.alive) {
			n.wake(r)
			if woken++; woken >= minWakesPerTick && len(n.awake) >= maxAwakeToWake {
				return
			}
		}
	}
}
