package main

// This file is what nodekit asks of an engine, and what clients ask of this one.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/nodekit"
)

const maxValueBytes = 1 << 20

var errNotLed = errors.New("the key or range is not led here: ask the coordinator for its route")

// engine is a nodekit.Engine, and a nodekit.Collector.
type engine struct {
	node *nodekit.Node
	dir  string

	mu       sync.Mutex
	replicas map[nodekit.RangeID]*replica
	// removed has the last replica that this node has had of a range. It must never come back,
	// since it would have forgotten its votes.
	removed map[nodekit.RangeID]uint64
	addrs   map[nodekit.NodeID]string
}

// positionOf is a key's place among the bounds of ranges. Gateways and commands look that up.
func positionOf(key string) []byte { return keycodec.Encode([]byte(key)) }

func openEngine(node *nodekit.Node, dir string) (*engine, error) {
	e := &engine{
		node: node, dir: dir,
		replicas: map[nodekit.RangeID]*replica{}, removed: map[nodekit.RangeID]uint64{},
	}
	files, err := os.ReadDir(dir)
	for _, each := range files {
		if filepath.Ext(each.Name()) == ".range" {
			err = errors.Join(err, e.load(filepath.Join(dir, each.Name())))
		}
	}
	return e, err
}

func (e *engine) CreateFirst(_ context.Context, first nodekit.Range) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	values := map[string][]version{"filler": {{Value: make([]byte, *fillBytes)}}}
	e.found(first, state{Values: values}, true)
	return nil
}

func (e *engine) Led() (led []nodekit.Range) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.replicas {
		if r.leads() {
			led = append(led, r.describe())
		}
	}
	return led
}

func (e *engine) Range(id nodekit.RangeID) (nodekit.Range, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if r := e.replicas[id]; r != nil {
		return r.describe(), true
	}
	return nodekit.Range{}, false
}

func (e *engine) Figures() nodekit.Figures {
	e.mu.Lock()
	defer e.mu.Unlock()
	f := nodekit.Figures{CapacityBytes: 1 << 30, Replicas: len(e.replicas)}
	for id, r := range e.replicas {
		f.UsedBytes += uint64(r.Range.Bytes)
		f.HighestTimestamp = max(f.HighestTimestamp, r.Newest)
		f.Collected = max(f.Collected, r.Collected)
		f.HighestID = max(f.HighestID, uint64(id), slices.Max(slices.Collect(maps.Keys(r.Nodes))))
	}
	return f
}

// Apply only proposes a step. The log checks its epoch again, in replica.apply.
func (e *engine) Apply(step nodekit.Step) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.replicas[step.Before.ID]
	if r == nil {
		return errNotLed
	}
	defer r.advance()
	proposal := encode(command{Step: &step})
	change := func(kinds ...pb.ConfChangeType) error {
		cc := &pb.ConfChangeV2{Context: proposal}
		for i, id := range []uint64{step.Replica.ID, step.Replaced.ID}[:len(kinds)] {
			cc.Changes = append(cc.Changes, &pb.ConfChangeSingle{Type: &kinds[i], NodeId: &id})
		}
		return r.raft.ProposeConfChange(cc)
	}
	switch step.Kind {
	case nodekit.AddLearner:
		return change(pb.ConfChangeAddLearnerNode)
	case nodekit.Promote:
		return change(pb.ConfChangeAddNode)
	case nodekit.Replace:
		return change(pb.ConfChangeAddNode, pb.ConfChangeRemoveNode)
	case nodekit.Remove:
		return change(pb.ConfChangeRemoveNode)
	case nodekit.Split:
		return r.raft.Propose(proposal)
	case nodekit.Transfer:
		r.raft.TransferLeader(step.Replica.ID)
		return nil
	}
	return errors.ErrUnsupported
}

// SplitKey halves the keys, which is near enough to halving the bytes or the load.
func (e *engine) SplitKey(_ context.Context, of nodekit.Range, _ bool) ([]byte, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.replicas[of.ID]
	if r == nil || len(r.Values) < 2 {
		return nil, errors.New("the range has too few keys")
	}
	return positionOf(slices.Sorted(maps.Keys(r.Values))[len(r.Values)/2]), nil
}

// CheckLeader commits an empty command, which is slower than ReadIndex, and proves as much.
func (e *engine) CheckLeader(ctx context.Context, of nodekit.Range) error {
	return e.commit(ctx, of, command{}, func(*replica) {})
}

// OldLock has no locks to find. It must still prove that it speaks for the range as it is now.
func (e *engine) OldLock(
	ctx context.Context, of nodekit.Range, _ uint64, _ bool,
) (*nodekit.Lock, error) {
	return nil, e.CheckLeader(ctx, of)
}

// Collect keeps, of each key, the versions that a read at the safe point or later can see.
func (e *engine) Collect(safePoint uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.replicas {
		for key, versions := range r.Values {
			r.Values[key] = versions[max(visibleAt(versions, safePoint), 0):]
		}
		r.Collected = max(r.Collected, safePoint)
		r.measure()
	}
}

// commit proposes a command, and calls then under the lock once it has been applied. It fails
// unless the range is still led here in the same term, and has the same keys.
func (e *engine) commit(
	ctx context.Context, of nodekit.Range, c command, then func(*replica),
) error {
	c.ID = rand.Uint64()
	done := make(chan error, 1)
	e.mu.Lock()
	r := e.replicas[of.ID]
	if r == nil || !r.leads() || r.raft.Propose(encode(c)) != nil {
		e.mu.Unlock()
		return errNotLed
	}
	r.waiting[c.ID] = func(isApplied bool) {
		status := r.raft.BasicStatus()
		if !isApplied || status.RaftState != raft.StateLeader || status.GetTerm() != of.Term ||
			r.Range.Epoch.Version != of.Epoch.Version {
			done <- errNotLed
			return
		}
		then(r)
		done <- nil
	}
	r.advance()
	e.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(r.waiting, c.ID)
		return ctx.Err()
	}
}

// serveKey writes a key at the caller's timestamp, or reads it as of that. A write that fails may
// still have happened, and can be repeated.
func (e *engine) serveKey(w http.ResponseWriter, request *http.Request) {
	key := request.PathValue("key")
	ts, tsErr := strconv.ParseUint(request.URL.Query().Get("ts"), 10, 64)
	value, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxValueBytes))
	if err := errors.Join(tsErr, err); err != nil {
		http.Error(w, "give ?ts=TIMESTAMP, and up to 1 MiB: "+err.Error(), http.StatusBadRequest)
		return
	}
	var of nodekit.Range
	for _, led := range e.Led() {
		if led.Contains(positionOf(key)) {
			of = led
		}
	}
	var c command
	if request.Method == http.MethodPut {
		c = command{Key: key, Version: &version{ts, value}}
	}
	status := http.StatusNotFound
	var found []byte
	err = e.commit(request.Context(), of, c, func(r *replica) {
		if i := visibleAt(r.Values[key], ts); ts < r.Collected {
			status = http.StatusGone
		} else if i >= 0 {
			status = http.StatusOK
			found = bytes.Clone(r.Values[key][i].Value)
		}
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusMisdirectedRequest)
		return
	}
	w.WriteHeader(status)
	_, _ = w.Write(found)
}
