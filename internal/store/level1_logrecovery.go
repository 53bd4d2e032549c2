package store

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file is a guard of format level 1, and runs only for a disk that has never had notaries.
//
// A range of five must survive two bad disks. Suppose that a follower's disk is rolled back, and
// that its leader's is lost. Then the only stamp that could expose the follower is gone, and the
// follower and two others that lag are a majority which lacks a committed entry. The third member
// of the old majority still has that entry, but never heard the follower acknowledge it.
//
// So after an unverified start, such a replica first asks every other voter for its term and its
// last entry. It gives no vote in the highest of those terms, and never helps to elect a log that
// is behind any of theirs. This is the recovery protocol of Viewstamped Replication.
//
// An answer may name an entry that was never committed, and that no candidate will ever have, as
// when its voter is then removed. So a replica that withholds its vote asks that node again, and
// takes a lower answer in place of the first. That is as safe as if the first had been lost.
//
// An old disk also has an old list of voters, which may lack the one that still has the entry. So
// the replica hears no sender with a later list until that list's voters have answered too.
//
// A learner beside four voters may already be the fifth, and be the only survivor that knows. So it
// is asked as well. If it does not know either, then it holds no later entry: see stepEntries.

const (
	// minRecoveryVoters is the fewest voters from before the unverified start with which a replica
	// must ask. It is four, because that may be what an old disk remembers of a range that has
	// since grown to five.
	minRecoveryVoters = 4
	// minLaterVoters is the same for a later list than the replica's own. A list with fewer is of a
	// range that need not survive two bad disks.
	minLaterVoters     = 5
	recoveryRetryTicks = ticksPerSecond / 2
)

// logRecovery is what the other voters of a range held after an unverified start. It is stored once
// it is complete.
type logRecovery struct {
	// Floor is the diskState.idFloor of that start, and Replica is the ID of the replica that
	// asked.
	Floor, Replica uint64
	// Answers is by node.
	Answers map[uint64]voterState

	askAt tick
	// laterVoters is those that awaitsLaterVoters last took from a sender's list.
	laterVoters rangedesc.Descriptor
}

// voterState is one voter's term and last entry, which are zero if its node knows of none.
type voterState struct{ Term, LastTerm, LastIndex uint64 }

func (a *voterState) numbers() []*uint64 { return []*uint64{&a.Term, &a.LastTerm, &a.LastIndex} }

// isAheadOf compares the voter's log with one that has this last entry, as an election does.
func (a voterState) isAheadOf(last entryID) bool {
	return cmp.Or(cmp.Compare(last.term, a.LastTerm), cmp.Compare(last.index, a.LastIndex)) < 0
}

// beginRecovery makes a replica that is being loaded or created abstain, unless it need not ask or
// has already asked.
func (d *diskState) beginRecovery(r *replica, disk *engine.Disk) {
	oldVoters := len(d.oldVotersIn(r.Region.Peers))
	if r.self.Id > d.IDFloor || oldVoters < minRecoveryVoters {
		return
	}
	r.recovery = new(logRecovery)
	decode := func(data []byte) error { return json.Unmarshal(data, r.recovery) }
	disk.Get(engine.Key(engine.KeyRecovery, r.id()), decode)
	if r.recovery.Floor != d.IDFloor || r.recovery.Replica != r.self.Id {
		r.recovery = d.newRecovery(r)
		d.recovering[r] = true
	}
}

// oldVotersIn returns the voters in a list that are from before the unverified start.
func (d *diskState) oldVotersIn(peers []*metapb.Peer) (old []*metapb.Peer) {
	for _, p := range peers {
		if rangedesc.Votes(p) && p.Id <= d.IDFloor {
			old = append(old, p)
		}
	}
	return old
}

// possibleFifthVoters returns the learners from before the unverified start, if a list has four
// voters. A write could then be on three replicas, of which only two are among those four.
func (d *diskState) possibleFifthVoters(peers []*metapb.Peer) (learners []*metapb.Peer) {
	if (rangedesc.Descriptor{Region: &metapb.Region{Peers: peers}}).CountVoters() != 4 {
		return nil
	}
	for _, p := range peers {
		if !rangedesc.Votes(p) && p.Id <= d.IDFloor {
			learners = append(learners, p)
		}
	}
	return learners
}

