package othernodes

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/nodekit"
)

// table stands in for the Raft groups of all ranges: every node sees each change at once. So these
// engines test the kit and the coordinator, and no replication.
type table struct {
	mu     sync.Mutex
	ranges map[nodekit.RangeID]nodekit.Range
	// diedAt has the nodes that are dead.
	diedAt map[nodekit.NodeID]time.Time
	// copying has the learners, by ID, that a goroutine is sending their data.
	copying map[uint64]bool
	// lock, unless it is nil, is in the first range, and cannot be resolved.
	lock *nodekit.Lock

	// These are totals, for the test.
	steps     map[nodekit.StepKind]int
	checks    int
	searches  int
	collected uint64
}

// engine is one node's view of the table.
type engine struct {
	*table
	node *nodekit.Node
	// running ends with the node.
	running context.Context
	copies  sync.WaitGroup
}

const firstRangeBytes = 12_000_000

func (e *engine) CreateFirst(_ context.Context, first nodekit.Range) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	first.Bytes = firstRangeBytes
	e.ranges[first.ID] = first
	return nil
}

// current adds what a leader would know of its followers, after any election that is due.
func (t *table) current(id nodekit.RangeID) nodekit.Range {
	r := t.ranges[id]
	r.Replicas = slices.Clone(r.Replicas)
	var up []nodekit.NodeID
	voters := 0
	for i, replica := range r.Replicas {
		r.Replicas[i].Down = 0
		diedAt, isDead := t.diedAt[replica.Node]
		if isDead {
			r.Replicas[i].Down = time.Since(diedAt) + time.Second
		}
		if !replica.Learner {
			voters++
		}
		if !replica.Learner && !isDead {
			up = append(up, replica.Node)
		}
	}
	r.Serves = 2*len(up) > voters
	if r.Serves && !slices.Contains(up, r.Leader) {
		r.Leader = up[0]
		r.Term++
	}
	t.ranges[id] = r
	return r
}

func isOn(r nodekit.Range, node nodekit.NodeID) bool {
	return slices.ContainsFunc(r.Replicas, func(each nodekit.Replica) bool {
		return each.Node == node
	})
}

// held returns the node's ranges for which is is true.
func (e *engine) held(is func(nodekit.Range) bool) (found []nodekit.Range) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for id := range e.ranges {
		if r := e.current(id); isOn(r, e.node.ID()) && is(r) {
			found = append(found, r)
		}
	}
	return found
}

func (e *engine) Led() []nodekit.Range {
	led := e.held(func(r nodekit.Range) bool { return r.Leader == e.node.ID() })
	for _, r := range led {
		e.copyToLearners(r)
	}
	return led
}

func (e *engine) Range(id nodekit.RangeID) (nodekit.Range, bool) {
	found := e.held(func(r nodekit.Range) bool { return r.ID == id })
	return append(found, nodekit.Range{})[0], len(found) > 0
}

func (e *engine) Overlapping(start, end []byte) []nodekit.Range {
	return e.held(func(r nodekit.Range) bool {
		beginsInside := bytes.Compare(start, r.Start) <= 0 &&
			(len(end) == 0 || bytes.Compare(r.Start, end) < 0)
		return r.Contains(start) || beginsInside
	})
}

func (e *engine) Figures() nodekit.Figures {
	f := nodekit.Figures{CapacityBytes: 1 << 30}
	for _, r := range e.Overlapping(nil, nil) {
		f.Replicas++
		f.UsedBytes += uint64(r.Bytes)
		for _, replica := range r.Replicas {
			f.HighestID = max(f.HighestID, uint64(r.ID), replica.ID)
		}
	}
	return f
}

func (e *engine) Apply(step nodekit.Step) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if step.Kind == nodekit.Merge {
		target := e.ranges[step.Target.ID]
		if target.Epoch != step.Target.Epoch {
			return errors.New("the target has changed")
		}
		step.After[0].Leader = target.Leader
		step.After[0].Term = target.Term
		step.After[0].Bytes = target.Bytes + step.Before.Bytes
	}
	if e.ranges[step.Before.ID].Epoch != step.Before.Epoch {
		return errors.New("the range has changed")
	}
	e.steps[step.Kind]++
	delete(e.ranges, step.Before.ID)
	for _, r := range step.After {
		e.ranges[r.ID] = r
		e.node.Changed(r.ID)
	}
	return nil
}

func (e *engine) copyToLearners(r nodekit.Range) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, learner := range r.Replicas {
		if learner.Pending && learner.Down == 0 && !e.copying[learner.ID] {
			e.copying[learner.ID] = true
			e.copies.Go(func() { e.noteCopied(r, learner, e.send(r, learner)) })
		}
	}
}

// send gives up after a while, since it does not notice if the node ceases to lead.
func (e *engine) send(r nodekit.Range, learner nodekit.Replica) error {
	ctx, cancel := context.WithTimeout(e.running, 10*time.Second)
	defer cancel()
	paced, err := e.node.BeginCopy(ctx, r, learner)
	if err != nil {
		return err
	}
	defer paced.End()
	return paced.Pace(ctx, int(r.Bytes))
}

func (e *engine) noteCopied(r nodekit.Range, learner nodekit.Replica, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.copying, learner.ID)
	if _, exists := e.ranges[r.ID]; err != nil || !exists {
		return
	}
	r = e.current(r.ID)
	r.Replicas = slices.Clone(r.Replicas)
	for i := range r.Replicas {
		if r.Replicas[i].ID == learner.ID {
			r.Replicas[i].Pending = false
		}
	}
	e.ranges[r.ID] = r
	e.node.Changed(r.ID)
}

// SplitKey reads keys as numbers of 8 bytes.
func (e *engine) SplitKey(_ context.Context, r nodekit.Range, _ bool) ([]byte, error) {
	end := r.End
	if len(end) == 0 {
		end = bytes.Repeat([]byte{0xff}, 8)
	}
	sum := new(big.Int).Add(new(big.Int).SetBytes(r.Start), new(big.Int).SetBytes(end))
	return sum.Rsh(sum, 1).FillBytes(make([]byte, 8)), nil
}

func (e *engine) CheckLeader(_ context.Context, r nodekit.Range) error {
	now, _ := e.Range(r.ID)
	if !now.Serves || now.Term != r.Term {
		return errors.New("the node does not lead the range")
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.checks++
	return nil
}

func (e *engine) OldLock(
	_ context.Context, r nodekit.Range, below uint64, _ bool,
) (*nodekit.Lock, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.lock != nil && r.Contains(e.lock.Key) && e.lock.StartTS < below {
		e.searches++
		return e.lock, nil
	}
	return nil, nil
}

func (e *engine) Collect(safePoint uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.collected = max(e.collected, safePoint)
}
