package leadership

import (
	"cmp"
	"fmt"
	"maps"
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
	HardState
	// PreviousStamp is the stamp of the write before the last. The rollback marker still has it if
	// the process crashed between a write and the move of the marker.
	PreviousStamp uint64 `json:"previous_stamp,omitempty"`
	// NewVoter says that the last write changed the voter ID.
	NewVoter bool `json:"new_voter,omitempty"`
}

// HardState is the part of the log that every write replaces. It is Raft's HardState, and what
// rejoining adds to that.
type HardState struct {
	Term   uint64 `json:"term"`
	Vote   ID     `json:"vote"`
	Commit uint64 `json:"commit"`
	// Voter is the Raft ID whose state this log is, or zero once that ID has been given up.
	Voter ID `json:"voter,omitempty"`
	// Promised is a generation later than the log's own that this member has heard of, if any. The
	// member then never takes part in the log's generation again.
	Promised uint64 `json:"promised,omitempty"`
	// Stamp is drawn at random for each write, and copied to the rollback marker. A counter would
	// not do, since two copies of a disk that have gone different ways can reach the same count.
	Stamp uint64 `json:"stamp"`
	// Written is when the write was made. Release 0.1.1 ignores it, and does not write it.
	Written Moment `json:"written,omitzero"`
	// Stale records that this disk was found to be out of date. Without it, a reboot would erase
	// the rollback marker, and the disk would pass for merely unverified.
	Stale bool `json:"lost,omitempty"`
	// WasIntact says that the disk is Stale only because of its promise.
	WasIntact bool `json:"was_intact,omitempty"`
}

// Write is one change to the log. The shell must do three things, in this order: sync it, move the
// rollback marker to Stamp, and call Stored. It leaves the marker alone if the log is Stale and has
// promised nothing, so that the newest disk still matches if it is put back.
type Write struct {
	// Base, if set, replaces the base and all entries.
	Base *State `json:"base,omitempty"`
	// Entries each replace whatever is at or after their index.
	Entries []*pb.Entry `json:"entries,omitempty"`
	HardState
}

// After is the log with a write applied. It may reuse the receiver's entries.
func (l Log) After(w Write) (Log, error) {
	if w.Base != nil {
		l.Base = *w.Base
		l.Entries = nil
	}
	for _, e := range w.Entries {
		if e.GetIndex() <= l.Base.Index || e.GetIndex() > l.lastIndex()+1 {
			return l, fmt.Errorf("entry %d does not follow %d to %d",
				e.GetIndex(), l.Base.Index, l.lastIndex())
		}
		l.Entries = append(l.Entries[:e.GetIndex()-l.Base.Index-1], e)
	}
	l.PreviousStamp = l.Stamp
	l.NewVoter = l.Voter != w.Voter
	l.HardState = w.HardState
	return l, nil
}

// Empty says that the member has never belonged to a group, as far as its disk knows.
func (l Log) Empty() bool { return l.Base.Cluster == 0 }

// MayBeIntact is false if the disk is known to have lost what it stored in a generation, or before.
func (l Log) MayBeIntact(generation uint64) bool {
	return !l.Empty() && (!l.Stale || (l.WasIntact && l.Promised > generation))
}

func (l Log) lastIndex() uint64 { return l.Base.Index + uint64(len(l.Entries)) }

func (l Log) lastTerm() uint64 {
	if len(l.Entries) == 0 {
		return l.Base.IndexTerm
	}
	return l.Entries[len(l.Entries)-1].GetTerm()
}

// generation is zero until the log's group has formed, so that a restore which was never completed
// outranks no other log.
func (l Log) generation() uint64 {
	if !l.founded() {
		return 0
	}
	return l.Base.Generation
}

// CompareLogs orders logs by generation, then by their last regrouping, and then as Raft's
// elections do.
func CompareLogs(a, b Log) int {
	return cmp.Or(cmp.Compare(a.generation(), b.generation()), a.end().compare(b.end()),
		cmp.Compare(a.Term, b.Term), compareFoundings(a.Base, b.Base))
}

func (l Log) end() Position {
	return Position{RegroupTerm: l.Base.RegroupTerm, Term: l.lastTerm(), Index: l.lastIndex()}
}

// Last is the state after all entries, committed or not.
func (l Log) Last() State { return l.StateAt(l.lastIndex()) }

// StateAt is the state after the entries up to and including index, committed or not.
func (l Log) StateAt(index uint64) State {
	state := l.Base
	// The records are changed once at the end, because each change copies the table of all of them.
	changed := map[string][]byte{}
	for _, e := range l.Entries {
		if e.GetIndex() <= index {
			command, _ := decodeEntry(e)
			maps.Copy(changed, command.Records)
			command.Records = nil
			state = state.after(e.GetIndex(), e.GetTerm(), command)
		}
	}
	return state.withRecords(changed)
}

// compacted is the same log with its committed entries added up in the base.
func (l Log) compacted() Log {
	l.Base = l.StateAt(l.Commit)
	l.Entries = slices.DeleteFunc(slices.Clone(l.Entries), func(e *pb.Entry) bool {
		return e.GetIndex() <= l.Base.Index
	})
	return l
}

// decodeEntry reads Raft's own empty entries as a command that does nothing.
func decodeEntry(e *pb.Entry) (command Command, change *pb.ConfChange) {
	data := e.GetData()
	if e.GetType() == pb.EntryConfChange {
		change = new(pb.ConfChange)
		_ = proto.Unmarshal(data, change)
		data = change.GetContext()
	}
	if len(data) == 0 {
		return command, change
	}
	if err := decodeStrictly(data, &command); err != nil {
		command.unreadable = err.Error()
	}
	return command, change
}

// memoryLog is the log as Raft sees it. It runs ahead of the disk, so messages that depend on the
// disk are held back until their write is durable.
type memoryLog struct {
	*raft.MemoryStorage
	applied *State
}

func newMemoryLog(l Log, applied *State) memoryLog {
	m := memoryLog{raft.NewMemoryStorage(), applied}
	must(m.ApplySnapshot(&pb.Snapshot{Metadata: l.Base.metadata()}))
	must(m.Append(l.Entries))
	commit := min(max(l.Commit, l.Base.Index), l.lastIndex())
	must(m.SetHardState(&pb.HardState{
		Term:   new(l.Term),
		Vote:   new(uint64(l.Vote)),
		Commit: new(commit),
	}))
	return m
}

// Snapshot has no data. That is added when it is sent, if the state is small (sendSnapshot).
func (m memoryLog) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: m.applied.metadata()}, nil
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

// lastState is the state after all entries, committed or not.
func (m memoryLog) lastState() State {
	return Log{Base: *m.applied, Entries: m.unapplied()}.Last()
}

// metadata tells Raft the state's position and its configuration.
func (s State) metadata() *pb.SnapshotMetadata {
	conf := new(pb.ConfState)
	for _, m := range s.Members {
		switch {
		case m.Voter == 0:
			// No process has been admitted under this name, so Raft does not know of it.
		case m.Learner:
			conf.Learners = append(conf.Learners, uint64(m.Voter))
		default:
			conf.Voters = append(conf.Voters, uint64(m.Voter))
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