func (d *diskState) newRecovery(r *replica) *logRecovery {
	return &logRecovery{
		Floor:   d.IDFloor,
		Replica: r.self.Id,
		Answers: map[uint64]voterState{},
	}
}

// awaitsLaterVoters says whether the sender's list of replicas is later than r's, and has voters
// from before the unverified start that have yet to answer r. If so, it asks them. The list of a
// quorum check may be one that never comes true.
func (n *node) awaitsLaterVoters(r *replica, m wire.Message) bool {
	isLater := m.Kind != wire.KindQuorumCheck && m.ConfVer > r.Region.RegionEpoch.ConfVer
	if !isLater || r.self.Id > n.diskState.IDFloor {
		return false
	}
	outgoing := rangedesc.Descriptor{Region: &metapb.Region{Peers: m.Peers}}.Outgoing()
	voters := slices.DeleteFunc(n.diskState.oldVotersIn(m.Peers), func(p *metapb.Peer) bool {
		return p == outgoing
	})
	voters = append(voters, n.diskState.possibleFifthVoters(m.Peers)...)
	if len(voters) < minLaterVoters {
		return false
	}
	// The voters of its own list have been dealt with, unless they were too few to be asked.
	if own := n.diskState.oldVotersIn(r.Region.Peers); len(own) >= minRecoveryVoters {
		voters = slices.DeleteFunc(voters, func(p *metapb.Peer) bool {
			return hasNode(own, p.StoreId)
		})
	}
	if r.recovery == nil {
		r.recovery = n.diskState.newRecovery(r)
	}
	r.recovery.laterVoters = rangedesc.Descriptor{Region: &metapb.Region{Peers: voters}}
	mayAsk := n.now >= r.recovery.askAt
	awaits := false
	for _, p := range voters {
		_, answered := r.recovery.Answers[p.StoreId]
		if p.StoreId != n.id && !answered && !n.diskState.Gone[p.StoreId] {
			awaits = true
			if mayAsk {
				slog.Debug("asked a voter of a later list", "node", n.id, "range", r.id())
				n.askForLogEnd(r, p.StoreId)
			}
		}
	}
	return awaits
}

// votersYetToReply returns the voters, certain or possible, that have yet to answer r.
func (d *diskState) votersYetToReply(r *replica) (voters []*metapb.Peer) {
	fifth := d.possibleFifthVoters(r.Region.Peers)
	for _, p := range r.Region.Peers {
		_, answered := r.recovery.Answers[p.StoreId]
		mayVote := rangedesc.Votes(p) || slices.Contains(fifth, p)
		if p != r.self && mayVote && !answered && !d.Gone[p.StoreId] {
			voters = append(voters, p)
		}
	}
	return voters
}

func (n *node) tickRecoveries() {
	for r := range n.diskState.recovering {
		voters := n.diskState.votersYetToReply(r)
		switch {
		case !n.hasReplica(r):
			delete(n.diskState.recovering, r)
		case len(n.diskState.Awaited(r.Descriptor, n.id)) > 0:
			// An answer counts only if it is given after every voter has fenced earlier processes.
		case len(voters) == 0:
			n.endRecovery(r)
		case n.now >= r.recovery.askAt:
			for _, p := range voters {
				n.askForLogEnd(r, p.StoreId)
			}
		}
	}
}

// askForLogEnd asks a node, which may have left the range, for its voterState.
func (n *node) askForLogEnd(r *replica, node uint64) {
	r.recovery.askAt = n.now + recoveryRetryTicks
	to := cmp.Or(r.recovery.laterVoters.PeerOn(node), r.PeerOn(node))
	if to != nil && !rangedesc.Votes(to) {
		to = nil // A learner that is not named answers with what it knows to be committed.
	}
	question := r.message(wire.KindRecoveryRequest, to.GetId())
	question.Index = r.recovery.Floor
	n.send(node, question)
}

