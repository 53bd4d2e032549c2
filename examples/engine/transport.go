package main

// This file carries Raft's messages and copies between nodes, each in an HTTP request. Raft makes
// up for any that are lost.

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/meridian/nodekit"
)

// A request's status tells its sender what became of a message.
const (
	delivered = http.StatusOK
	// needsCopy says that the node does not have the replica yet.
	needsCopy = http.StatusNotFound
	// youAreRemoved says that a later configuration than the sender's lacks the sender.
	youAreRemoved = http.StatusGone
	refused       = http.StatusConflict
)

var peers = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

type envelope struct {
	From, To nodekit.NodeID
	Range    nodekit.RangeID
	ConfVer  uint64
	Message  *pb.Message
}

func (e *engine) keepAddrs(ctx context.Context) {
	for every := time.Tick(time.Second); ; <-every {
		if addrs, err := e.node.Addrs(ctx); err == nil {
			e.mu.Lock()
			e.addrs = addrs
			e.mu.Unlock()
		}
	}
}

// address returns where a message goes, and the body of its request.
func (r *replica) address(m *pb.Message) (addr string, body []byte) {
	to := r.Nodes[m.GetTo()]
	return r.e.addrs[to], encode(envelope{r.e.node.ID(), to, r.Range.ID, r.Range.Epoch.ConfVer, m})
}

// post returns 0 if there was no answer.
func post(ctx context.Context, addr string, body io.Reader) (status int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+"/raft", body)
	if err != nil || addr == "" {
		return 0
	}
	response, err := peers.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func (r *replica) send(m *pb.Message) {
	if m.GetType() == pb.MsgSnap {
		r.sendCopy(m.GetTo())
		return
	}
	addr, body := r.address(m)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), downAfter)
		defer cancel()
		status := post(ctx, addr, bytes.NewReader(body))
		r.e.mu.Lock()
		defer r.e.mu.Unlock()
		switch {
		case r.e.replicas[r.Range.ID] != r:
			// It has been removed meanwhile.
		case status == youAreRemoved:
			r.remove()
		case status == needsCopy && r.leads() && r.raft.Status().Progress[m.GetTo()].Match == 0:
			r.sendCopy(m.GetTo())
		}
	}()
}

// sendCopy sends a replica all of the range. A learner's copy goes at the coordinator's pace.
func (r *replica) sendCopy(to uint64) {
	of := r.describe()
	i := slices.IndexFunc(of.Replicas, func(each nodekit.Replica) bool { return each.ID == to })
	if i < 0 || r.copying[to] != nil {
		r.raft.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	snapshot, _ := r.Snapshot()
	addr, data := r.address(&pb.Message{
		Type: new(pb.MsgSnap), From: &r.id, To: &to, Term: &of.Term, Snapshot: snapshot,
	})
	ctx, cancel := context.WithCancel(context.Background())
	r.copying[to] = cancel
	go func() {
		defer cancel()
		outcome := raft.SnapshotFailure
		if r.e.copy(ctx, of, of.Replicas[i], addr, bytes.NewReader(data)) == delivered {
			outcome = raft.SnapshotFinish
		}
		r.e.mu.Lock()
		defer r.e.mu.Unlock()
		delete(r.copying, to)
		r.raft.ReportSnapshot(to, outcome)
	}()
}

func (e *engine) copy(
	ctx context.Context, of nodekit.Range, to nodekit.Replica, addr string, body io.Reader,
) (status int) {
	if to.Learner {
		pace, err := e.node.BeginCopy(ctx, of, to)
		if err != nil {
			return 0
		}
		defer pace.End()
		body = pacedReader{ctx, body, pace}
	}
	return post(ctx, addr, body)
}

type pacedReader struct {
	ctx  context.Context
	from io.Reader
	pace *nodekit.Copy
}

func (p pacedReader) Read(b []byte) (int, error) {
	n, err := p.from.Read(b)
	if err != nil {
		return n, err
	}
	return n, p.pace.Pace(p.ctx, n)
}

// reviewCopies ends those that are no longer needed.
func (r *replica) reviewCopies() {
	for to, cancel := range r.copying {
		progress, isFollower := r.raft.Status().Progress[to]
		if !isFollower || progress.State == tracker.StateReplicate {
			cancel()
		}
	}
}

// askIfRemoved has a follower ask its peers now and then, since a leader tells nothing to one that
// it has removed. The message has no type, so only its envelope is read.
func (r *replica) askIfRemoved(now time.Time) {
	if r.leads() || now.Sub(r.askedAt) < downAfter {
		return
	}
	r.askedAt = now
	for _, each := range r.Range.Replicas {
		if each.ID != r.id {
			r.send(&pb.Message{From: &r.id, To: &each.ID})
		}
	}
}

func (e *engine) receive(w http.ResponseWriter, request *http.Request) {
	var in envelope
	err := gob.NewDecoder(request.Body).Decode(&in)
	if err != nil || in.To != e.node.ID() || in.Message == nil {
		w.WriteHeader(refused)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	w.WriteHeader(e.deliver(in))
}

func (e *engine) deliver(in envelope) (status int) {
	m := in.Message
	r := e.replicas[in.Range]
	if r != nil && r.id < m.GetTo() {
		r.remove() // The range has come back to this node, as another replica.
		r = nil
	}
	switch {
	case r != nil && in.ConfVer < r.Range.Epoch.ConfVer && !r.has(m.GetFrom()):
		return youAreRemoved
	case m.GetTo() <= e.removed[in.Range] || (r != nil && r.id != m.GetTo()) || m.Type == nil:
		return refused
	case r == nil && m.GetType() != pb.MsgSnap:
		return needsCopy
	case r == nil:
		var s state
		if decode(m.Snapshot.GetData(), &s) != nil || e.holdsKeysOf(s.Range) {
			return refused // It may have yet to apply the split that makes this range.
		}
		hard := &pb.HardState{Term: m.Term, Commit: &s.Index}
		r = e.start(file{ID: m.GetTo(), State: s, Hard: hard})
		r.save()
	}
	r.Nodes[m.GetFrom()] = in.From
	isAnswer := m.GetType() == pb.MsgAppResp || m.GetType() == pb.MsgHeartbeatResp
	if isAnswer && m.GetTerm() == r.raft.BasicStatus().GetTerm() {
		r.heard[m.GetFrom()] = time.Now()
	}
	_ = r.raft.Step(m) // It refuses only the answers of replicas that have left.
	r.advance()
	return delivered
}

func (e *engine) holdsKeysOf(other nodekit.Range) bool {
	for _, r := range e.replicas {
		if r.Range.Contains(other.Start) || other.Contains(r.Range.Start) {
			return true
		}
	}
	return false
}
