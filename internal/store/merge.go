package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// The stages of a merge are drawn at shape.Merge. Every node that has one of the two ranges has the other, so
// each leader learns how the other range stands from its own node, and any new leader can carry on from there.

// gatherTicks is how long a target waits for all of the source to freeze, before it lets the source serve again.
const gatherTicks = 2 * ticksPerSecond

// offer is a merge command on its way from the source's leader to the target's.
type offer struct {
	Source      *metapb.Region
	TargetEpoch *metapb.RegionEpoch
	Fence       leadership.Fence
}

func (o offer) change() shape.Change {
	return shape.Change{Kind: shape.Expect, Epoch: o.TargetEpoch, Merge: &shape.Merge{Source: o.Source}}
}

// gathering is a target's leader waiting for the source to freeze.
type gathering struct {
	attempt  uint64
	beganAt  tick
	frozenOn []uint64
}

func (n *node) checkMerge(source *replica, into *metapb.Region) error {
	target := n.replicas[into.Id]
	if target == nil || source.Merge != nil {
		return errors.New("the target is not on this node, or the source is already merging")
	}
	_, err := target.After(offer{Source: source.Region, TargetEpoch: into.RegionEpoch}.change(), 0)
	return err
}

func (n *node) makeOffer(source *replica, s *step) {
	target, o := n.replicas[s.mergeInto.Id], offer{source.Region, s.mergeInto.RegionEpoch, s.fence}
	if leader := target.Peer(target.Leader); leader == target.self {
		n.takeOffer(target, o)
	} else if leader != nil {
		m := target.message(kindOffer, leader.Id)
		m.Body = encodeJSON(o)
		n.send(leader.StoreId, m)
	}
}

func (n *node) takeOffer(target *replica, o offer) {
	if n.raiseFence(o.Fence); target.leads() {
		n.beginStep(target, &step{change: o.change(), fence: o.Fence})
	}
}

// driveMerge does this node's part in the next stage of a merge. It runs at every tick, so nothing needs a retry.
func (n *node) driveMerge(target *replica) {
	m := target.Merge
	source := n.replicas[m.Source.Id]
	// The source was on all these nodes when it was offered, so it is absent only after a change of its own.
	movedOn := source == nil || source.Past(m.Source.RegionEpoch)
	if n.held(target) || !target.Majority(n.alive) {
		return
	}
	switch { // The source's part. proposeStage does nothing on a node that does not lead it.
	case movedOn || n.held(source):
	case m.Abandoned:
		n.proposeStage(source, shape.Thaw, m)
	case !m.Same(source.Merge):
		n.proposeStage(source, shape.Freeze, m)
	case target.leads():
		n.noteFrozen(target, n.id, m.Attempt)
	case target.Peer(target.Leader) != nil:
		note := target.message(kindFrozen, target.Leader)
		note.Index = m.Attempt
		n.send(target.Peer(target.Leader).StoreId, note)
	}
	switch gathered := n.gather(target); { // The part of the target's leader.
	case gathered == nil:
	case m.Abandoned && movedOn:
		n.proposeStage(target, shape.Release, m)
	case !m.Abandoned && (movedOn || n.now-gathered.beganAt > gatherTicks):
		n.proposeStage(target, shape.Abandon, m)
	}
}

// gather is nil unless r leads the target of a merge.
func (n *node) gather(r *replica) *gathering {
	if !r.leads() || !r.Expecting() || n.wake(r) == nil {
		return nil
	}
	if g := r.group; g.gathering == nil || g.gathering.attempt != r.Merge.Attempt {
		g.gathering = &gathering{attempt: r.Merge.Attempt, beganAt: n.now}
	}
	return r.group.gathering
}

func (n *node) noteFrozen(target *replica, node, attempt uint64) {
	gathered := n.gather(target)
	if gathered == nil || gathered.attempt != attempt {
		return
	}
	if !slices.Contains(gathered.frozenOn, node) {
		gathered.frozenOn = append(gathered.frozenOn, node)
	}
	if target.All(func(p *metapb.Peer) bool { return slices.Contains(gathered.frozenOn, p.StoreId) }) {
		n.proposeStage(target, shape.Absorb, target.Merge)
	}
}

// proposeStage does nothing unless r leads and is ready for the stage.
func (n *node) proposeStage(r *replica, stage shape.Kind, m *shape.Merge) {
	change := shape.Change{Kind: stage, Epoch: r.Region.RegionEpoch, Merge: m}
	if _, err := r.After(change, 0); err == nil && r.leads() && n.wake(r) != nil && r.Applied >= r.group.changingUntil {
		n.proposeChange(r, change, nil)
	}
}

// absorb hands the source's data to the target, where it lies.
func (n *node) absorb(target *replica, after *shape.Shape) {
	source := n.replicas[target.Merge.Source.Id]
	if source == nil || !target.Merge.Same(source.Merge) {
		n.disk.fail(fmt.Errorf("range %d must absorb range %d, which is not frozen here: start with an empty directory",
			target.id(), target.Merge.Source.Id))
		return
	}
	after.Declared += source.Declared
	target.Marks = target.Marks.Max(source.Marks)
	n.bury(source)
}

// awaitedHere says whether r is frozen for a target on this node, which may yet need its data.
func (n *node) awaitedHere(r *replica) bool {
	if !r.Frozen() {
		return false
	}
	target := n.replicas[r.Merge.Target]
	return target != nil && r.Merge.Same(target.Merge)
}
