package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/roll"
)

const rollRemedy = "start the storage nodes, and let the members reach them; if their disks are " +
	"lost for good, give them up with `meridian node remove`, and if that refuses, see " +
	"`meridian range recover --dry-run`; if they have promised a later " +
	"`meridian restore` or `recover`, stop these members, and use that one's, or run it again; " +
	"if their logs say that they refuse the roll, take a backup, stop the members, and restore it"

const outdatedRemedy = roll.OutdatedRemedy

// leaderStatus is zero if there is no leader.
func (o *Overview) leaderStatus() Status {
	for _, m := range o.Members {
		if m.Name == o.Leader && m.Status != nil {
			return *m.Status
		}
	}
	return Status{}
}

func (o *Overview) horizon() leadership.HorizonState { return o.leaderStatus().Horizon }

// horizonReached makes a check for the given state of timestamps.
func horizonReached(timestamps availability.Availability, text string) check {
	return func(o *Overview, _ time.Time) string {
		if o.horizon() != leadership.AtHorizon || o.Timestamps != timestamps || o.isOutdated() {
			return ""
		}
		if o.leaderStatus().Unproven != nil {
			return text + "; the members have restarted or lost touch, so over half of its " +
				"keepers must first vouch for their log, which can take 40 s if clocks disagree " +
				"or disks were put back"
		}
		return text
	}
}

func inReserve(o *Overview, _ time.Time) string {
	if o.horizon() != leadership.InReserve {
		return ""
	}
	return "too few storage nodes have stored the latest roll, so the time in timestamps stands " +
		"still, and they stop if any member fails or the reserve ends"
}

func (o *Overview) isOutdated() bool {
	mark := o.leaderStatus().Unproven
	return mark != nil && mark.IsOutdated
}

func logOutdated(o *Overview, _ time.Time) string {
	if !o.isOutdated() {
		return ""
	}
	return "timestamps have stopped, because " + roll.OutdatedProblem
}

// exclusionsUnverified speaks of one keeper at a time, since they usually all say the same.
func exclusionsUnverified(o *Overview, _ time.Time) string {
	if o.Census == nil || len(o.Census.Unverified) == 0 {
		return ""
	}
	keeper := slices.Min(slices.Collect(maps.Keys(o.Census.Unverified)))
	var claims []string
	for _, entry := range o.Census.Unverified[keeper].Revoked {
		claims = append(claims, fmt.Sprintf("%q was revoked", entry)) // The node may lie.
	}
	for _, id := range o.Census.Unverified[keeper].Removed {
		claims = append(claims, fmt.Sprintf("node %d was removed", id))
	}
	return fmt.Sprintf("node %d has shown a roll from before a recovery, whose signer is no "+
		"longer trusted, and which says that %s", keeper, strings.Join(claims, ", and "))
}
