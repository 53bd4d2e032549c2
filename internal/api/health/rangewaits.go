package health

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// RangeWait is the ranges whose repair, drain or other move waits for one cause.
type RangeWait struct {
	Ranges int `json:"ranges"`
	// Why is the reason of the range Example.
	Example rangemap.RangeID `json:"example"`
	Why     planner.Reason   `json:"why"`
}

func rangeWaits(p *planner.Planner) (waits []RangeWait) {
	for _, shared := range p.Waits() {
		waits = append(waits, RangeWait{shared.Ranges, shared.Example, shared.Reason})
	}
	return waits
}

// noteRangeWaits says what the work that the warnings count is waiting for.
func (o *Overview) noteRangeWaits() {
	if o.Census == nil {
		return
	}
	for _, wait := range o.Census.RangeWaits {
		o.Notes = append(o.Notes, fmt.Sprintf("Work on %s waits. For range %d, %v.",
			words.Count(wait.Ranges, "range"), wait.Example, wait.Why))
	}
}

func nodesInMaintenance(o *Overview, now time.Time) string {
	text := ofNodes(planner.InMaintenance, "maintenance holds back repair for %s")(o, now)
	if text == "" {
		return ""
	}
	return text + about("node", o.Census.StillLeading, "; ranges are still led by %s")
}
