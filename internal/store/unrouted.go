package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/model"
)

// After a restore, a recovery or a purge, a range has no route until it has a leader. A leftover
// replica can prevent just that, so the sweep (sweep.go) must not depend on routes alone.
//
// A range that has succeeded the leftover may need this node's vote, and so a copy, which the
// leftover keeps out. The refused copy describes that range as well as a route would, so it stands
// in for one. Any node can offer a copy, so that holds only once a partner has disowned the
// leftover. Every key must still have a successor, or else the leftover might be its last copy.
//
// If there is no successor, the replica is kept, and `meridian range recover` must rebuild its
// keys. For that the replica notes which of its voters have given the range up. Their nodes are
// alive, so it would otherwise seem to be about to elect a leader.

// refusalTicks is how long a refused copy shows that its range lives. Its sender tries again after
// copyRetryTicks, unless it is busy with other copies.
const refusalTicks = 10 * ticksPerSecond

type refusedCopy struct {
	region *metapb.Region
	at     tick
}

// noteRefusal remembers a range whose copy was refused because another replica has its keys.
func (b *copyBudget) noteRefusal(region *metapb.Region, now tick) {
	_, isKnown := b.refused[region.Id]
	hasRoom := len(b.refused) < maxOrphanRoutes
	if (isKnown || hasRoom) && region.Size() <= maxRouteBytes {
		b.refused[region.Id] = refusedCopy{region, now}
	}
}

func (b *copyBudget) forgetOldRefusals(now tick) {
	maps.DeleteFunc(b.refused, func(_ uint64, refused refusedCopy) bool {
		return refused.isOld(now)
	})
}

func (refused refusedCopy) isOld(now tick) bool { return now-refused.at > refusalTicks }

// offeredInPlaceOf returns the refused ranges that succeed r, by their first keys, if r has been
// disowned.
func (b *copyBudget) offeredInPlaceOf(r *replica, now tick) (offered []*metapb.Region) {
	if !r.isDisowned {
		return nil
	}
	start, end := widestSpan(r.Descriptor)
	for _, refused := range b.refused {
		region := refused.region
		sharesKeys := model.BeforeEnd(start, region.EndKey) &&
			model.BeforeEnd(region.StartKey, end)
		if sharesKeys && !refused.isOld(now) && succeeds(region, r.Descriptor) {
			offered = append(offered, region)
		}
	}
	slices.SortFunc(offered, func(a, b *metapb.Region) int {
		return bytes.Compare(a.StartKey, b.StartKey)
	})
	return offered
}

// noteDeparture takes an answer of wire.KindMissing. A node that once had the range says more than
// one that only missed the split which made it, and which could still be sent a copy to vote with.
// A learner does not count, since it may be waiting for its copy with a tombstone of an earlier
// one.
func (r *replica) noteDeparture(from *metapb.Peer, m wire.Message, now tick) {
	peer := r.Peer(from.Id)
	isVoter := peer != nil && peer.StoreId == from.StoreId && rangedesc.Votes(peer)
	hadRange := len(m.Body) > 0 || len(m.Peers) > 0 || m.Index != 0
	if !isVoter || !hadRange || m.To != r.self.Id {
		return
	}
	if r.departedAt == nil {
		r.departedAt = map[uint64]tick{}
	}
	r.departedAt[peer.Id] = now
}

// hasDeparted says whether a voter has disclaimed the range since r last had a leader.
func (r *replica) hasDeparted(p *metapb.Peer) bool { return r.departedAt[p.Id] > r.ledAt }
