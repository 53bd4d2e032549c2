// Package locksearch is a storage node's side of the search that comes before garbage collection.
//
// The version of a transaction's primary key is the only record that it committed, so it must stay
// while another of its keys is locked. The coordinator therefore names a safe point, and each node
// searches the ranges that it leads for locks below it. Once the ranges without any cover all keys,
// the safe point is cleared, and only then may the nodes collect at it.
package locksearch

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Interval is how often a node asks what to collect and to search for, and reports what it has
// found.
const Interval = 2 * time.Second

// Node is what a Search needs of its storage node.
type Node struct {
	ID uint64
	// Now is a steady clock.
	Now func() time.Duration
	// Report calls the coordinator, as coord.Client.ReportLocks does.
	Report func(context.Context, protocol.LockReport) (*pdpb.GetGCSafePointResponse, error)
	// NeedsFrom is as in protocol.LockReport.
	NeedsFrom uint64
	// Cleared is told what may be collected. PD makes no search: as with TiKV, whoever moves its
	// safe point must have resolved the locks.
	Cleared func(_ protocol.Clearance, isFromPD bool)
}

// Range is one that the node leads. P is the node's own note of how far it has searched it.
type Range[P any] struct {
	ID    protocol.Searched
	Start []byte
	// Search goes on from a note, which is zero at first, and looks for locks below Search.Below.
	// It says whether it has reached the end, or else returns any lock that stops it.
	Search func(context.Context, *P) (isClear bool, inTheWay *protocol.OldLock)
}

// Search is a node's part in the coordinator's searches. The zero value has yet to ask.
type Search[P any] struct {
	// Wanted is the safe point that the coordinator wants to clear, or 0.
	Wanted uint64
	// Below is the last such point. Resolves is as in protocol.Clearance.
	Below    uint64
	Resolves bool

	// fence names that coordinator.
	fence model.Fence
	// searched is how far each range has been searched for locks below Below. It outlasts a change
	// of the coordinator's leader, which thus costs no reading.
	searched map[protocol.Searched]*progress[P]
	// oldest is the oldest lock that the last pass over the ranges has left.
	oldest protocol.OldLock
}

type progress[P any] struct {
	note P
	// reportedTo is the last coordinator that has counted the range as clear.
	reportedTo model.Fence
}

// Ask learns what to collect, and whether a Pass is Wanted.
func (s *Search[P]) Ask(ctx context.Context, n Node) error { return s.report(ctx, n, nil) }

// Pass goes over all the ranges that the node leads. One that cannot be read, or that keeps an old
// lock, is left for the next pass.
func (s *Search[P]) Pass(ctx context.Context, n Node, led []Range[P]) error {
	s.keepOnly(led)
	// In the order of keys, the spans that all nodes report soon join. With 4 million ranges, the
	// coordinator then keeps 136,000 spans at most, and not a million.
	slices.SortFunc(led, func(a, b Range[P]) int { return bytes.Compare(a.Start, b.Start) })
	safePoint := s.Wanted
	generation := s.fence.Generation
	var clear []protocol.Searched
	var oldest protocol.OldLock
	reportAt := n.Now() + Interval
	for _, r := range led {
		soFar := s.searched[r.ID]
		isClear, lock := r.Search(ctx, &soFar.note)
		if lock != nil && (oldest.Range == 0 || lock.StartTS < oldest.StartTS) {
			oldest = *lock
		}
		if s.oldest.Range == 0 || s.oldest.Range == r.ID.Range {
			s.oldest = oldest // The pass may take long, and its reports should be up to date.
		}
		if isClear && soFar.reportedTo != s.fence {
			clear = append(clear, r.ID)
		}
		if len(clear) == protocol.MaxSearched || n.Now() >= reportAt || ctx.Err() != nil {
			if err := s.report(ctx, n, clear); err != nil {
				return err
			}
			if s.Wanted != safePoint || s.fence.Generation != generation {
				return nil // The search that this pass was for is over.
			}
			clear = nil
			reportAt = n.Now() + Interval
		}
	}
	s.oldest = oldest
	if len(clear) == 0 {
		return nil
	}
	return s.report(ctx, n, clear)
}

// keepOnly forgets the searches of ranges that are no longer led here.
func (s *Search[P]) keepOnly(led []Range[P]) {
	kept := make(map[protocol.Searched]*progress[P], len(led))
	for _, r := range led {
		kept[r.ID] = cmp.Or(s.searched[r.ID], new(progress[P]))
	}
	s.searched = kept
}

// report tells the coordinator of ranges that are clear, and takes its answer.
func (s *Search[P]) report(ctx context.Context, n Node, clear []protocol.Searched) error {
	answer, err := n.Report(ctx, protocol.LockReport{
		Node: n.ID, SafePoint: s.Below, Clear: clear, Oldest: s.oldest,
		NeedsFrom: n.NeedsFrom, Generation: s.fence.Generation,
	})
	if err != nil {
		return err
	}
	fence, fenced := protocol.FenceOf(answer.Header)
	if !fenced {
		n.Cleared(protocol.Clearance{Cleared: answer.SafePoint}, true)
		return nil
	}
	clearance := protocol.ClearanceOf(answer)
	n.Cleared(clearance, false)
	unmatched := map[uint64]bool{}
	for _, id := range clearance.Unmatched {
		unmatched[id] = true
	}
	for _, id := range clear {
		if !unmatched[id.Range] {
			s.searched[id].reportedTo = fence
		}
	}
	// A restored coordinator may issue a safe point for the second time.
	isRestored := fence.Generation != s.fence.Generation
	if isRestored || (clearance.Searching != 0 && clearance.Searching != s.Below) {
		s.searched = map[protocol.Searched]*progress[P]{}
		s.Below = clearance.Searching
		s.oldest = protocol.OldLock{}
	}
	s.Wanted = clearance.Searching
	s.Resolves = clearance.Resolves
	s.fence = fence
	return nil
}
