package store

import (
	"fmt"
	"io"
	"log"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/store/shape"
)

const (
	heartbeatTicks = 3
	// electionTicks is only the fallback: a dead node is noticed by its link, which starts elections at once.
	electionTicks = 15

	// A log is trimmed of what every replica has. Past these bounds it is halved regardless, and a replica
	// that needed the rest gets a copy. Only the bytes count while one is catching up, or a busy range would
	// outrun every copy.
	maxLogEntries      = 8192
	maxLogBytes        = 16 << 20
	entryOverheadBytes = 100
	// minTrimEntries keeps a busy range from trimming at every tick.
	minTrimEntries = 64
)

// group is what a replica has only while it is awake: its Raft state machine, and the work that waits on it.
type group struct {
	raft *raft.RawNode
	// log mirrors the entries on the disk.
	log      *raft.MemoryStorage
	logBytes int
	// lead is the leader as Raft last said.
	lead uint64
	// floor is an index that every replica's log has reached.
	floor uint64
	// busyUntil keeps it awake, so that a range in use does not fall asleep between two requests.
	busyUntil tick
	// standsAt is the earliest tick at which it may stand for election again without a timeout.
	standsAt tick
	// waiters is who waits for each proposal, by its ID.
	waiters map[uint64]waiter
	// stranger is the last sender that joined the range after the shape that this replica knows.
	stranger *metapb.Peer

	// The rest is cleared with each change of leader, and is seldom used by any other replica.
	followers map[uint64]*follower
	step      *step
	// changingUntil is the index of the last change proposed. No other is, until that one is applied.
	changingUntil uint64
	gathering     *gathering
}

// storage is a log as Raft sees it. Copies do not go through Raft, which would hold one in a single message.
type storage struct {
	*raft.MemoryStorage
	state  *raftpb.HardState
	voters *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.state, s.voters, nil
}

func (storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// quietLogger keeps Raft's panics and drops its chatter, which thousands of groups would make unreadable.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any) {}

var raftLogger = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

// newGroup rebuilds a replica's Raft state machine, as a follower in the given term.
func (n *node) newGroup(r *replica, term, vote uint64) (*group, error) {
	g := &group{log: raft.NewMemoryStorage(), waiters: map[uint64]waiter{}, followers: map[uint64]*follower{}}
	base := &raftpb.SnapshotMetadata{Index: new(r.Base), Term: new(r.BaseTerm)}
	if err := g.log.ApplySnapshot(&raftpb.Snapshot{Metadata: base}); err != nil {
		return nil, err
	}
	entries := n.disk.loadLog(r)
	if err := g.log.Append(entries); err != nil || n.disk.err != nil {
		return nil, fmt.Errorf("cannot load the log of range %d: %w", r.id(), err)
	}
	g.logBytes = sizeOf(entries)
	voters := new(raftpb.ConfState)
	for _, p := range r.Region.Peers {
		if !shape.Votes(p) {
			voters.Learners = append(voters.Learners, p.Id)
			continue
		}
		if p != r.Outgoing() {
			voters.Voters = append(voters.Voters, p.Id)
		}
		if r.Outgoing() != nil && p.Role != metapb.PeerRole_IncomingVoter {
			voters.VotersOutgoing = append(voters.VotersOutgoing, p.Id)
		}
	}
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: r.self.Id, Applied: r.Applied, Logger: raftLogger,
		Storage:      storage{g.log, &raftpb.HardState{Term: &term, Vote: &vote, Commit: new(r.Applied)}, voters},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true,
		MaxSizePerMsg: 512 << 10, MaxInflightMsgs: 256, MaxInflightBytes: 4 << 20,
		MaxUncommittedEntriesSize: maxLogBytes, MaxCommittedSizePerReady: maxLogBytes,
	})
	return g, err
}

func sizeOf(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data) + entryOverheadBytes
	}
	return size
}

// tell steps a message into r's group as if a replica had sent it in the current term.
func (n *node) tell(r *replica, from uint64, what raftpb.MessageType, m *raftpb.Message) {
	m.Type, m.From, m.To, m.Term = &what, &from, new(r.self.Id), new(r.Term)
	_ = r.group.raft.Step(m) // Raft refuses only a sender that has left the range.
	n.stirred[r] = true
}

// advance moves what a group has to store, send and apply into the turn. Raft may be told at once that it
// is stored, since nothing that follows from that leaves the node before the batch is committed.
func (n *node) advance(r *replica) {
	g, before := r.group, r.progress
	for g != nil && n.disk.err == nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		n.store(r, ready)
		for _, m := range ready.Messages {
			n.sendRaft(r, m)
		}
		for _, entry := range ready.CommittedEntries {
			if n.apply(r, entry); r.group != g {
				return // The entry removed this replica.
			}
		}
		g.raft.Advance(ready)
	}
	delete(n.stirred, r)
	if r.progress != before {
		n.disk.saveProgress(r)
	}
	if g != nil && g.step != nil {
		n.tryStep(r)
	}
}

