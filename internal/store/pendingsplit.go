package store

import (
	"bytes"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
)

// The ranges that a split cuts off, its pieces, begin with a majority only because a majority has
// the split in its log. So a replica that has acknowledged a split, and not yet applied it, holds
// the data of more ranges than its own. If it were replaced by a copy or destroyed, the pieces
// would lose a replica, though nobody has checked that they can spare it.
//
// Applying such a pending split regardless is no answer. It may never have been committed, and its
// pieces would then be rivals of the ranges that really have those keys. So a replica is kept until
// each pending split is settled, by one of two sources:
//
//   - A copy or a notice of removal brings the range's history, which names its committed splits.
//   - Where there is none, or it does not go back far enough, the coordinator's routes show whether
//     the pieces exist and count on this node.
//
// A replica whose log lacks the split may go, since it was no part of that majority.

// maxPieceRoutes is room for the pieces of the largest split, and for as many again.
const maxPieceRoutes = 8192

// pendingSplit is a split in a replica's log that would take effect, if it were applied.
type pendingSplit struct {
	entryID
	// before is the range as the split would find it.
	before rangedesc.Descriptor
	// pieces is those that would get a replica here. It is not empty.
	pieces []rangedesc.Descriptor
}

// fate is what some evidence shows about a pending split.
type fate int

const (
	fateUnknown fate = iota
	fateCommitted
	// fateNeedless is a split that will never be committed, or whose pieces have left this node.
	fateNeedless
)

// pendingSplits follows the changes in r's log that it has not applied.
func (n *node) pendingSplits(r *replica) (splits []pendingSplit) {
	isKnownHere := func(piece rangedesc.Descriptor) bool {
		return n.replicas[piece.Region.Id] != nil || hasTombstone(piece, n.disk, n.id)
	}
	current := r.Descriptor
	for _, entry := range r.unappliedEntries(n.disk) {
		p, err := proposalIn(entry)
		if err != nil || p.Change == nil {
			continue
		}
		after, err := current.After(*p.Change, entry.GetIndex())
		if err != nil {
			continue // Every replica refuses this change.
		}
		if after[0].PeerOn(n.id) == nil {
			break
		}
		if pieces := slices.DeleteFunc(after[1:], isKnownHere); len(pieces) > 0 {
			id := entryID{entry.GetIndex(), entry.GetTerm()}
			splits = append(splits, pendingSplit{id, current, pieces})
		}
		current = after[0]
	}
	return splits
}

func (r *replica) unappliedEntries(disk *engine.Disk) []*raftpb.Entry {
	if r.group != nil {
		return r.group.entriesAfter(r.Applied)
	}
	if r.Applied == r.Last {
		return nil
	}
	entries := r.loadLog(disk)
	return entries[min(r.Applied-r.Base, uint64(len(entries))):]
}

// settleSplits applies those of r's pending splits that are shown to be committed, and notes it if
// all the others are needless. A halted or sealed replica applies nothing, and so stays until the
// routes show that the pieces have been repaired without it.
func (n *node) settleSplits(r *replica, fateOf func(pendingSplit) fate) {
	var committed uint64
	for _, split := range n.pendingSplits(r) {
		if fateOf(split) == fateCommitted {
			committed = split.index
		}
	}
	if committed != 0 && !r.halted && !r.sealed {
		slog.Debug("applying a split that the replica had not seen committed", "node", n.id,
			"range", r.id(), "index", committed)
		n.applyOwnLog(r, committed)
	}
	left := n.pendingSplits(r)
	mayBeNeeded := func(split pendingSplit) bool { return fateOf(split) != fateNeedless }
	if len(left) > 0 && !slices.ContainsFunc(left, mayBeNeeded) {
		r.needlessSplit = left[len(left)-1].entryID
	}
}

// mayDrop says whether r's data may be deleted without harm to the pieces of a pending split. If
// that is not known, it asks the coordinator, so the caller should try again later.
func (n *node) mayDrop(r *replica) bool {
	splits := n.pendingSplits(r)
	if len(splits) == 0 || splits[len(splits)-1].entryID == r.needlessSplit {
		return true
	}
	slog.Debug("a replica is kept for a split in its log", "node", n.id, "range", r.id())
	n.lookUpPieces(r, splits)
	return false
}

