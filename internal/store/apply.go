package store

import (
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// outcome is what became of a proposal.
type outcome struct {
	written mvcc.Result
	// regions is the range after a change, and any that were split off.
	regions []*metapb.Region
	err     error
}

type waiter struct {
	// term is that of the proposal. Once an entry of a later term is applied, it never will be.
	term   uint64
	finish func(outcome)
}

var errOutcomeUnknown = errors.New("the replica lost touch with its range, and cannot say whether the write was applied")

var confChanges = map[shape.Kind]raftpb.ConfChangeType{
	shape.AddLearner: raftpb.ConfChangeAddLearnerNode,
	shape.Promote:    raftpb.ConfChangeAddNode,
	shape.Remove:     raftpb.ConfChangeRemoveNode,
}

// confChangeOf is what a change to a range of this shape means to Raft, or nil.
func confChangeOf(s shape.Shape, c *shape.Change) *raftpb.ConfChangeV2 {
	if c == nil {
		return nil
	}
	what, ok := confChanges[c.Kind]
	if !ok {
		return nil
	}
	conf := new(raftpb.ConfChangeV2)
	if s.Outgoing() != nil {
		return conf // An empty change leaves the joint consensus.
	}
	conf.Changes = []*raftpb.ConfChangeSingle{{Type: &what, NodeId: new(c.Peer.GetId())}}
	if c.Kind == shape.Promote && c.Replaces != nil {
		conf.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		conf.Changes = append(conf.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(c.Replaces.GetId())})
	}
	return conf
}

// propose appends to the log of a range that this node leads. finish, if not nil, is called once.
func (n *node) propose(r *replica, p proposal, finish func(outcome)) {
	g := n.wake(r)
	if g == nil {
		return
	}
	p.ID = n.nextID()
	var err error
	if conf := confChangeOf(r.Shape, p.Change); conf != nil {
		conf.Context = p.encode()
		err = g.raft.ProposeConfChange(conf)
	} else {
		err = g.raft.Propose(p.encode())
	}
	g.busyUntil, n.stirred[r] = n.now+idleTicks, true
	if finish != nil && err != nil {
		finish(outcome{err: n.notLeader(r)})
	} else if finish != nil {
		g.waiters[p.ID] = waiter{r.Term, finish}
	}
}

func (n *node) failWaiters(r *replica) {
	for _, w := range r.group.waiters {
		w.finish(outcome{err: errOutcomeUnknown})
	}
	clear(r.group.waiters)
}

// apply carries out a committed entry. Its effect depends only on the log, so it is the same on every replica.
func (n *node) apply(r *replica, entry *raftpb.Entry) {
	g, data := r.group, entry.Data
	r.Applied = entry.GetIndex()
	if r.leads() {
		// The commit rests on what followers said of their disks. That is stored before anyone relies on it,
		// so that a follower which later forgets the entry is exposed, even if this node has crashed since.
		n.disk.mustSync = true
		if r.Applied == r.servesFrom {
			n.toReport[r] = true
		}
	}
	if len(data) == 0 { // Every term begins with an empty entry.
		for id, w := range g.waiters {
			if w.term < entry.GetTerm() {
				w.finish(outcome{err: n.notLeader(r)})
				delete(g.waiters, id)
			}
		}
		return
	}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var conf raftpb.ConfChangeV2
		n.disk.fail(proto.Unmarshal(data, &conf))
		data = conf.Context
	}
	p, err := decodeProposal(data)
	if err != nil {
		n.disk.fail(fmt.Errorf("range %d, entry %d: %w", r.id(), r.Applied, err))
		return
	}
	w, awaited := g.waiters[p.ID]
	delete(g.waiters, p.ID)
	var result outcome
	if p.Change != nil {
		result = n.applyChange(r, *p.Change)
	} else {
		result = n.applyWrite(r, p)
	}
	if awaited {
		w.finish(result)
	}
}

func (n *node) applyWrite(r *replica, p proposal) outcome {
	if err := n.checkVersion(r, p.Version); err != nil {
		return outcome{err: err}
	}
	data := r.data()
	written, err := mvcc.Apply(n.disk.batch, &data, p.Write)
	n.disk.fail(err)
	r.Marks, n.highestTimestamp = data.Marks, max(n.highestTimestamp, data.Newest)
	return outcome{written: written}
}

func (n *node) applyChange(r *replica, c shape.Change) (result outcome) {
	shapes, err := r.After(c, r.Applied)
	if err != nil {
		return outcome{err: n.staleRoute(r)}
	}
	for _, s := range shapes {
		result.regions = append(result.regions, s.Region)
	}
	after := shapes[0]
	if after.PeerOn(n.id) == nil {
		n.leave(r, n.lastApplied(r), "it applied its own removal")
		return result
	}
	if conf := confChangeOf(r.Shape, &c); conf != nil {
		r.group.raft.ApplyConfChange(conf)
	}
	switch c.Kind {
	case shape.AddLearner:
		if r.leads() {
			r.behind = append(r.behind, c.Peer.Id) // From its first report, or the planner would promote it at once.
			n.setCopyRate(r, c.Peer.Id, c.CopyBytesPerS)
		}
	case shape.Remove:
		if f := r.group.followers[c.Peer.Id]; f != nil {
			f.cancelCopy()
			delete(r.group.followers, c.Peer.Id)
		}
		if r.leads() {
			n.dismiss(r, c.Peer)
		}
	case shape.Absorb:
		n.absorb(r, &after)
	}
	n.reshape(r, after)
	if c.Kind == shape.AddLearner && r.serves() && n.alive(c.Peer) {
		n.beginCopy(r, r.Peer(c.Peer.Id), n.follower(r, c.Peer.Id)) // It is surely missing, and its rate is already reserved.
	}
	for _, piece := range shapes[1:] {
		if n.buried(piece) { // It came and went by copies of its own, while this range's was still on its way.
			n.disk.deleteData(piece)
			continue
		}
		born := n.create(piece, newborn(piece.PeerOn(c.Peer.GetStoreId()).GetId(), r.Marks))
		n.toReport[born] = true
	}
	return result
}
