package leadership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Log is everything on a member's disk. The zero Log is an empty directory.
type Log struct {
	Base State `json:"base"`
	// Entries follow Base.Index without a gap.
	Entries []*pb.Entry `json:"entries,omitempty"`
	Ballot
	// PreviousStamp is there because a crash can fall between a write and the move of the mark.
	PreviousStamp uint64 `json:"previous_stamp,omitempty"`
}

// Ballot is the part of the log that every write replaces.
type Ballot struct {
	Term   uint64 `json:"term"`
	Vote   ID     `json:"vote"`
	Commit uint64 `json:"commit"`
	// Stamp is random for each write, so that no other history of this disk can match the mark.
	Stamp uint64 `json:"stamp"`
	// Lost records that this disk was caught out of date, so that a reboot cannot clear its name.
	Lost bool `json:"lost,omitempty"`
}

// Write is one change to the log. The shell syncs it, then moves the mark to Stamp unless it is Lost,
// and only then calls Stored.
type Write struct {
	// Base, if set, replaces the base and all entries.
	Base *State `json:"base,omitempty"`
	// Entries each replace whatever is at or after their index.
	Entries []*pb.Entry `json:"entries,omitempty"`
	Ballot
}

// After is the log with a write applied. It may reuse the receiver's entries.
func (l Log) After(w Write) (Log, error) {
	if w.Base != nil {
		l.Base, l.Entries = *w.Base, nil
	}
	for _, e := range w.Entries {
		if e.GetIndex() <= l.Base.Index || e.GetIndex() > l.lastIndex()+1 {
			return l, fmt.Errorf("entry %d does not follow %d to %d", e.GetIndex(), l.Base.Index, l.lastIndex())
		}
		l.Entries = append(l.Entries[:e.GetIndex()-l.Base.Index-1], e)
	}
	l.PreviousStamp, l.Ballot = l.Stamp, w.Ballot
	return l, nil
}

// Empty says that the member has never belonged to a group, as far as its disk knows.
func (l Log) Empty() bool { return l.Base.Cluster == 0 }

func (l Log) lastIndex() uint64 { return l.Base.Index + uint64(len(l.Entries)) }

func (l Log) lastTerm() uint64 {
	if len(l.Entries) == 0 {
		return l.Base.IndexTerm
	}
	return l.Entries[len(l.Entries)-1].GetTerm()
}

// generation is zero until the log's group has formed: a restore that was never completed outranks nothing.
func (l Log) generation() uint64 {
	if !l.founded() {
		return 0
	}
	return l.Base.Generation
}

// CompareLogs orders the logs of one generation as Raft's elections do.
func CompareLogs(a, b Log) int {
	return cmp.Or(cmp.Compare(a.generation(), b.generation()), cmp.Compare(a.lastTerm(), b.lastTerm()),
		cmp.Compare(a.lastIndex(), b.lastIndex()), cmp.Compare(a.Term, b.Term), compareFoundings(a.Base, b.Base))
}

// Last adds up all entries.
func (l Log) Last() State { return l.StateAt(l.lastIndex()) }

// StateAt adds up the entries through index, committed or not.
func (l Log) StateAt(index uint64) State {
	state := l.Base
	for _, e := range l.Entries {
		if e.GetIndex() <= index {
			command, _ := decodeEntry(e)
			state = state.after(e.GetIndex(), e.GetTerm(), command)
		}
	}
	return state
}

// decodeEntry reads Raft's own empty entries as a command that does nothing.
func decodeEntry(e *pb.Entry) (command Command, change *pb.ConfChange) {
	data := e.GetData()
	if e.GetType() == pb.EntryConfChange {
		change = new(pb.ConfChange)
		_ = proto.Unmarshal(data, change)
		data = change.GetContext()
	}
	_ = json.Unmarshal(data, &command)
	return command, change
}

// memoryLog is the log as Raft sees it. It runs ahead of the disk, and what depends on the disk is held back.
type memoryLog struct {
	*raft.MemoryStorage
	applied *State
}

func newMemoryLog(l Log, applied *State) memoryLog {
	m := memoryLog{raft.NewMemoryStorage(), applied}
	must(m.ApplySnapshot(&pb.Snapshot{Metadata: l.Base.metadata()}))
	must(m.Append(l.Entries))
	commit := min(max(l.Commit, l.Base.Index), l.lastIndex())
	must(m.SetHardState(&pb.HardState{Term: new(l.Term), Vote: new(uint64(l.Vote)), Commit: new(commit)}))
	return m
}

// Snapshot is made on demand, since the state is small.
func (m memoryLog) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Data: encode(m.applied), Metadata: m.applied.metadata()}, nil
}

func (m memoryLog) lastIndex() uint64 {
	last, _ := m.LastIndex()
	return last
}

func (m memoryLog) unapplied() []*pb.Entry {
	if m.lastIndex() == m.applied.Index {
		return nil
	}
	entries, err := m.Entries(m.applied.Index+1, m.lastIndex()+1, 1<<62)
	must(err)
	return slices.Clone(entries)
}

func (s State) metadata() *pb.SnapshotMetadata {
	conf := new(pb.ConfState)
	for _, m := range s.Members {
		if m.Learner {
			conf.Learners = append(conf.Learners, uint64(m.ID()))
		} else {
			conf.Voters = append(conf.Voters, uint64(m.ID()))
		}
	}
	return &pb.SnapshotMetadata{Index: new(s.Index), Term: new(s.IndexTerm), ConfState: conf}
}

// must guards calls that fail only if this package has broken one of Raft's invariants.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
