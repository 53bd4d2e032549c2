package routesync

import (
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Watermark is the consensus log's record of the routes that may have been given out.
type Watermark struct {
	// Generation is that of the leader which wrote the record.
	Generation uint64 `json:"generation"`
	// A map that covers all the Positions has every route that was given out, unless Lost is set.
	Positions []Position `json:"positions"`
	// Lost says that a recovery or a restore may have lost a later watermark.
	Lost bool `json:"lost,omitempty"`
}

// Term is one leader's knowledge of which routes it may give out.
type Term struct {
	copy  *Copy
	fence leadership.Fence
	// lacking and lost are what keeps the leader from being up to date: the positions of the
	// inherited watermark that it does not cover, and the loss of a later watermark.
	lacking []Position
	lost    bool
	// inherited is all of that watermark's positions.
	inherited []Position
	// isUpToDate says that UpToDate has returned true.
	isUpToDate bool
	// committed is the last watermark of this term that is known to be in the log.
	committed Watermark
}

// Lead begins a term. The watermark and the purge are the log's last, or zero if it has none.
func (c *Copy) Lead(fence leadership.Fence, logged Watermark, purge Purge) *Term {
	c.Apply(purge)
	c.needed = Needed{By: fence, Positions: logged.Positions}
	c.setLeading(fence)
	recovered := fence.Generation != max(logged.Generation, 1)
	t := &Term{copy: c, fence: fence, lacking: logged.Positions, lost: logged.Lost || recovered}
	t.inherited = logged.Positions
	return t
}

// End ends the term.
func (t *Term) End() { t.copy.setLeading(leadership.Fence{}) }

// UpToDate says whether the map has every route that an earlier leader gave out. If it was false
// before a route was read, that route may be given out only if it is fresh.
func (t *Term) UpToDate() bool {
	if t.copy.IsPreviewed() && !t.isUpToDate {
		return false
	}
	if t.copy.Map.AllFresh() {
		// Every key has been reported in this term, so nothing older matters any more.
		t.lacking = nil
		t.lost = false
	}
	if len(t.lacking) > 0 {
		t.lacking = t.copy.coverage.Lacks(t.lacking)
	}
	t.isUpToDate = len(t.lacking) == 0 && !t.lost
	return t.isUpToDate
}

// Lacking returns the positions that the map must still cover for the leader to be up to date.
func (t *Term) Lacking() []Position {
	t.UpToDate()
	return t.lacking
}

// Lost says that a watermark may have been lost. No other member can then bring this leader up to
// date. Only reports of all ranges can.
func (t *Term) Lost() bool { return t.lost }

// Propose returns the watermark that allows every route now in the map to be given out. Its first
// position is this leader's own.
func (t *Term) Propose() Watermark {
	t.UpToDate()
	own := Position{t.fence, t.copy.ownStamp()}
	positions := append([]Position{own}, t.lacking...)
	return Watermark{Generation: t.fence.Generation, Positions: positions, Lost: t.lost}
}

// Committed notes that the log holds a watermark that this term's Propose returned.
func (t *Term) Committed(w Watermark) {
	if w.Positions[0].Fence != t.fence {
		panic("routesync: a term was told of another term's watermark")
	}
	t.committed = w
}

// Allows says whether the log's watermark includes the routes that last changed at or before stamp.
func (t *Term) Allows(stamp rangemap.Stamp) bool {
	return stamp == 0 || Coverage(t.committed.Positions).Covers(Position{t.fence, stamp})
}

// WatermarkIsOutdated says that this leader is up to date by now, but that its last watermark still
// lists what it lacked. Committing another spares a successor from waiting for that.
func (t *Term) WatermarkIsOutdated() bool {
	return (t.committed.Lost || len(t.committed.Positions) > 1) && t.UpToDate()
}
