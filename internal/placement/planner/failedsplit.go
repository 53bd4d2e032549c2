package planner

import (
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A split for size can time out because the range is one huge key, but also because its leader's
// disk hung or the commands were lost. The planner cannot tell which. So it lets the range's other
// needs go first, and tries again once the range has changed, or after a wait that doubles.

const (
	firstSplitRetry = 2 * time.Minute
	// longestSplitRetry is shorter than pinFor, since a pin holds the failure.
	longestSplitRetry = 32 * time.Minute
)

// A failedSplit is the last split of a range for its size, if that was given up.
type failedSplit struct {
	// version and bytes are the range's at the time.
	version uint64
	bytes   int64
	// The next try is at retryAt, which is wait after the failure.
	retryAt, wait time.Duration
	// wasForRepair means that it was given up early, because the range lacked a replica.
	wasForRepair bool
}

func (p *Planner) noteFailedSplit(r *rangemap.Range, forRepair bool) {
	last := &p.pins.extend(r.ID, p.now).failedSplit
	wait := firstSplitRetry
	if last.version == r.Epoch.Version {
		wait = min(max(2*last.wait, wait), longestSplitRetry)
	}
	*last = failedSplit{
		version: r.Epoch.Version, bytes: r.Bytes,
		retryAt: p.now + wait, wait: wait, wasForRepair: forRepair,
	}
}

// splitHold returns a hold if a range is too large, but is not to be split again yet.
func (p *Planner) splitHold(r *rangemap.Range) need {
	if r.Bytes <= p.policy.Settings.SplitBytes {
		return need{}
	}
	failed := p.pins.of(r.ID).failedSplit
	left := failed.retryAt - p.now
	hasChanged := r.Epoch.Version != failed.version || r.Bytes > failed.bytes+failed.bytes/4
	if left <= 0 || hasChanged || (failed.wasForRepair && !p.lacksReplicas(r)) {
		return need{}
	}
	return onHold(Reason{Cause: SplitFailed, For: left}, left)
}
