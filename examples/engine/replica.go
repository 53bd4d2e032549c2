package main

// This file is one replica of a range: a Raft group's member, with its file. All of it runs under
// the engine's lock.

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/nodekit"
)

const (
	tickInterval = 100 * time.Millisecond
	// downAfter is the silence after which a follower no longer counts, as nodekit.Range asks.
	downAfter = 3 * time.Second
	// keptEntries is how far a follower may lag before it needs a copy.
	keptEntries = 1000
)

// version is a key's value from a timestamp on.
type version struct {
	TS    uint64
	Value []byte
}

// visibleAt returns the index of the version that a read at ts sees, or -1.
func visibleAt(versions []version, ts uint64) int {
	return sort.Search(len(versions), func(i int) bool { return versions[i].TS > ts }) - 1
}

// command is an entry of the log: a step, a write, or nothing.
type command struct {
	ID      uint64
	Step    *nodekit.Step
	Key     string
	Version *version
}

// state is what the log has built up to Index. It is also what a copy carries.
type state struct {
	Range            nodekit.Range
	Index, IndexTerm uint64
	Conf             *pb.ConfState
	// Nodes has the node of every replica that the range has had.
	Nodes             map[uint64]nodekit.NodeID
	Values            map[string][]version
	Newest, Collected uint64
}

// file is a replica on the disk. Without a Conf in its State, it is one that was removed.
type file struct {
	ID      uint64
	State   state
	Hard    *pb.HardState
	Entries []*pb.Entry
}

type replica struct {
	state
	*raft.MemoryStorage
	e    *engine
	id   uint64
	raft *raft.RawNode
	// heard is when each follower last answered, since this replica began to lead at ledSince.
	heard    map[uint64]time.Time
	ledSince time.Time
	askedAt  time.Time
	waiting  map[uint64]func(isApplied bool)
	copying  map[uint64]context.CancelFunc
}

// found makes this node's replica of a new range, unless a crash has had it made before.
func (e *engine) found(of nodekit.Range, s state, campaigns bool) {
	s.Range = of
	s.Index = 1
	s.IndexTerm = 1
	s.Conf = new(pb.ConfState)
	s.Nodes = map[uint64]nodekit.NodeID{}
	var own uint64
	for _, each := range of.Replicas {
		s.Nodes[each.ID] = each.Node
		if each.Learner {
			s.Conf.Learners = append(s.Conf.Learners, each.ID)
		} else {
			s.Conf.Voters = append(s.Conf.Voters, each.ID)
		}
		if each.Node == e.node.ID() {
			own = each.ID
		}
	}
	if e.replicas[of.ID] != nil || own <= e.removed[of.ID] {
		return
	}
	r := e.start(file{ID: own, State: s, Hard: &pb.HardState{Term: &s.IndexTerm, Commit: &s.Index}})
	r.save()
	if campaigns {
		_ = r.raft.Campaign() // Otherwise the range waits for an election timeout.
	}
}

func (e *engine) load(path string) error {
	var f file
	data, err := os.ReadFile(path)
	if err == nil {
		err = decode(data, &f)
	}
	if err == nil && f.State.Conf == nil {
		e.removed[f.State.Range.ID] = f.ID
	} else if err == nil {
		e.start(f)
	}
	return err
}

func (e *engine) start(f file) *replica {
	r := &replica{
		state: f.State, MemoryStorage: raft.NewMemoryStorage(), e: e, id: f.ID,
		heard: map[uint64]time.Time{}, waiting: map[uint64]func(bool){},
		copying: map[uint64]context.CancelFunc{},
	}
	must(r.ApplySnapshot(&pb.Snapshot{Metadata: r.metadata()}))
	must(errors.Join(r.SetHardState(f.Hard), r.Append(f.Entries)))
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: f.ID, Storage: r, Applied: r.Index, ElectionTick: 20, HeartbeatTick: 2,
		MaxSizePerMsg: maxValueBytes, MaxInflightMsgs: 16, MaxUncommittedEntriesSize: 64 << 20,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	r.measure()
	e.replicas[r.Range.ID] = r
	return r
}

func (r *replica) metadata() *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{ConfState: r.Conf, Index: new(r.Index), Term: new(r.IndexTerm)}
}

// Snapshot is raft.Storage's.
func (r *replica) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: r.metadata(), Data: encode(r.state)}, nil
}

func (r *replica) leads() bool { return r.raft.BasicStatus().RaftState == raft.StateLeader }

// has counts a voter that is on its way out of a joint configuration too.
func (r *replica) has(id uint64) bool {
	return slices.Contains(slices.Concat(r.Conf.Voters, r.Conf.VotersOutgoing, r.Conf.Learners), id)
}

func (r *replica) describe() nodekit.Range {
	status := r.raft.Status()
	d := r.Range
	d.Leader = r.Nodes[status.Lead]
	d.Term = status.GetTerm()
	d.Replicas = slices.Clone(d.Replicas)
	followed := 0
	for i, each := range d.Replicas {
		progress := status.Progress[each.ID]
		d.Replicas[i].Pending = progress.Match == 0 || progress.State == tracker.StateSnapshot
		d.Replicas[i].Down = 0
		isHeard := each.ID == r.id || time.Since(r.heard[each.ID]) < downAfter
		if isHeard && !each.Learner {
			followed++
		}
		silence := min(time.Since(r.heard[each.ID]), time.Since(r.ledSince))
		// A replica that waits for its first copy cannot answer yet.
		if !isHeard && silence >= downAfter && r.copying[each.ID] == nil {
			d.Replicas[i].Down = silence
		}
	}
	isSettled := r.IndexTerm == d.Term && len(r.Conf.VotersOutgoing) == 0
	d.Serves = r.leads() && isSettled && 2*followed > len(r.Conf.Voters)
	return d
}

