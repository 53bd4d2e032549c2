package store

import (
	"context"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/stampcheck"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// This file is the loop's side of package stampcheck: it holds back messages and votes until the
// checks have passed.

const (
	// stampCheckTicks is how long a check counts for votes. It exceeds an election's timeout, so
	// that a check which is too slow for one election serves the next.
	stampCheckTicks = 2 * electionTicks
	// stampRetryTicks is the pause after a check that could not be made.
	stampRetryTicks = heartbeatTicks
)

type stampCheck struct {
	isRunning bool
	// countsUntil is when the last check that was passed stops counting for votes.
	countsUntil tick
	retryAt     tick
}

// heldVote is a vote that a candidate has yet to count.
type heldVote struct {
	from    *metapb.Peer
	message *raftpb.Message
}

// coordinatorKeepsStamps is false under PD.
func (p *process) coordinatorKeepsStamps() bool { return p.history.Current.Generation != 0 }

// needsStamps says that a message comes from a node without notaries, or to one.
func (n *node) needsStamps(m wire.Message) bool {
	return !m.IsCountersigned || !n.notaries.IsActive()
}

// storeStampsFor has a leader with notaries sync the stamp of a follower without them, before it
// relies on that follower's word. A leader without notaries syncs at every commit.
func (n *node) storeStampsFor(r *replica, m wire.Message) {
	if r.leads() && !m.IsCountersigned && n.notaries.IsActive() {
		n.wantsSync = true
	}
}

// checkResumed runs outside the loop, and holds up a peer's messages while it does.
func (p *process) checkResumed(ctx context.Context, peer uint64) {
	if !p.coordinatorKeepsStamps() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stampcheck.ResumeTimeout)
	defer cancel()
	p.stamps.Doubt(peer)
	if p.notaries.IsActive() {
		return // The doubt matters only if the peer has no notaries, and is then settled by doubts.
	}
	settle := p.stamps.Prepare(peer)
	if p.stamps.Check(ctx, peer) == nil {
		settle()
	}
}

// doubts says whether a replica must ignore a peer until the two nodes have passed a check.
func (n *node) doubts(r *replica, peer uint64, m wire.Message) bool {
	if !n.needsStamps(m) {
		return false
	}
	if r.All(n.peers.alive) {
		return false
	}
	isInDoubt := n.stamps.IsInDoubt(peer)
	if isInDoubt {
		n.beginStampCheck(peer)
	}
	return isInDoubt
}

// tickStampChecks settles the doubts that arose while the coordinator was out of reach.
func (n *node) tickStampChecks() {
	isCutOff := n.connectivity.cutFor(n.now) > connectedTicks
	n.stamps.IsCutOff.Store(isCutOff)
	if isCutOff || n.now%ticksPerSecond != 0 || n.notaries.IsActive() {
		return
	}
	for peer := range n.peers.shared {
		if n.stamps.IsInDoubt(peer) && !n.peers.silent[peer] {
			n.beginStampCheck(peer)
		}
	}
}

func (n *node) stampCheckWith(peer uint64) *stampCheck {
	if n.stampChecks[peer] == nil {
		n.stampChecks[peer] = new(stampCheck)
	}
	return n.stampChecks[peer]
}

// beginStampCheck makes one check at a time with a peer, for all the ranges that wait for it.
func (n *node) beginStampCheck(peer uint64) {
	check := n.stampCheckWith(peer)
	if check.isRunning || n.now < check.retryAt {
		return
	}
	check.isRunning = true
	settle := n.stamps.Prepare(peer)
	n.inBackground(func(p *process) {
		ctx, cancel := context.WithTimeout(p.backgroundCtx, 3*coord.CallTimeout)
		defer cancel()
		err := p.stamps.Check(ctx, peer)
		_ = p.post(p.backgroundCtx, func(n *node) {
			check.isRunning = false
			if err != nil {
				slog.Debug("no stamp check", "node", n.id, "with", peer, "why", err)
				check.retryAt = n.now + stampRetryTicks
				return
			}
			settle()
			check.countsUntil = n.now + stampCheckTicks
			for r := range n.groups.awake {
				n.guard(r, func() { n.countVotes(r, true) })
			}
		})
	})
}

// holdsVote takes a Raft message for r, and says whether it is a vote that countVotes has taken
// over. A leader that hands its range over vouches for the log of its successor, so that election
// waits for no check.
func (n *node) holdsVote(
	r *replica, from *metapb.Peer, outer wire.Message, m *raftpb.Message,
) bool {
	if !n.needsStamps(outer) {
		return false
	}
	if m.GetType() == raftpb.MsgTimeoutNow {
		r.handedOverIn = m.GetTerm()
	}
	isVote := m.GetType() == raftpb.MsgVoteResp && !m.GetReject() && m.GetTerm() == r.Term
	isHandOver := r.handedOverIn != 0 && r.handedOverIn+1 == r.Term
	if !isVote || isHandOver || r.group == nil || r.Peer(from.Id) == nil ||
		!n.coordinatorKeepsStamps() {
		return false
	}
	if r.group.heldVotes == nil {
		r.group.heldVotes = map[uint64]heldVote{}
	}
	r.group.heldVotes[from.Id] = heldVote{from, m}
	// If all nodes are up, the other votes are likely to come before the next tick.
	n.countVotes(r, !r.All(n.peers.alive))
	return true
}

// countVotes gives Raft those of r's held votes that may be counted. With mayCheck, it begins the
// checks that the others wait for. A vote is kept until the term has a leader or ends, so that the
// last voter can make it unanimous. Raft ignores a vote that it is given twice.
func (n *node) countVotes(r *replica, mayCheck bool) {
	g := r.group
	if g == nil || len(g.heldVotes) == 0 {
		return
	}
	isUnanimous := r.All(func(p *metapb.Peer) bool {
		return p == r.self || !rangedesc.Votes(p) || g.heldVotes[p.Id].message.GetTerm() == r.Term
	})
	for id, vote := range g.heldVotes {
		switch {
		case vote.message.GetTerm() != r.Term || r.Leader != 0:
			delete(g.heldVotes, id)
		case n.mustAbstain(r) || !n.mayElect(r, vote.message):
			// The replica has stopped taking part since the vote arrived.
		case isUnanimous || n.now < n.stampCheckWith(vote.from.StoreId).countsUntil:
			n.stepGuarded(r, vote.message)
		case mayCheck:
			n.beginStampCheck(vote.from.StoreId)
		}
	}
}
