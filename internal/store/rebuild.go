package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/nodekit/model"
)

const (
	// ordersPerIteration keeps a rebuild of thousands of ranges from stalling the node's other
	// ranges.
	ordersPerIteration = 16
	// maxReplayBytes ends a replay long before its batch reaches Pebble's limit of 4 GiB.
	maxReplayBytes = 1 << 30
)

// rebuild carries out the orders of `meridian range recover`, which turn sealed replicas into new
// ranges. It replays all the logs before it makes any range, because the log of a merge's target
// can write to the keys of its source. Each replay and each order is atomic, and can be repeated.
func (p *process) rebuild(ctx context.Context, orders pdext.Orders) (struct{}, error) {
	if orders.Number == 0 {
		return struct{}{}, errors.New("orders need a ballot")
	}
	// A member of release 0.1.1 gives no time of the rebuild, so the oracle's must do. If this call
	// fails, an earlier one will: nodes ask every 10 s, and the rebuild has waited for 45 s.
	_ = p.coordinator.Issued.Refresh(ctx)
	for _, stage := range []func(*node, pdext.Order) error{(*node).replayFor, (*node).carryOut} {
		for some := range slices.Chunk(orders.Orders, ordersPerIteration) {
			err := p.underBallot(ctx, orders.Ballot, func(n *node) (err error) {
				for _, order := range some {
					err = errors.Join(err, stage(n, order))
				}
				return err
			})
			if err != nil {
				return struct{}{}, err
			}
		}
	}
	return struct{}{}, nil
}

// replayFor applies the writes in a sealed replica's log that it did not know to be committed. A
// follower learns of a commit after the client does, so these may well have been acknowledged.
func (n *node) replayFor(order pdext.Order) error {
	r := n.replicas[uint64(order.Source)]
	if r == nil || !r.sealed || len(order.Ranges) == 0 {
		return nil
	}
	if err := n.replayLog(r); err != nil {
		return err
	}
	// The target's log may have later writes to r's keys, even if no order keeps the target's own.
	if target := n.sealedTargetOf(r); target != nil {
		return n.replayLog(target)
	}
	return nil
}

func (n *node) replayLog(r *replica) error {
	if r.Applied == r.Last {
		return nil
	}
	entries := r.loadLog(n.disk)
	if n.disk.Err != nil {
		return n.disk.Err
	}
	current := r.Descriptor
	for _, entry := range entries[r.Applied-r.Base:] {
		err := n.catchPanic(func() error { return n.replay(r, &current, entry) })
		if err != nil {
			slog.Warn(
				"could not replay the end of a surviving replica's log, so those writes are lost",
				"node", n.id, "range", r.id(), "why", err)
			break
		}
	}
	r.Applied = r.Last
	r.saveProgress(n.disk)
	n.disk.MustSync = true
	return nil
}

// replay applies one entry's write. A change of the descriptor is only tracked in current, to tell
// which later writes are valid. The replica itself keeps all its keys, since the orders say who
// gets them.
func (n *node) replay(r *replica, current *rangedesc.Descriptor, entry *raftpb.Entry) error {
	if len(entry.Data) == 0 {
		return nil
	}
	p, err := proposalIn(entry)
	if err != nil {
		return err
	}
	if n.disk.Batch.Len() > maxReplayBytes {
		return errors.New("its writes are too large for one batch")
	}
	if p.Change != nil {
		return n.followChange(r, current, *p.Change, entry.GetIndex())
	}
	if current.Frozen() || p.Version != versionOf(current.Region) {
		return nil // Every replica refuses this write.
	}
	data := mvcc.Range{
		Start:      current.Region.StartKey,
		End:        current.Region.EndKey,
		Watermarks: r.Watermarks,
		IsReplay:   true,
	}
	if _, err := mvcc.Apply(n.disk.Batch, &data, p.Write); err != nil {
		return err
	}
	for _, owner := range n.overlapping(data.Start, data.End) {
		owner.Watermarks = owner.Watermarks.Max(data.Watermarks)
		owner.saveProgress(n.disk)
	}
	return nil
}

