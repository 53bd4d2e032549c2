package placement

import (
	"fmt"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The safe point usually tells which snapshots are gone. But a recovery or a restore can take it
// back, and a cluster that has taken over a database never knew it. A hold on a snapshot from
// before then is therefore checked against how far the storage nodes say that they have collected.
//
// Their word never moves the safe point, and counts for no later snapshot. So a node that lies can
// only have such an old hold refused.

const (
	// doubtedKey has a timestamp that is above all of the last generation whose safe point may have
	// been lost. It is written when deletions resume.
	doubtedKey = recordPrefix + "safe-point-doubted-below"
	// CollectedByNodes stands for the lowest hold, if storage nodes are ahead of the safe point.
	CollectedByNodes = "collected-by-nodes"
)

// errRangesUnheard refuses a hold for as long as a silent range may have collected its snapshot.
var errRangesUnheard = fmt.Errorf("%w: that snapshot is from before a recovery, a restore or the "+
	"cluster's founding, and a range that has not reported since may have collected it: "+
	"try again once every range has reported (see `meridian status`)", ErrRefused)

// pastCollections is what is known of the collections that the safe point may not show.
type pastCollections struct {
	// doubtedBelow is above every safe point that they can have used.
	doubtedBelow uint64
	// reached is the highest of those that a node tells of.
	reached uint64
	// isComplete says that every range's leader has told of its own.
	isComplete bool
}

// pastCollectionsOf must not be called with the map lock.
func pastCollectionsOf(l *Leader) (past pastCollections, _ error) {
	if err := decodeRecord(l.record(doubtedKey), doubtedKey, &past.doubtedBelow); err != nil {
		return past, err
	}
	if l.HoldsDeletions() {
		past.doubtedBelow = uint64(timestamp.At(l.firstCeilingMillis))
	}
	if l.origin.Origin != nil {
		past.doubtedBelow = max(past.doubtedBelow, uint64(l.origin.Timestamp))
	}
	err := l.besideLookups(func(m *rangemap.Map) error {
		past.isComplete = m.AllFresh() || !l.Bootstrapped()
		for _, n := range m.Nodes() {
			node := l.nodes[n.ID]
			if node.Record.Gone() {
				continue
			}
			past.reached = max(past.reached, min(node.Seen.Collected, past.doubtedBelow))
			if n.Totals.Leaders > 0 && node.AcceptedAt == 0 {
				past.isComplete = false
			}
		}
		return nil
	})
	return past, err
}

// checkHeard refuses a hold that the silent ranges leave in doubt. Once deletions have resumed, a
// hold that exists may be renewed all the same, since it would otherwise lapse with one range.
func (past pastCollections) checkHeard(points safePoints, service string, snapshot uint64) error {
	former, exists := points.Services[service]
	isRenewal := exists && snapshot >= former.Timestamp && !points.mayLackHolds
	if snapshot < past.doubtedBelow && !past.isComplete && !isRenewal {
		return errRangesUnheard
	}
	return nil
}
