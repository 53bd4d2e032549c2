package store

import (
	"cmp"
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/copygrant"
)

// A copy to a learner needs a grant from the coordinator. Package copygrant has the rules.

// setCopyRate begins or renews the grant of a learner's copy, which may have yet to begin. The rate
// 0 is a grant without a limit, unless the copy has never had a rate and so needs no grant.
func (n *node) setCopyRate(r *replica, learner, bytesPerS uint64) {
	if r.group == nil {
		return
	}
	f := n.follower(r, learner)
	if bytesPerS == 0 && r.CopyBytesPerS == 0 && f.grant.BytesPerS == 0 {
		return
	}
	f.grant = copygrant.New(bytesPerS, n.fence, n.Machine.Now(), n.copies.heartbeats)
	if f.copying != nil {
		f.copying.limiter.SetLimit(rate.Limit(cmp.Or(bytesPerS, n.CopyBytesPerS)))
		f.copying.isPaused.Store(false)
	}
}

// suspendCopy pauses or ends a copy that lacks a grant.
func (b *copyBudget) suspendCopy(f *follower) {
	if f.grant.IsAbandoned(b.heartbeats) {
		f.cancelCopy()
	} else if f.copying != nil {
		f.copying.isPaused.Store(true)
	}
}

// isPausedForGood finds a copy that is paused, or is about to be, and that no grant will resume.
// Its learner has caught up from the log, so the range may quiesce in this very tick. Or it has
// been promoted, or the range has lost its rate.
func (n *node) isPausedForGood(r *replica, to *metapb.Peer, f *follower, match uint64) bool {
	if f.copying == nil {
		return false
	}
	if n.lacksGrant(r, to, f) {
		return match == r.Last
	}
	return f.copying.isPaused.Load()
}

// awaitGrant returns once a copy is not paused. Meanwhile it sends chunks with no charge and no
// data, so that the recipient does not take the link for stalled.
func awaitGrant(ctx context.Context, s *link.Stream, job *outgoingCopy) error {
	for waits := 0; job.isPaused.Load(); waits++ {
		if waits%int(ticksPerSecond) == 0 {
			if err := s.Send(wire.AppendNumbers(nil, new(uint64))); err != nil {
				return err
			}
		}
		select {
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// lacksGrant says whether a copy must wait. The rate was reserved at one sending node, so a
// new leader, or a range that has just been split off, waits for a grant of its own.
func (n *node) lacksGrant(r *replica, to *metapb.Peer, f *follower) bool {
	return !rangedesc.Votes(to) && r.CopyBytesPerS > 0 && f.grant.HasLapsed(n.Machine.Now())
}

// inheritedCopies lists the copies that run here on an earlier coordinator's orders, so that the
// present one can charge them to its budgets. The sender leaves out a paused copy, whose rate may
// have been given to another.
func (n *node) inheritedCopies() (copies []rangemap.Copy) {
	for id, m := range n.copies.receiving {
		if copygrant.IsStale(m.GrantedUnder, n.fence) {
			copies = append(copies, rangemap.Copy{
				Range: rangemap.RangeID(id),
				From:  rangemap.NodeID(m.sender),
				To:    rangemap.NodeID(n.id),
				Bytes: int64(m.Bytes),
			})
		}
	}
	if n.copies.sending == 0 {
		return copies
	}
	for r := range n.groups.awake {
		for id, f := range r.group.followers {
			if f.copying != nil && !f.copying.isPaused.Load() &&
				copygrant.IsStale(f.grant.Under, n.fence) {
				copies = append(copies, rangemap.Copy{
					Range:     rangemap.RangeID(r.id()),
					From:      rangemap.NodeID(n.id),
					To:        rangemap.NodeID(r.Peer(id).GetStoreId()),
					Bytes:     int64(f.copying.bytes),
					BytesPerS: int64(f.grant.BytesPerS),
				})
			}
		}
	}
	return copies
}
