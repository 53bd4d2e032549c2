package store

// This file carries the challenges of package suspicion, and replaces the leaders that fail them.

import (
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/wire"
)

// challengeLevel is the format level from which every node answers a challenge.
const challengeLevel = 2

// doubtLeader challenges all of a follower's peers, since the successor may have failed too.
func (n *node) doubtLeader(r *replica) {
	for _, p := range r.Region.Peers {
		if p != r.self {
			n.challenge(p.StoreId)
		}
	}
}

func (n *node) challenge(node uint64) {
	if n.formatLevel() < challengeLevel {
		return
	}
	if n.peers.suspicion.Doubt(node) {
		n.sendNow(node, wire.Message{Kind: wire.KindChallenge})
	}
}

func (n *node) meetChallenge(from uint64) {
	n.notaries.SendAfterRound(from, wire.Message{Kind: wire.KindChallengeMet})
}

func (n *node) tickSuspicion() {
	if n.notaries.IsLate() {
		return
	}
	for node := range n.peers.shared {
		if n.peers.suspicion.IsOverdue(node) && !n.peers.silent[node] {
			n.challenge(node)
		}
	}
	isShared := func(node uint64) bool { return n.peers.shared[node] > 0 }
	for _, node := range n.peers.suspicion.Tick(tickInterval, n.peers.extraTimeout, isShared) {
		n.sendNow(node, wire.Message{Kind: wire.KindChallenge})
	}
}

// noteDemand is told that someone is looking for r's leader. So r need not wait for its turn among
// the thousands of replicas that are to be woken, and replaces a leader that has failed.
func (n *node) noteDemand(r *replica) {
	if !r.leads() && n.waking.awaitsWaking(r) && r.Majority(n.peers.alive) && n.wake(r) == nil {
		return
	}
	leader := r.Peer(r.Leader)
	if leader == nil || leader == r.self || n.mustAbstain(r) || !r.Majority(n.peers.alive) {
		return
	}
	n.doubtLeader(r)
	if n.peers.hasFailedLeader(r) && n.wake(r) != nil {
		n.resting.stir(r)
		r.mayStayQuiesced = false
		n.replaceLeader(r, leader)
	}
}

// replaceLeader is for an awake follower whose leader has failed. The successor campaigns, and so
// does a replica that has refused a candidate for its short log.
func (n *node) replaceLeader(r *replica, leader *metapb.Peer) {
	g := r.group
	_ = g.raft.ForgetLeader()
	n.groups.ready[r] = true
	successor := n.successor(r)
	// Raft may have entered a new term earlier in this iteration, which r does not show yet.
	if n.now < g.campaignAt || successor == nil || g.raft.BasicStatus().GetTerm() != r.Term {
		return
	}
	switch isSuspect := n.peers.alive(leader); {
	case successor == r.self || g.refusedIn == r.Term:
		g.campaignAt = n.now + heartbeatTicks
		if isSuspect {
			g.campaignAt = n.now + 1 // The others come to suspect it within a tick or two.
		}
		_ = g.raft.Campaign()
	case isSuspect:
		g.campaignAt = n.now + 1
		n.send(successor.StoreId, r.message(wire.KindWake, successor.Id))
	}
}
