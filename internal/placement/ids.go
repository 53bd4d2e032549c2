package placement

import (
	"context"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const maxLearnedID = rangemap.MaxLearnedID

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
	if id < maxLearnedID {
		t.highest = max(t.highest, id)
	}
}

func (t *idTracker) noteIDs(r *rangemap.Range) {
	t.noteID(uint64(r.ID))
	for _, replica := range r.Replicas {
		t.noteID(replica.ID)
	}
}

// AllocIDs returns the first of n new, consecutive IDs. They are above every ID in the range map,
// whoever allocated that.
func (l *Leader) AllocIDs(ctx context.Context, n uint64) (first uint64, err error) {
	var inUse, raisedTo uint64
	l.ranges.with(func(m *rangemap.Map) {
		inUse = max(l.ids.highest, m.HighestID())
		raisedTo = l.ids.raisedTo
	})
	if inUse > raisedTo {
		if err := l.term.RaiseIDs(ctx, inUse); err != nil {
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