// byHistory judges splits by the history of a replica that has gone on without them: it has applied
// an entry that their log lacks, or the removal of their replica. A split that it does not list can
// therefore not be committed later, or not with a piece for this node.
func byHistory(h rangedesc.History) func(pendingSplit) fate {
	return func(split pendingSplit) fate {
		version := versionOf(split.before.Region)
		applied := rangedesc.AppliedSplit{Version: version, Index: split.index, Term: split.term}
		switch {
		case slices.Contains(h.Splits, applied):
			return fateCommitted
		case version >= h.Since:
			return fateNeedless
		}
		return fateUnknown
	}
}

// byRoutes judges splits by the route of each piece's first key. A piece keeps that key for as long
// as it lists a replica that does not exist, because a merge needs every replica.
func byRoutes(routes []*pdpb.Region, self uint64) func(pendingSplit) fate {
	return func(split pendingSplit) fate {
		found := fateNeedless
		for _, piece := range split.pieces {
			route := routeAt(routes, piece.Region.StartKey)
			switch {
			case route.Region == nil || !split.isOvertakenBy(route):
				found = fateUnknown
			case route.Region.Id == piece.Region.Id && route.Peer(piece.PeerOn(self).Id) != nil:
				return fateCommitted
			}
		}
		return found
	}
}

// routeAt returns a descriptor without a region if the position has no route.
func routeAt(routes []*pdpb.Region, position []byte) rangedesc.Descriptor {
	for _, route := range routes {
		s := rangedesc.Descriptor{Region: route.GetRegion()}
		if s.Region.GetRegionEpoch() != nil && s.Contains(position) {
			return s
		}
	}
	return rangedesc.Descriptor{}
}

// isOvertakenBy says whether a route of some of the split's keys has left the split's epoch behind.
func (split pendingSplit) isOvertakenBy(route rangedesc.Descriptor) bool {
	before := split.before.Region
	return versionOf(route.Region) > versionOf(before) ||
		(route.Region.Id == before.Id && route.IsPast(before.RegionEpoch))
}

// lookUpPieces settles r's pending splits by the routes, in the background.
func (n *node) lookUpPieces(r *replica, splits []pendingSplit) {
	h := r.news()
	if n.now < h.lookUpPiecesAt || n.lookUps >= maxLookUps {
		return
	}
	h.lookUpPiecesAt = n.now + lookUpTicks
	n.lookUps++
	var spans []*metapb.Region
	for _, split := range splits {
		spans = append(spans, split.before.Region)
	}
	// A piece that needs this node's vote may have no route.
	offers := n.copies.offeredInPlaceOf(r, n.now)
	c := n.coordinator.Leader()
	request := &pdpb.BatchScanRegionsRequest{
		Header: c.LookupHeader(), Ranges: []*pdpb.KeyRange{hull(spans)}, Limit: maxPieceRoutes,
	}
	n.inBackground(func(p *process) {
		answer, err := coord.Call(p.backgroundCtx, c.PD.BatchScanRegions, request)
		_ = p.post(p.backgroundCtx, func(n *node) {
			n.lookUps--
			if !n.hasReplica(r) {
				return
			}
			var routes []*pdpb.Region
			if err == nil {
				routes = answer.Regions
			}
			for _, offered := range offers {
				routes = append(routes, &pdpb.Region{Region: offered})
			}
			n.settleSplits(r, byRoutes(routes, n.id))
		})
	})
}

// hull is the narrowest span that holds all the keys of some ranges.
func hull(ranges []*metapb.Region) *pdpb.KeyRange {
	keys := &pdpb.KeyRange{StartKey: ranges[0].StartKey, EndKey: ranges[0].EndKey}
	for _, r := range ranges[1:] {
		if bytes.Compare(r.StartKey, keys.StartKey) < 0 {
			keys.StartKey = r.StartKey
		}
		if len(keys.EndKey) > 0 && model.BeforeEnd(keys.EndKey, r.EndKey) {
			keys.EndKey = r.EndKey
		}
	}
	return keys
}