func (e *engine) keepTicking() {
	for now := range time.Tick(tickInterval) {
		e.mu.Lock()
		for _, r := range e.replicas {
			r.raft.Tick()
			r.reviewCopies()
			r.askIfRemoved(now)
			r.advance()
		}
		e.mu.Unlock()
	}
}

// advance does whatever Raft has ready. Nobody hears of a change until it is on the disk.
func (r *replica) advance() {
	for r.has(r.id) && r.raft.HasReady() {
		ready := r.raft.Ready()
		if ready.SoftState != nil {
			r.ledSince = time.Now()
			clear(r.heard)
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.state = state{}
			must(decode(ready.Snapshot.Data, &r.state))
			must(r.ApplySnapshot(&pb.Snapshot{Metadata: r.metadata()}))
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			must(r.SetHardState(ready.HardState))
		}
		must(r.Append(ready.Entries))
		var applied []uint64
		for _, entry := range ready.CommittedEntries {
			applied = append(applied, r.apply(entry))
		}
		if ready.MustSync || len(applied) > 0 || !raft.IsEmptySnap(ready.Snapshot) {
			r.save()
			r.e.node.Changed(r.Range.ID)
		}
		for _, id := range applied {
			if then := r.waiting[id]; then != nil {
				delete(r.waiting, id)
				then(true)
			}
		}
		for _, message := range ready.Messages {
			r.send(message)
		}
		r.raft.Advance(ready)
	}
	if !r.leads() {
		r.failWaiting()
	}
	if !r.has(r.id) {
		r.remove()
	}
}

// failWaiting answers the callers of a former leader, whose commands Raft may drop without a word.
func (r *replica) failWaiting() {
	for _, then := range r.waiting {
		then(false)
	}
	clear(r.waiting)
}

// apply returns the ID of the entry's command.
func (r *replica) apply(entry *pb.Entry) uint64 {
	r.Index = entry.GetIndex()
	r.IndexTerm = entry.GetTerm()
	data := entry.Data
	var change *pb.ConfChangeV2
	if entry.GetType() == pb.EntryConfChangeV2 {
		change = new(pb.ConfChangeV2)
		must(proto.Unmarshal(data, change))
		data = change.Context
	}
	var c command
	if len(data) > 0 {
		must(decode(data, &c))
	}
	if c.Step != nil && c.Step.Before.Epoch != r.Range.Epoch {
		return c.ID // Another step has come first.
	}
	if change != nil {
		r.Conf = r.raft.ApplyConfChange(change)
	}
	if c.Step != nil {
		r.takeStep(c.Step.After)
	}
	if c.Version != nil && r.Range.Contains(positionOf(c.Key)) {
		at := visibleAt(r.Values[c.Key], c.Version.TS) + 1
		r.put(c.Key, slices.Insert(r.Values[c.Key], at, *c.Version))
		r.Newest = max(r.Newest, c.Version.TS)
	}
	return c.ID
}

func (s *state) put(key string, versions []version) {
	if s.Values == nil {
		s.Values = map[string][]version{}
	}
	s.Values[key] = versions
}

// takeStep stores what the kit has worked out. Any ranges after the first come from a split.
func (r *replica) takeStep(after []nodekit.Range) {
	r.Range = after[0]
	for _, each := range r.Range.Replicas {
		r.Nodes[each.ID] = each.Node
	}
	for _, piece := range after[1:] {
		s := state{Newest: r.Newest, Collected: r.Collected}
		for key, versions := range r.Values {
			if piece.Contains(positionOf(key)) {
				s.put(key, versions)
				delete(r.Values, key)
			}
		}
		r.e.found(piece, s, r.leads())
	}
}

func (r *replica) measure() {
	r.Range.Bytes = 0
	for key, versions := range r.Values {
		for _, v := range versions {
			r.Range.Bytes += int64(len(key) + len(v.Value))
		}
	}
}

func (r *replica) save() {
	r.measure()
	f := file{ID: r.id, State: r.state}
	f.Hard, _, _ = r.InitialState()
	if last, _ := r.LastIndex(); last > r.Index {
		f.Entries, _ = r.Entries(r.Index+1, last+1, math.MaxUint64)
	}
	r.e.write(f)
	if r.Index > keptEntries {
		_ = r.Compact(r.Index - keptEntries) // It fails if there is nothing to drop.
	}
}

func (r *replica) remove() {
	r.e.write(file{ID: r.id, State: state{Range: r.Range}})
	r.e.removed[r.Range.ID] = r.id
	delete(r.e.replicas, r.Range.ID)
	r.failWaiting()
	for _, cancel := range r.copying {
		cancel()
	}
}

// write replaces a file in one step. A node whose disk fails must stop.
func (e *engine) write(f file) {
	path := filepath.Join(e.dir, fmt.Sprint(f.State.Range.ID, ".range"))
	sync := func(path string) {
		opened, err := os.Open(path)
		must(err)
		must(errors.Join(opened.Sync(), opened.Close()))
	}
	must(os.WriteFile(path+".new", encode(f), 0o600))
	sync(path + ".new")
	must(os.Rename(path+".new", path))
	sync(e.dir)
}

func encode(value any) []byte {
	var buffer bytes.Buffer
	must(gob.NewEncoder(&buffer).Encode(value))
	return buffer.Bytes()
}

func decode(data []byte, into any) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode(into)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