func (n *node) store(r *replica, ready raft.Ready) {
	g, term, leader := r.group, r.Term, r.Leader
	n.disk.mustSync = n.disk.mustSync || ready.MustSync
	if len(ready.Entries) > 0 {
		for _, entry := range ready.Entries {
			n.disk.saveEntry(r.id(), entry)
		}
		last := ready.Entries[len(ready.Entries)-1].GetIndex()
		n.disk.deleteEntries(r.id(), last, r.Last)
		n.disk.fail(g.log.Append(ready.Entries))
		r.Last, g.logBytes = last, g.logBytes+sizeOf(ready.Entries)
	}
	if ready.HardState != nil {
		r.Term, r.Vote = ready.HardState.GetTerm(), ready.HardState.GetVote()
	}
	if ready.SoftState != nil {
		g.lead = ready.Lead
	}
	if g.lead != raft.None || r.Term != term || r.leads() {
		r.Leader = g.lead
	}
	if r.Term != term || r.Leader != leader {
		n.endLeading(r)
		r.servesFrom, r.behind = r.Last, nil
		for _, p := range r.Region.Peers {
			if r.leads() && !shape.Votes(p) {
				r.behind = append(r.behind, p.Id) // Until it shows otherwise.
			}
		}
	}
}

// endLeading drops what r was doing as a leader.
func (n *node) endLeading(r *replica) {
	n.refuseReads(r)
	g := r.group
	if g == nil {
		return
	}
	for _, f := range g.followers {
		f.cancelCopy()
	}
	clear(g.followers)
	n.refuseStep(r, n.notLeader(r))
	g.changingUntil, g.gathering = 0, nil
}

func (n *node) sendRaft(r *replica, m *raftpb.Message) {
	to := r.Peer(m.GetTo())
	if to == nil {
		to = r.group.stranger
	}
	if to.GetId() != m.GetTo() {
		return
	}
	out := r.message(kindRaft, to.Id)
	if r.leads() {
		out.Floor = r.group.floor
	}
	var err error
	out.Body, err = proto.Marshal(m)
	n.disk.fail(err)
	n.send(to.StoreId, out)
}

// stepRaft takes a message of Raft's from another replica.
func (n *node) stepRaft(r *replica, from *metapb.Peer, m *raftpb.Message, floor uint64) {
	fromLeader := m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat
	if r.group == nil && raft.IsResponseMsg(m.GetType()) && m.GetTerm() <= r.Term {
		return // It answers something from before the sleep.
	}
	if r.group == nil && m.GetTerm() > r.Term && m.GetType() != raftpb.MsgPreVote {
		n.depose(r)
	}
	g := n.wake(r)
	if g == nil {
		return
	}
	r.rested = false
	if fromLeader && m.GetTerm() >= r.Term {
		r.ledAt, g.floor = n.now, floor
	}
	if r.Peer(from.Id) == nil {
		g.stranger = from
	} else if r.leads() && raft.IsResponseMsg(m.GetType()) {
		f := n.follower(r, from.Id)
		f.heardAt, f.missing = n.now, false
	}
	_ = g.raft.Step(m)
	n.stirred[r] = true
}

func (n *node) tickGroup(r *replica) {
	if n.advance(r); r.group == nil {
		return
	}
	if r.leads() {
		n.tickLeader(r)
		n.finishReplacing(r)
	} else {
		n.tickFollower(r)
	}
	if r.group != nil {
		r.group.raft.Tick()
		n.stirred[r] = true
		n.trimLog(r, minTrimEntries)
	}
}

// tickFollower finds a leader for a follower that has not heard from one.
func (n *node) tickFollower(r *replica) {
	g, leader := r.group, r.Peer(r.Leader)
	if n.now-r.ledAt > electionTicks {
		n.supplyVoters(r)
	}
	switch {
	case len(g.waiters) == 0 && r.rested && r.Applied == r.Last,
		n.now >= g.busyUntil && !r.Majority(n.alive):
		n.sleep(r)
	case leader == nil: // Raft's own timeout sees to it.
	case n.alive(leader):
		if n.now-r.ledAt > heartbeatTicks && n.now%heartbeatTicks == 0 {
			n.send(leader.StoreId, r.message(kindRouse, leader.Id))
		}
	default:
		_ = g.raft.ForgetLeader()
		if n.heir(r) == r.self && n.now >= g.standsAt {
			g.standsAt = n.now + heartbeatTicks
			_ = g.raft.Campaign()
		}
	}
}

// heir is the one voter that stands as soon as the leader's node dies, so that votes are not split. If its log
// is too short to win, the others time out.
func (n *node) heir(r *replica) *metapb.Peer {
	heirs := slices.DeleteFunc(slices.Clone(r.Region.Peers), func(p *metapb.Peer) bool { return !shape.Votes(p) || !n.alive(p) })
	if len(heirs) == 0 {
		return nil
	}
	return heirs[r.id()%uint64(len(heirs))]
}

// trimLog drops the start of the log, if at least so many entries can go.
func (n *node) trimLog(r *replica, least uint64) {
	g := r.group
	through := min(g.floor, r.Applied)
	if r.Last-r.Base > maxLogEntries && !n.canCatchUp(r) || g.logBytes > maxLogBytes {
		through, least = max(through, r.Base+(r.Applied-r.Base+1)/2), 1
	}
	if through < r.Base+least {
		return
	}
	gone, err := g.log.Entries(r.Base+1, through+1, ^uint64(0))
	if n.disk.fail(err); err != nil {
		return
	}
	n.disk.fail(g.log.Compact(through))
	n.disk.deleteEntries(r.id(), r.Base, through)
	r.Base, r.BaseTerm, g.logBytes = through, gone[len(gone)-1].GetTerm(), g.logBytes-sizeOf(gone)
	if r.Base == r.Last {
		g.logBytes = 0 // Entries that were overwritten are still counted until here.
	}
	n.disk.saveProgress(r)
}
