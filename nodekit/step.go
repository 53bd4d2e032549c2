package nodekit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// StepKind says what a Step does.
type StepKind string

// A replica moves in three steps: AddLearner, Promote and Remove. The last two may come as one.
const (
	// AddLearner adds a replica without a vote, which the leader then sends a Copy.
	AddLearner StepKind = "add learner"
	// Promote gives a learner its vote.
	Promote StepKind = "promote"
	// Replace is Promote and Remove in one change, which needs Raft's joint consensus.
	Replace StepKind = "replace"
	// Remove takes a replica away. It is never the leader's.
	Remove StepKind = "remove"
	// Transfer has another voter lead.
	Transfer StepKind = "transfer"
	// Split divides the range. It keeps its ID and its first keys.
	Split StepKind = "split"
	// Merge gives the range's keys to a neighbour that has its replicas on the same nodes.
	Merge StepKind = "merge"
)

// Step is a command that the kit has checked. It comes from the latest coordinator, is for the
// range's present epoch, and leaves a majority of the voters healthy as far as Before shows. Only a
// Transfer may be the kit's own, once the node has not reached the coordinator for 15 s.
type Step struct {
	Kind StepKind
	// Before is the range, as Engine.Range has just described it.
	Before Range
	// After is the range as the step leaves it, and then any that a Split makes. Their bounds,
	// epochs and replicas are what the engine must store. After a Merge it is the Target.
	After []Range
	// Replica is the one to add, promote or remove, or that is to lead.
	Replica Replica
	// Replaced is the voter that leaves in a Replace.
	Replaced Replica
	// Target is the neighbour in a Merge, as the coordinator knows it. It too must still be at its
	// epoch when the step takes effect.
	Target Range
}

var errUnhealthy = errors.New("too few replicas would be healthy")

// planStep checks a command against its range, and works out the result.
func planStep(r Range, asked protocol.Step) (Step, error) {
	if asked.MergeInto != nil {
		return planMerge(r, rangeOf(protocol.RangeOf(asked.MergeInto)))
	}
	after := r
	after.Replicas = slices.Clone(r.Replicas)
	s := Step{Before: r}
	var err error
	switch {
	case asked.AddLearner != nil:
		s.Kind = AddLearner
		s.Replica, err = after.addLearner(replicaOf(asked.AddLearner))
	case asked.Promote != nil && asked.Replaces != nil:
		s.Kind = Replace
		s.Replica, err = after.promote(replicaOf(asked.Promote))
		if err == nil {
			s.Replaced, err = after.remove(replicaOf(asked.Replaces))
		}
	case asked.Promote != nil:
		s.Kind = Promote
		s.Replica, err = after.promote(replicaOf(asked.Promote))
	case asked.Remove != nil:
		s.Kind = Remove
		s.Replica, err = after.remove(replicaOf(asked.Remove))
	case asked.TransferTo != nil:
		s.Kind = Transfer
		s.Replica, err = after.transfer(replicaOf(asked.TransferTo))
	default:
		err = errors.New("the command is not known")
	}
	if err == nil && !after.hasHealthyMajority() {
		err = errUnhealthy
	}
	s.After = []Range{after}
	return s, err
}

func replicaOf(p *metapb.Peer) Replica { return Replica{ID: p.Id, Node: NodeID(p.StoreId)} }

func (r *Range) addLearner(learner Replica) (Replica, error) {
	clashes := func(each Replica) bool { return each.ID == learner.ID || each.Node == learner.Node }
	if learner.ID == 0 || learner.Node == 0 || slices.ContainsFunc(r.Replicas, clashes) {
		return learner, errors.New("the learner has no ID or node of its own")
	}
	learner.Learner = true
	learner.Pending = true
	r.Replicas = append(r.Replicas, learner)
	r.Epoch.ConfVer++
	return learner, nil
}

func (r *Range) promote(learner Replica) (Replica, error) {
	i := r.index(learner)
	if i < 0 || !r.Replicas[i].Learner || !r.Replicas[i].isHealthy() {
		return learner, fmt.Errorf("replica %d is no healthy learner", learner.ID)
	}
	r.Replicas[i].Learner = false
	r.Epoch.ConfVer++
	return r.Replicas[i], nil
}

func (r *Range) remove(replica Replica) (Replica, error) {
	i := r.index(replica)
	if i < 0 || replica.Node == r.Leader {
		return replica, fmt.Errorf("replica %d is not another of the range's", replica.ID)
	}
	replica = r.Replicas[i]
	r.Replicas = slices.Delete(r.Replicas, i, i+1)
	r.Epoch.ConfVer++
	return replica, nil
}

func (r *Range) transfer(to Replica) (Replica, error) {
	i := r.index(to)
	if i < 0 || to.Node == r.Leader || r.Replicas[i].Learner || !r.Replicas[i].isHealthy() {
		return to, fmt.Errorf("replica %d is not another healthy voter", to.ID)
	}
	r.Leader = to.Node
	r.Term++
	return r.Replicas[i], nil
}

func (r Range) hasHealthyMajority() bool {
	margin := 0
	for _, each := range r.Replicas {
		if !each.Learner && each.isHealthy() {
			margin++
		} else if !each.Learner {
			margin--
		}
	}
	return margin > 0
}

func planMerge(source, target Range) (Step, error) {
	merged := target
	switch {
	case len(source.End) > 0 && bytes.Equal(source.End, target.Start):
		merged.Start = source.Start
	case len(target.End) > 0 && bytes.Equal(target.End, source.Start):
		merged.End = source.End
	default:
		return Step{}, errors.New("only neighbours merge")
	}
	lacksPartner := func(own Replica) bool {
		isPartner := func(other Replica) bool { return other.Node == own.Node && !other.Learner }
		return own.Learner || !own.isHealthy() || !slices.ContainsFunc(target.Replicas, isPartner)
	}
	if len(source.Replicas) != len(target.Replicas) ||
		slices.ContainsFunc(source.Replicas, lacksPartner) {
		return Step{}, errors.New("ranges merge only with healthy voters on the same nodes")
	}
	merged.Epoch.Version = max(source.Epoch.Version, target.Epoch.Version) + 1
	return Step{Kind: Merge, Before: source, After: []Range{merged}, Target: target}, nil
}

// planSplit takes the keys in order, and the IDs of a new range for each.
func planSplit(r Range, keys [][]byte, ids []*pdpb.SplitID) (Step, error) {
	whole := r
	whole.Epoch.Version += uint64(len(keys))
	whole.Bytes /= int64(len(keys) + 1)
	whole.Load = Load{}
	pieces := []Range{whole}
	for i, key := range keys {
		last := &pieces[i]
		if !last.Contains(key) || bytes.Equal(key, last.Start) ||
			len(ids[i].NewPeerIds) != len(r.Replicas) {
			return Step{}, fmt.Errorf("split key %x is not inside the range, or lacks IDs", key)
		}
		last.End = key
		piece := whole
		piece.ID = RangeID(ids[i].NewRegionId)
		piece.Start = key
		piece.Replicas = slices.Clone(r.Replicas)
		for j, id := range ids[i].NewPeerIds {
			piece.Replicas[j].ID = id
		}
		pieces = append(pieces, piece)
	}
	return Step{Kind: Split, Before: r, After: pieces}, nil
}
