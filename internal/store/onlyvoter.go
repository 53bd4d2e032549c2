package store

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/notary"
)

// An entry normally cannot commit before it is countersigned, because the messages that carry it
// wait for that. A range's only voter sends none, as just after `meridian range recover`. If it
// answered at once, its disk could be put back unseen, or a copy of it could commit something else.
//
// So such a voter defers each entry (deferral.go) until the notaries have countersigned it. Until
// then no client, report or copy can show its effect.

// ownCommit marks where deferred entries begin that Raft has committed by this node's word alone.
type ownCommit struct {
	from uint64
	// until is nil while their iteration has yet to be committed.
	until *notary.Milestone
}

func (r *replica) isOnlyVoter() bool {
	return r.Majority(func(p *metapb.Peer) bool { return p == r.self })
}

// mayApply says that there is a deferred entry, and that the first does not wait for the notaries.
func (g *group) mayApply() bool {
	return len(g.deferred) > 0 &&
		(len(g.ownCommits) == 0 || g.deferred[0].GetIndex() < g.ownCommits[0].from)
}

// holdOwnCommits takes Raft's newly committed entries, before any of them is applied.
func (n *node) holdOwnCommits(r *replica, entries []*raftpb.Entry) {
	if len(entries) == 0 || !n.notaries.IsActive() || !r.isOnlyVoter() {
		return
	}
	held := &ownCommit{from: entries[0].GetIndex()}
	r.group.ownCommits = append(r.group.ownCommits, held)
	n.awaitingNotaries[r] = true
	n.afterCommit(func() {
		held.until = new(n.notaries.AfterPromises())
		if n.notaries.Passed(*held.until) {
			signal(n.notaries.Wake) // No further answer would do that.
		}
	})
}

// releaseOwnCommits applies the held entries that have been countersigned.
func (n *node) releaseOwnCommits() {
	for r := range n.awaitingNotaries {
		for r.group != nil && len(r.group.ownCommits) > 0 {
			g := r.group
			held := g.ownCommits[0]
			if held.until == nil || !n.notaries.Passed(*held.until) {
				break
			}
			g.ownCommits[0] = nil
			g.ownCommits = g.ownCommits[1:]
			n.takeCommitted(r, nil)
			if r.group == g {
				r.saveProgress(n.disk)
				n.groups.ready[r] = true
			}
		}
		if r.group == nil || len(r.group.ownCommits) == 0 {
			delete(n.awaitingNotaries, r)
		}
	}
}

// failWritesIfStalled spares clients a wait that has no other end. A node whose notaries are silent
// can neither commit their writes, nor hear what has become of them.
func (n *node) failWritesIfStalled() {
	if !n.notaries.IsStalled() {
		return
	}
	for r := range n.groups.awake {
		r.failWaiters()
	}
}