func (set *replicaSet) followChange(
	r *replica, current *rangedesc.Descriptor, c rangedesc.Change, index uint64,
) error {
	descriptors, err := current.After(c, index)
	if err != nil {
		return nil // Every replica refuses this change.
	}
	if c.Kind == rangedesc.Absorb {
		source := set.replicas[current.Merge.Source.Id]
		if source == nil || !source.sealed || !source.IsFrozenFor(current.Merge) {
			return fmt.Errorf("range %d is not here to be absorbed", current.Merge.Source.Id)
		}
		r.Watermarks = r.Watermarks.Max(source.Watermarks)
	}
	*current = descriptors[0]
	return nil
}

// carryOut replaces a sealed replica, or nothing at all, by the order's ranges.
func (n *node) carryOut(order pdext.Order) error {
	source := n.replicas[uint64(order.Source)]
	if order.Source != 0 && (source == nil || !source.sealed) {
		return fmt.Errorf("this node has no sealed replica of range %d", order.Source)
	}
	descriptors, err := n.descriptorsFor(order, source)
	if err != nil {
		return err
	}
	var watermarks mvcc.Watermarks
	if source != nil {
		watermarks = source.Watermarks
		n.dropWithTombstone(source, source.Region.Peers)
		deleteAllBut(source.Region, descriptors, n.disk)
	}
	// A restored coordinator must start above this time, or its transactions would be refused.
	now := max(n.rebuilds.time, n.coordinator.Issued.Reached(0))
	watermarks = watermarks.Max(mvcc.Watermarks{Rebuilt: now, Newest: now})
	for _, s := range descriptors {
		if source == nil {
			n.disk.DeleteData(s) // There may be leftovers: see node.install.
		} else {
			s.Declared = source.Declared / uint64(len(descriptors))
		}
		created := n.create(s, initialProgress(s.Region.Peers[0].Id, watermarks))
		n.reports.Add(created)
		slog.Warn("rebuilt a range", "node", n.id, "range", created.id(), "from", order.Source)
	}
	return nil
}

// descriptorsFor checks that the new ranges are in order, lie within the source, and displace
// nothing.
func (n *node) descriptorsFor(
	order pdext.Order, source *replica,
) (descriptors []rangedesc.Descriptor, _ error) {
	for i, r := range order.Ranges {
		s := rangedesc.Descriptor{Region: &metapb.Region{
			Id: r.ID, StartKey: r.Start, EndKey: r.End,
			RegionEpoch: &metapb.RegionEpoch{Version: r.Version, ConfVer: 1},
			Peers:       []*metapb.Peer{{Id: r.ReplicaID, StoreId: n.id}},
		}}
		if err := s.Validate(); err != nil {
			return nil, err
		}
		inOrder := i == 0 || !model.BeforeEnd(r.Start, order.Ranges[i-1].End)
		inside := source == nil || encloses(source.Region, s.Region)
		isOther := func(other *replica) bool { return other != source }
		displaces := slices.ContainsFunc(n.overlapping(r.Start, r.End), isOther)
		if !inOrder || !inside || displaces || n.replicas[r.ID] != nil {
			return nil, fmt.Errorf("the new range %d does not fit among this node's replicas", r.ID)
		}
		descriptors = append(descriptors, s)
	}
	return descriptors, nil
}

// deleteAllBut deletes a range's data, except for that of some ordered ranges within it.
func deleteAllBut(whole *metapb.Region, kept []rangedesc.Descriptor, disk *engine.Disk) {
	deleteKeys := func(start, end []byte) {
		disk.DeleteData(
			rangedesc.Descriptor{Region: &metapb.Region{StartKey: start, EndKey: end}})
	}
	from := whole.StartKey
	for _, s := range kept {
		if bytes.Compare(from, s.Region.StartKey) < 0 {
			deleteKeys(from, s.Region.StartKey)
		}
		from = s.Region.EndKey
	}
	if len(kept) == 0 || !bytes.Equal(from, whole.EndKey) {
		deleteKeys(from, whole.EndKey)
	}
}