// answerRecovery answers even for a replica that must abstain. After a power cut of the whole
// cluster all of them must, and they would otherwise wait for each other for ever.
func (n *node) answerRecovery(from *metapb.Peer, m wire.Message) {
	var state voterState
	if r := n.replicas[m.Range]; r != nil {
		n.advance(r)
		last := r.Last
		// The voter that was asked may have left, and a learner have come in its place. A learner
		// is never elected, so nobody could be if its uncommitted entries were required of a
		// leader.
		if r.self.Id != m.To && !rangedesc.Votes(r.self) {
			last = r.Applied
		}
		state = voterState{r.Term, r.entryAt(last, n.disk).term, last}
	} else {
		// A voter that was removed has no log left, but may have kept the position of a committed
		// entry, which every later leader must have.
		n.disk.GetNumbers(engine.Key(engine.KeyCommitted, m.Range), &state.LastIndex,
			&state.LastTerm)
		state.Term = state.LastTerm
	}
	answer := wire.Message{
		Kind:  wire.KindRecoveryReply,
		Range: m.Range,
		From:  m.To,
		To:    m.From,
		Index: m.Index,
	}
	answer.Body = wire.AppendNumbers(nil, state.numbers()...)
	n.send(from.StoreId, answer)
}

func (n *node) noteRecoveryReply(r *replica, from uint64, m wire.Message) {
	var state voterState
	_, err := wire.ReadNumbers(m.Body, state.numbers()...)
	if err != nil || r.recovery == nil || m.Index != r.recovery.Floor ||
		state.Term >= maxLogPosition {
		return
	}
	earlier, hasAnswered := r.recovery.Answers[from]
	switch {
	case n.diskState.recovering[r]:
		if r.PeerOn(from) != nil {
			r.recovery.Answers[from] = state
		}
	case !hasAnswered:
		wasAsked := r.recovery.laterVoters.PeerOn(from) != nil
		if wasAsked && len(r.recovery.Answers) < wire.MaxListed && !n.mustAbstain(r) {
			n.forgoVoteIn(r, state.Term)
			r.recovery.Answers[from] = state
			r.saveRecovery(n.disk) // Once r has the later list, nothing would make it ask again.
		}
	case earlier.isAheadOf(entryID{state.LastIndex, state.LastTerm}):
		r.recovery.Answers[from] = state
		r.saveRecovery(n.disk) // That node may be dead by the next start.
	}
}

// forgoVoteIn does for a later voter's term what endRecovery does for those of the first answers.
// By now Raft's state machine may be running, and it has to start again to learn of the vote.
func (n *node) forgoVoteIn(r *replica, term uint64) {
	n.advance(r)
	if !n.hasReplica(r) || term < r.Term || (term == r.Term && r.Vote != raft.None) {
		return
	}
	n.dropGroup(r)
	r.Term = term
	r.Vote = r.self.Id
	n.depose(r)
}

// endRecovery lets r take part again. It records a vote for r itself in the highest term that it
// was told of, because r may have voted in that term and forgotten it.
func (n *node) endRecovery(r *replica) {
	for _, state := range r.recovery.Answers {
		if state.Term > r.Term {
			r.Term = state.Term
			r.Vote = raft.None
			r.Leader = raft.None
		}
	}
	r.Vote = cmp.Or(r.Vote, r.self.Id)
	r.saveProgress(n.disk)
	r.saveRecovery(n.disk)
	delete(n.diskState.recovering, r)
	n.waking.add(r)
}

func (r *replica) saveRecovery(disk *engine.Disk) {
	disk.Set(engine.Key(engine.KeyRecovery, r.id()), wire.EncodeJSON(r.recovery))
	disk.MustSync = true
}

// mayElect returns false for a message that would have r vote for a log, its own included, that is
// behind one which a voter reported during the recovery.
func (n *node) mayElect(r *replica, m *raftpb.Message) bool {
	if r.recovery == nil {
		return true
	}
	var last entryID
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		last = entryID{m.GetIndex(), m.GetLogTerm()}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		last = r.entryAt(r.Last, n.disk)
	default:
		return true
	}
	mayAsk := n.now >= r.recovery.askAt
	isBehind := false
	for node, state := range r.recovery.Answers {
		if state.isAheadOf(last) && !n.diskState.Gone[node] {
			slog.Debug("withheld a vote from a log that may lack a forgotten entry", "node", n.id,
				"range", r.id())
			isBehind = true
			if mayAsk {
				n.askForLogEnd(r, node)
			}
		}
	}
	return !isBehind
}
