package placement

import (
	"context"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// leastRecoveredID is below the IDs of every generation that `recover` or `restore` has begun,
	// since those are derived from the date.
	leastRecoveredID = 1 << 40
	// rivalGap is more IDs than another generation hands out while this one lives beside it.
	rivalGap = 1 << 32
)

// idTracker keeps the ID allocator above the IDs that are in use. The allocator is in the consensus
// log, but storage nodes can have IDs that it does not know: ones that they made up, or that came
// from an allocator which a recovery has lost. The map lock guards it.
type idTracker struct {
	// highest is the highest ID that any storage node has used in this term.
	highest uint64
	// raisedTo is the highest ID that the allocator is known to have passed.
	raisedTo uint64
}

func (t *idTracker) noteID(id uint64) {
	if id < rangemap.MaxLearnedID {
		t.highest = max(t.highest, id)
	}
}

func (t *idTracker) noteIDs(r *rangemap.Range) {
	t.noteID(uint64(r.ID))
	for _, replica := range r.Replicas {
		t.noteID(replica.ID)
	}
}

// AllocIDs returns the first of n new, consecutive IDs. It waits until they are within the roll's
// horizon, so that no later generation repeats them, even if it never hears of them.
func (l *Leader) AllocIDs(ctx context.Context, n uint64) (first uint64, err error) {
	if err := l.awaitProven(ctx); err != nil {
		return 0, err
	}
	first, err = l.takeIDs(ctx, n)
	if err == nil && l.settler != nil && first+n-1 > l.settler.HorizonID() {
		err = l.AwaitRoll(ctx)
	}
	if err != nil {
		return 0, err
	}
	return first, nil
}

// IDBound returns a number that is above every ID so far, and below this generation's later ones.
// It does not wait for the roll, so a later generation may repeat it, and it must name nothing.
func (l *Leader) IDBound(ctx context.Context) (uint64, error) { return l.takeIDs(ctx, 1) }

// takeIDs advances the allocator. The IDs are above every ID in the range map, whoever allocated
// that.
func (l *Leader) takeIDs(ctx context.Context, n uint64) (first uint64, err error) {
	var inUse, raisedTo uint64
	l.ranges.with(func(m *rangemap.Map) {
		inUse = max(l.ids.highest, m.HighestID())
		raisedTo = l.ids.raisedTo
	})
	if inUse > raisedTo {
		floor, err := l.floorAbove(ctx, inUse)
		if err != nil {
			return 0, l.asNotLeader(ctx, err)
		}
		if err := l.term.RaiseIDs(ctx, floor); err != nil {
			return 0, l.asNotLeader(ctx, err)
		}
	}
	first, err = l.term.AllocIDs(ctx, n)
	if err != nil {
		return 0, l.asNotLeader(ctx, err)
	}
	l.ranges.with(func(*rangemap.Map) { l.ids.raisedTo = max(l.ids.raisedTo, first+n-1) })
	return first, nil
}

// floorAbove says where the allocator must go on from, given an ID that is in use.
//
// A long ID that the allocator has yet to reach is another generation's. That one may be alive
// beyond a partition, and hand out the IDs that follow, so the allocator leaps far past them. The
// fence of the node that reported the ID is no guide, since IDs also pass from replica to replica.
func (l *Leader) floorAbove(ctx context.Context, inUse uint64) (uint64, error) {
	if inUse < leastRecoveredID {
		return inUse, nil
	}
	next, err := l.term.AllocIDs(ctx, 1)
	if err != nil || next > inUse {
		return inUse, err
	}
	// Two generations that learn of one ID must not land together. Their low digits are random.
	const places = 1 << 16
	return inUse + rivalGap + l.fence.Generation%places*(rivalGap/places), nil
}
