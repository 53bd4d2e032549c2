package health

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement"
)

// DescribeGCHold says what holds up the search for locks, or returns "" for nil.
func DescribeGCHold(hold *placement.GCHold) string {
	if hold == nil {
		return ""
	}
	if lock := hold.Lock; lock.Range != 0 {
		return fmt.Sprintf("transaction %d, which began below the GC safe point %d, "+
			"still locks the key %q in range %d",
			lock.StartTS, hold.SafePoint, lock.Key, lock.Range)
	}
	where := "the first range"
	if len(hold.Unsearched) > 0 {
		where = fmt.Sprintf("the range at %s", keytext.Key(hold.Unsearched))
	}
	return fmt.Sprintf("no storage node has searched %s for locks below the GC safe point %d",
		where, hold.SafePoint)
}

func gcHeld(o *Overview, _ time.Time) string {
	if o.Census == nil || o.Census.GCHeld == "" {
		return ""
	}
	return "old versions are not being collected: " + o.Census.GCHeld
}

// deletionsHeld warns once something would have been deleted. Until then there is only a note.
func deletionsHeld(o *Overview, _ time.Time) string {
	c := o.Census
	if c == nil || !c.DeletionsHeld || (c.GCOverdue == 0 && c.Progress.Misplaced == 0) {
		return ""
	}
	return placement.DeletionsHeldProblem
}

func (o *Overview) noteHeldDeletions(now time.Time) {
	if o.Census != nil && o.Census.DeletionsHeld && deletionsHeld(o, now) == "" {
		o.Notes = append(o.Notes,
			placement.DeletionsHeldProblem+": "+placement.DeletionsHeldRemedy)
	}
}
