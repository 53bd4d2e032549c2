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
		if slow := o.slowDisksNeeded(); slow != "" {
			return "this leader's timestamps have stopped, since its roll is not renewed; " + slow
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
	const effect = ", so the time in timestamps stands still, " +
		"and they stop if any member fails or the reserve ends"
	if slow := o.slowDisksNeeded(); slow != "" {
		return "the roll is not renewed" + effect + "; " + slow
	}
	return "too few storage nodes have stored the latest roll" + effect
}

// slowDisksNeeded names the members with slow disks, if no majority can do without them. A renewal
// of the roll must be committed, so it is then late however well the storage nodes work.
func (o *Overview) slowDisksNeeded() string {
	var slow []string
	for _, m := range o.Members {
		if !m.Learner && hasSlowDisk(m, time.Time{}) {
			slow = append(slow, m.Name)
		}
	}
	if have, need := o.votes(); have >= need && !slices.Contains(slow, o.Leader) {
		return ""
	}
	return about("member", slow, "that takes writes to the disk of %s, which fail or are slow")
}

func hasSlowDisk(m Member, _ time.Time) bool {
	return m.Status != nil && m.Status.Sick && !m.Status.Stopping && !m.Status.Uncallable
}

// lateRollRemedy begins with the members, if they may be at fault.
func lateRollRemedy(o *Overview) string {
	if o.slowDisksNeeded() != "" {
		return "mend or relieve that disk, and start any member that is down; " +
			"look at the storage nodes only if this warning outlasts that"
	}
	return rollRemedy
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
