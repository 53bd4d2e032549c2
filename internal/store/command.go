package store

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/big"
	"slices"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// maxSplitsPlanned bounds the splits that are looking for a key or waiting for IDs. Beyond it commands wait.
const maxSplitsPlanned = 16

var changeKinds = map[eraftpb.ConfChangeType]shape.Kind{
	eraftpb.ConfChangeType_AddLearnerNode: shape.AddLearner,
	eraftpb.ConfChangeType_AddNode:        shape.Promote, // Never a new voter, which would count before it held anything.
	eraftpb.ConfChangeType_RemoveNode:     shape.Remove,
}

// takeCommands acknowledges none. What was done shows in reports, and the coordinator repeats the rest.
func (s *session) takeCommands(ctx context.Context) error {
	var splits errgroup.Group
	splits.SetLimit(maxSplitsPlanned)
	defer splits.Wait()
	n := s.node
	for {
		command, err := s.stream.Recv()
		if err == nil {
			err = s.noteFence(ctx, command.Header)
		}
		switch {
		case err != nil:
			return err
		case command.Header.GetError() != nil:
			_ = n.post(ctx, func() { n.reportRejected(command.RegionId, command.Header.Error.Message) })
		case command.SplitRegion != nil:
			splits.Go(func() error {
				if err := s.split(ctx, command); err != nil {
					slog.Debug("split refused", "node", n.id, "range", command.RegionId, "why", err)
				}
				return nil
			})
		default:
			_ = n.post(ctx, func() { n.obey(command, stepOf(command)) })
		}
	}
}

func (n *node) reportRejected(id uint64, why string) {
	slog.Debug("report rejected", "node", n.id, "range", id, "why", why)
	if r := n.replicas[id]; r != nil {
		n.reportLater[r] = true
	}
}

// stepOf is nil for a command that this node does not know.
func stepOf(command *pdpb.RegionHeartbeatResponse) *step {
	s := &step{change: shape.Change{Epoch: command.RegionEpoch}}
	member := command.ChangePeer
	if several := command.ChangePeerV2.GetChanges(); member == nil && len(several) == 1 {
		member = several[0]
	} else if member == nil && len(several) == 2 &&
		several[0].GetChangeType() == eraftpb.ConfChangeType_AddNode && several[1].GetChangeType() == eraftpb.ConfChangeType_RemoveNode {
		member, s.change.Replaces = several[0], several[1].Peer
	}
	switch {
	case member.GetPeer() != nil:
		s.change.Kind, s.change.Peer, s.change.CopyBytesPerS = changeKinds[member.ChangeType], member.Peer, pdext.CopyRateOf(command)
	case command.TransferLeader.GetPeer() != nil:
		s.transferTo = command.TransferLeader.Peer
	case command.Merge.GetTarget() != nil:
		s.mergeInto = command.Merge.Target
	default:
		return nil
	}
	return s
}

// obey begins the step that a command asks for, if this node leads its range.
func (n *node) obey(command *pdpb.RegionHeartbeatResponse, s *step) {
	r := n.replicas[command.RegionId]
	if s == nil || r == nil || !r.leads() || n.held(r) || command.Header.GetClusterId() != n.Cluster {
		return
	}
	s.fence, _ = pdext.FenceOf(command.Header)
	if s.fence.Before(n.fence) {
		slog.Debug("command refused", "node", n.id, "range", r.id(), "why", errDeposedCoordinator)
		return // Before it can wake the range, or displace a step of the present coordinator's.
	}
	if n.Counts.Commands.Add(1); r.reportedTo.Before(s.fence) && command.TargetPeer.GetId() == r.self.Id {
		n.Counts.Unprompted.Add(1)
	}
	if pdext.Outgrown(command, r.Declared) {
		n.toReport[r] = true
		return
	}
	if learner := s.change.Peer; s.change.Kind == shape.AddLearner && r.At(s.change.Epoch) && r.Peer(learner.Id) != nil {
		n.setCopyRate(r, learner.Id, s.change.CopyBytesPerS)
		return
	}
	n.beginStep(r, s)
}

func (s *session) split(ctx context.Context, command *pdpb.RegionHeartbeatResponse) error {
	n := s.node
	region, err := n.regionOf(ctx, &kvrpcpb.Context{RegionId: command.RegionId, RegionEpoch: command.RegionEpoch, Peer: &metapb.Peer{StoreId: n.id}})
	if err != nil {
		return err
	}
	bounds := slices.SortedFunc(slices.Values(command.SplitRegion.Keys), bytes.Compare)
	if len(bounds) == 0 {
		middle, err := n.splitKey(region, command.SplitRegion.Policy)
		if err != nil {
			return err
		}
		bounds = [][]byte{middle}
	}
	change, err := s.planSplit(ctx, region, n.id, bounds)
	if err != nil {
		return err
	}
	change.Epoch = command.RegionEpoch
	return n.post(ctx, func() { n.obey(command, &step{change: change}) })
}

// splitKey halves a range's load if a scan is asked for and it has any, and else its bytes.
func (n *node) splitKey(region *metapb.Region, policy pdpb.CheckPolicy) (middle []byte, err error) {
	s := shape.Shape{Region: region}
	if load := n.meter.of(region.Id); policy == pdpb.CheckPolicy_SCAN && load.requests >= maxSamples {
		middle = load.busiestMiddle(s.Holds)
	} else if middle, err = mvcc.Middle(n.disk.db, region.StartKey, region.EndKey); middle == nil {
		middle = between(region.StartKey, region.EndKey) // What a range merely declares can be cut anywhere.
	}
	if err == nil && (middle == nil || !s.Holds(middle) || bytes.Equal(middle, region.StartKey)) {
		err = fmt.Errorf("no key divides range %d: it is too narrow, or all its load is on one key", region.Id)
	}
	return middle, err
}

// between is the transactional position halfway between two bounds.
func between(start, end []byte) []byte {
	_, low, _ := codec.DecodeBytes(mvcc.Bound(start), nil)
	_, high, _ := codec.DecodeBytes(mvcc.Bound(end), nil)
	width := max(len(low), len(high)) + 1
	if len(end) == 0 {
		high = bytes.Repeat([]byte{0xff}, width)
	}
	sum := new(big.Int)
	for _, key := range [][]byte{low, high} {
		sum.Add(sum, new(big.Int).SetBytes(slices.Concat(key, make([]byte, width-len(key)))))
	}
	return mvcc.Position(bytes.TrimRight(sum.Rsh(sum, 1).FillBytes(make([]byte, width)), "\x00"))
}
