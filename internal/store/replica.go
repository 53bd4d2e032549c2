package store

import (
	"bytes"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// A range is born with a log that is already trimmed, so that a new replica always starts from a copy.
const birthTerm, birthIndex = 1, 1

// progress is what a replica keeps on disk about its Raft group.
type progress struct {
	Term, Vote uint64
	// Leader won the election of Term, or is 0 if that is unknown or this replica has stepped down.
	Leader uint64
	// The log holds the entries after Base, up to Last. Base <= Applied <= Last.
	Base, BaseTerm, Last uint64
	// Applied is also the commit index: an entry is applied in the batch that learns of its commit.
	Applied uint64
	Marks   mvcc.Marks
}

func (p *progress) numbers() []*uint64 {
	return []*uint64{&p.Term, &p.Vote, &p.Leader, &p.Base, &p.BaseTerm, &p.Last, &p.Applied, &p.Marks.Horizon, &p.Marks.Newest}
}

// newborn is the progress of a range that is laid out or split off. All its replicas are told the same first
// leader, which stands in for an election.
func newborn(leader uint64, marks mvcc.Marks) progress {
	return progress{
		Term: birthTerm, Vote: leader, Leader: leader,
		Base: birthIndex, BaseTerm: birthTerm, Last: birthIndex, Applied: birthIndex, Marks: marks,
	}
}

// replica is one range on this node. While it sleeps this is all that it costs.
type replica struct {
	shape.Shape
	progress
	// self is its entry in the shape.
	self *metapb.Peer
	// group is nil while it sleeps.
	group *group
	// rested says that its leader let it sleep, and that nothing since suggests that it has missed anything.
	rested bool
	// servesFrom is the index that a leader must apply before it knows everything that was ever committed.
	servesFrom uint64
	// behind is the followers that lack part of this leader's log, by replica ID.
	behind []uint64
	// ledAt is the tick at which it last led or heard from a leader.
	ledAt tick
	// reportedTo is the last coordinator to which it may have reported.
	reportedTo leadership.Fence
}

func (r *replica) id() uint64 { return r.Region.Id }

// leads may be true of a deposed leader: only a majority can confirm it.
func (r *replica) leads() bool { return r.Leader == r.self.Id }

func (r *replica) serves() bool { return r.leads() && r.Applied >= r.servesFrom }

func (r *replica) data() mvcc.Range {
	return mvcc.Range{Start: r.Region.StartKey, End: r.Region.EndKey, Marks: r.Marks}
}

func (r *replica) message(k kind, to uint64) message {
	return message{Kind: k, Range: r.id(), From: r.self.Id, To: to, Term: r.Term, ConfVer: r.Region.RegionEpoch.ConfVer}
}

func startsBefore(a, b *replica) bool { return bytes.Compare(a.Region.StartKey, b.Region.StartKey) < 0 }

func startingAt(position []byte) *replica {
	return &replica{Shape: shape.Shape{Region: &metapb.Region{StartKey: position}}}
}

// index makes a replica findable. Its shape must not change until unindex.
func (n *node) index(r *replica) {
	r.self = r.PeerOn(n.id)
	n.replicas[r.id()] = r
	n.byStart.Set(r)
	n.declared += r.Declared
	n.highestID, n.highestTimestamp = max(n.highestID, r.id()), max(n.highestTimestamp, r.Marks.Newest)
	for _, p := range r.Region.Peers {
		n.highestID = max(n.highestID, p.Id, p.StoreId)
		if p != r.self {
			if n.shared[p.StoreId]++; n.shared[p.StoreId] == 1 {
				n.mesh.Introduce(p.StoreId)
			}
		}
	}
	if r.Expecting() {
		n.merging[r] = true
	}
}

func (n *node) unindex(r *replica) {
	delete(n.replicas, r.id())
	delete(n.merging, r)
	n.byStart.Delete(r)
	n.declared -= r.Declared
	for _, p := range r.Region.Peers {
		if n.shared[p.StoreId]--; n.shared[p.StoreId] <= 0 {
			delete(n.shared, p.StoreId)
		}
	}
}

// holds says whether r is still this node's replica of its range.
func (n *node) holds(r *replica) bool { return n.replicas[r.id()] == r }

// create makes a replica whose data is already in place.
func (n *node) create(s shape.Shape, p progress) *replica {
	r := &replica{Shape: s, progress: p, ledAt: n.now}
	n.index(r)
	n.disk.saveShape(r)
	n.disk.saveProgress(r)
	n.restless[r] = true
	return r
}

func (n *node) reshape(r *replica, s shape.Shape) {
	n.unindex(r)
	r.Shape = s
	n.index(r)
	n.disk.saveShape(r)
	n.toReport[r] = true
}

// forget drops a replica and its log, and leaves its data.
func (n *node) forget(r *replica) {
	n.dropGroup(r)
	n.unindex(r)
	n.disk.deleteEntries(r.id(), r.Base, r.Last)
	n.disk.delete(key(keyProgress, r.id()))
	n.disk.delete(key(keyShape, r.id()))
	n.disk.mustSync = true
}

// bury forgets a replica for good. Were it made again by a late copy or split, it would have forgotten its votes.
func (n *node) bury(r *replica) {
	n.forget(r)
	n.disk.setNumbers(key(keyTombstone, r.id()), &r.self.Id, &r.Region.RegionEpoch.ConfVer)
}

// buried says whether a shape would bring back the last replica of its range that was here, or an earlier one.
func (n *node) buried(s shape.Shape) bool {
	var id, confVer uint64
	return n.disk.getNumbers(key(keyTombstone, s.Region.Id), &id, &confVer) &&
		(s.PeerOn(n.id).Id == id || s.Region.RegionEpoch.ConfVer <= confVer)
}

// destroy cleans up a replica that is no longer part of its range.
func (n *node) destroy(r *replica, why string) {
	slog.Debug("replica destroyed", "node", n.id, "range", r.id(), "why", why)
	n.bury(r)
	n.disk.deleteData(r.Shape)
}

// overlapping is the replicas that hold any position from start up to end, in order.
func (n *node) overlapping(start, end []byte) (found []*replica) {
	if r := n.replicaAt(start); r != nil {
		start = r.Region.StartKey
	}
	n.byStart.Ascend(startingAt(start), func(r *replica) bool {
		inside := shape.Below(r.Region.StartKey, end)
		if inside {
			found = append(found, r)
		}
		return inside
	})
	return found
}

func (n *node) replicaAt(position []byte) (found *replica) {
	n.byStart.Descend(startingAt(position), func(r *replica) bool {
		if r.Holds(position) {
			found = r
		}
		return false
	})
	return found
}
