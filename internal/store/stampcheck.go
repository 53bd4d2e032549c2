package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/store/coord"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file is a guard of format level 1, and runs only between nodes of which one has no notaries.
//
// A node that is put back together with its memory, as from a snapshot of a running VM, does not
// start again, and so passes none of the checks in incarnate.go. It is exposed only when it is
// shown a stamp that it does not remember sending. If it is cut off from the coordinator, and its
// only peer has been away since the snapshot, then nobody shows it one, and the two are a majority.
//
// So two nodes make a stamp check: whichever of them reaches the coordinator fetches the last stamp
// of both, and each compares its own with what it has told the coordinator. A node that fails sets
// its disk aside. The check is made at two moments:
//
//   - Before a node takes a peer's first message after a break, which is a silence or a new
//     connection. A connection that has carried anything since the snapshot cannot survive the
//     rollback. If the check cannot be made, the peer is in doubt until it can, and is ignored in
//     the ranges that have a dead node.
//   - Before a candidate counts a vote, unless every voter has voted for it, which includes one
//     that has forgotten nothing. An election is what overwrites the only copy of a write, so this
//     does not rest on a silence being noticed.
//
// Neither stops a range that would serve otherwise. A range whose nodes are all up elects and
// serves without the coordinator, and one with a dead node needs the coordinator in any case
// (bancheck.go). journal/bugs/node-memory-rolled-back.md says what no check can expose.

const (
	// resumeTimeout is how long a peer's messages wait for a check. It is well below the silence
	// for which a link gives a node up.
	resumeTimeout = time.Second
	// stampCheckTicks is how long a check counts for votes. It exceeds an election's timeout, so
	// that a check which is too slow for one election serves the next.
	stampCheckTicks = 2 * electionTicks
	// stampRetryTicks is the pause after a check that could not be made.
	stampRetryTicks = heartbeatTicks
	// maxStampFetches bounds a node's checks that are at the coordinator at once. After a silence
	// of the whole network, 320 nodes would otherwise make 200,000 calls together.
	maxStampFetches = 4
)

var errCutOff = errors.New("this node does not reach the coordinator")

// stampChecks is a node's checks with its peers. Its maps are by node ID.
type stampChecks struct {
	// isCutOff saves waiting for a coordinator that is known not to answer.
	isCutOff atomic.Bool
	// doubts has a number from serial for each peer that is in doubt. Only a check that began after
	// a doubt removes it.
	doubts sync.Map
	serial atomic.Uint64
	// fetches has room for maxStampFetches.
	fetches chan struct{}
	// turns has a channel for each peer that has asked for a fetch, with room for one question. A
	// peer that asks without end thus takes only one place in the line for fetches.
	turns sync.Map
	// warnSuperseded logs the first check that fails at a later grant.
	warnSuperseded sync.Once
}

func newStampChecks() *stampChecks {
	return &stampChecks{fetches: make(chan struct{}, maxStampFetches)}
}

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

// checkOwnHolding also fails at a later grant, whose stamps a failover may have forgotten. A grant
// is not signed, and may come from a peer, so it does not stop the process.
func (p *process) checkOwnHolding(h pdext.Holding) error {
	err := p.checkOwnStamp(h.Stamp)
	if err == nil && h.Incarnation.Supersedes(p.history.Current) {
		p.stamps.warnSuperseded.Do(func() {
			slog.Warn("a stamp check shows that a later process has this node's ID, so ranges "+
				"that need this one may wait: stop this process if that is so", "node", p.id)
		})
		return superseded{h.Incarnation}
	}
	return err
}

// fetchStamps checks this node's own stamp and grant at the coordinator, and returns a peer's.
func (p *process) fetchStamps(ctx context.Context, peer uint64) (theirs pdext.Holding, _ error) {
	if p.stamps.isCutOff.Load() {
		return theirs, errCutOff
	}
	select {
	case p.stamps.fetches <- struct{}{}:
		defer func() { <-p.stamps.fetches }()
	case <-ctx.Done():
		return theirs, ctx.Err()
	}
	if p.stamps.isCutOff.Load() {
		return theirs, errCutOff // That became known while this check waited.
	}
	c := p.coordinator.Leader()
	var calls errgroup.Group
	calls.Go(func() error {
		own, err := c.Holding(ctx, p.id)
		if err != nil {
			return err
		}
		return p.checkOwnHolding(own)
	})
	holding, err := c.Holding(ctx, peer)
	return holding, errors.Join(err, calls.Wait())
}

