package leadership

import (
	"encoding/json"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// compactEvery bounds the log, on disk and in memory. keptEntries spare a follower a snapshot.
	compactEvery = 1024
	keptEntries  = 256
	// maxHeld bounds the replies that wait for a stuck disk. Beyond it only heartbeats get through.
	maxHeld = 1024

	// A write that takes slowWrite makes a member sick for sickFor, and one that takes hungWrite ends its lease.
	slowWrite = 400 * time.Millisecond
	hungWrite = 3 * time.Second
	sickFor   = 10 * time.Second
)

// disk has one write in flight, and gathers the next. Nothing else waits for it.
type disk struct {
	next, flying *pendingWrite
	flyingSince  time.Duration
	lastTook     time.Duration
	sickUntil    time.Duration
	baseIndex    uint64
}

type pendingWrite struct {
	Write
	// held may be delivered only once the write is durable.
	held []*pb.Message
	// adopts says that the write ends a step of rejoining.
	adopts bool
}

func (d *disk) gather() *pendingWrite {
	if d.next == nil {
		d.next = new(pendingWrite)
	}
	return d.next
}

// last is the write that a message must wait for, or nil if the disk is up to date.
func (d *disk) last() *pendingWrite {
	if d.next != nil {
		return d.next
	}
	return d.flying
}

func (d *disk) stuckFor(now time.Duration) time.Duration {
	if d.flying == nil {
		return 0
	}
	return now - d.flyingSince
}

func (n *Node) nextWrite() *Write {
	d := &n.disk
	if d.flying != nil || d.next == nil {
		return nil
	}
	d.flying, d.next, d.flyingSince = d.next, nil, n.Now
	n.ballot.Stamp = n.random.Uint64()
	d.flying.Ballot = n.ballot
	return &d.flying.Write
}

// Stored reports that the write in flight is synced, and the mark moved.
func (n *Node) Stored(t Time) {
	n.advance(t)
	d := &n.disk
	done := d.flying
	d.lastTook, d.flying = d.stuckFor(n.Now), nil
	if d.lastTook > slowWrite {
		d.sickUntil = n.Now + sickFor
	}
	if done.adopts {
		n.finishRejoin()
	}
	n.deliver(done.held)
	n.settle()
}

func (n *Node) startRaft(l Log) {
	n.state, n.ballot, n.disk.baseIndex = l.Base, l.Ballot, l.Base.Index
	n.log = newMemoryLog(l, &n.state)
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(n.id), Storage: n.log, Applied: l.Base.Index,
		HeartbeatTick: 1, ElectionTick: quorumBeats, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 256 << 10, MaxInflightMsgs: 64, MaxUncommittedEntriesSize: 8 << 20,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	n.election = election{heardLeader: n.Now}
	n.drainRaft()
}

func (n *Node) stepRaft(m *pb.Message) {
	if w := n.disk.last(); w != nil && len(w.held) > maxHeld && m.GetType() != pb.MsgHeartbeat {
		return
	}
	_ = n.raft.Step(m) // It refuses only what a removed member sends.
}

func (n *Node) drainRaft() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
			changed := hard.GetTerm() != n.ballot.Term || ID(hard.GetVote()) != n.ballot.Vote
			n.ballot.Term, n.ballot.Vote, n.ballot.Commit = hard.GetTerm(), ID(hard.GetVote()), hard.GetCommit()
			if changed {
				n.disk.gather()
				n.awaitElection()
			}
		}
		n.followRole()
		for _, m := range ready.Messages {
			n.route(m)
		}
	}
	if n.state.Index >= n.disk.baseIndex+compactEvery {
		n.rebase()
		if first, _ := n.log.FirstIndex(); first+keptEntries < n.state.Index {
			must(n.log.Compact(n.state.Index - keptEntries))
		}
	}
}

func (n *Node) route(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageAppend:
		n.store(m)
		n.hold(m.GetResponses())
	case pb.MsgStorageApply:
		for _, e := range m.GetEntries() {
			n.apply(e)
		}
		n.deliver(m.GetResponses())
	case pb.MsgVote:
		// Raft would ask at once. But a candidate could then win, crash, and win the same term again.
		n.hold([]*pb.Message{m})
	default:
		n.deliver([]*pb.Message{m})
	}
}

func (n *Node) store(m *pb.Message) {
	if snapshot := m.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		var state State
		must(json.Unmarshal(snapshot.GetData(), &state))
		must(n.log.ApplySnapshot(snapshot))
		n.state = state
		n.rebase()
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		must(n.log.Append(entries))
		w := n.disk.gather()
		w.Entries = append(w.Entries, entries...)
	}
}

// rebase has the disk start again from the applied state.
func (n *Node) rebase() {
	w := n.disk.gather()
	w.Base, w.Entries = new(n.state), n.log.unapplied()
	n.disk.baseIndex = n.state.Index
}

func (n *Node) hold(messages []*pb.Message) {
	if w := n.disk.last(); w != nil {
		w.held = append(w.held, messages...)
	} else {
		n.deliver(messages)
	}
}

func (n *Node) deliver(messages []*pb.Message) {
	for _, m := range messages {
		if ID(m.GetTo()) == n.id {
			_ = n.raft.Step(m) // As in stepRaft.
			continue
		}
		// A leader that cannot serve falls silent, so that its followers replace it.
		if p := n.peer(ID(m.GetTo())); p != nil && (n.reign == nil || n.fitToLead()) {
			n.send(p, Message{Raft: m})
		}
		switch m.GetType() {
		case pb.MsgVote:
			n.awaitElection()
		case pb.MsgSnap:
			n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // If it is lost, the next probe finds out.
		}
	}
}

func (n *Node) apply(e *pb.Entry) {
	command, change := decodeEntry(e)
	before := n.state
	n.state = before.after(e.GetIndex(), e.GetTerm(), command)
	if change != nil {
		n.raft.ApplyConfChange(change)
		n.disk.gather() // Until the commit index is on disk, rejoining after a power cut would wait for a removed member.
	}
	if n.reign != nil && n.reign.term == e.GetTerm() {
		n.applyOwn(command, before)
	}
}