// checkStamps returns nil once both nodes have passed. The question has the peer's stamp, or is
// empty to ask that the peer fetch both. The answer then has this node's.
func (p *process) checkStamps(ctx context.Context, peer uint64) error {
	question := []byte{wire.AskStampCheck}
	theirs, unfetched := p.fetchStamps(ctx, peer)
	if unfetched == nil {
		question = pdext.AppendHolding(question, theirs)
	}
	answer, err := p.mesh.Ask(ctx, peer, question)
	if err != nil || unfetched == nil {
		return err
	}
	return p.checkOwnHolding(pdext.HoldingIn(answer))
}

func (p *process) answerStampCheck(
	ctx context.Context, from uint64, question []byte,
) ([]byte, error) {
	if len(question) == 0 {
		stored, _ := p.stamps.turns.LoadOrStore(from, make(chan struct{}, 1))
		turn := stored.(chan struct{})
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		theirs, err := p.fetchStamps(ctx, from)
		return pdext.AppendHolding(nil, theirs), err
	}
	return nil, p.checkOwnHolding(pdext.HoldingIn(question))
}

// coordinatorKeepsStamps is false under PD.
func (p *process) coordinatorKeepsStamps() bool { return p.history.Current.Generation != 0 }

// needsStamps says that a message comes from a node without notaries, or to one.
func (n *node) needsStamps(m wire.Message) bool {
	return !m.IsCountersigned || !n.notaries.isActive()
}

// storeStampsFor has a leader with notaries sync the stamp of a follower without them, before it
// relies on that follower's word. A leader without notaries syncs at every commit.
func (n *node) storeStampsFor(r *replica, m wire.Message) {
	if r.leads() && !m.IsCountersigned && n.notaries.isActive() {
		n.wantsSync = true
	}
}

// checkResumed runs outside the loop, and holds up a peer's messages while it does.
func (p *process) checkResumed(ctx context.Context, peer uint64) {
	if !p.coordinatorKeepsStamps() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	doubt := p.stamps.serial.Add(1)
	p.stamps.doubts.Store(peer, doubt)
	if p.notaries.isActive() {
		return // The doubt matters only if the peer has no notaries, and is then settled by doubts.
	}
	if p.checkStamps(ctx, peer) == nil {
		p.stamps.doubts.CompareAndDelete(peer, doubt)
	}
}

// doubts says whether a replica must ignore a peer until the two nodes have passed a check.
func (n *node) doubts(r *replica, peer uint64, m wire.Message) bool {
	if !n.needsStamps(m) {
		return false
	}
	if r.All(n.alive) {
		return false
	}
	_, isInDoubt := n.stamps.doubts.Load(peer)
	if isInDoubt {
		n.beginStampCheck(peer)
	}
	return isInDoubt
}

// tickStampChecks settles the doubts that arose while the coordinator was out of reach.
func (n *node) tickStampChecks() {
	isCutOff := n.connectivity.cutFor(n.now) > connectedTicks
	n.stamps.isCutOff.Store(isCutOff)
	if isCutOff || n.now%ticksPerSecond != 0 || n.notaries.isActive() {
		return
	}
	for peer := range n.peers.shared {
		if _, isInDoubt := n.stamps.doubts.Load(peer); isInDoubt && !n.peers.silent[peer] {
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
	doubt, _ := n.stamps.doubts.Load(peer)
	n.inBackground(func(p *process) {
		ctx, cancel := context.WithTimeout(p.backgroundCtx, 3*coord.CallTimeout)
		defer cancel()
		err := p.checkStamps(ctx, peer)
		_ = p.post(p.backgroundCtx, func(n *node) {
			check.isRunning = false
			if err != nil {
				slog.Debug("no stamp check", "node", n.id, "with", peer, "why", err)
				check.retryAt = n.now + stampRetryTicks
				return
			}
			n.stamps.doubts.CompareAndDelete(peer, doubt)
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
	n.countVotes(r, !r.All(n.alive))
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
