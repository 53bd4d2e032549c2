package frontend

// This file paces a relay's polls. Unpaced, a relay with little traffic polls once for each
// request, and every member answers every poll. Many relays would therefore bring each member as
// many messages as all the gateways send. journal/every-core.md has the measurements.

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// pollCost is about the processor time that a poll takes at both ends, on an EPYC VM.
	pollCost = 25 * time.Microsecond
	// maxRelayPollGap bounds what a relay that fills the roster can add to the waits at others.
	maxRelayPollGap = 4 * time.Millisecond
)

// pollGap is the least time from one of a loop's polls to its next. It does not apply to retries.
// While gateways linger, it is as long as the queue that the pacer aims for. That halves the polls.
func (fe *Frontend) pollGap() time.Duration {
	whileLingering := min(time.Duration(fe.pacer.linger.Load())/targetPart, minRound/4)
	return max(time.Duration(fe.relayPollGap.Load()), whileLingering)
}

// retryGap is the same for retries. Each brings a detour, and so polls among the members too, just
// when they may need their links for an election. It costs them about three times as many packets.
func (fe *Frontend) retryGap() time.Duration { return max(4*fe.pollGap(), policy.MinRetry) }

// relayPollGap is for a relay that uses so many loops. All relays that have gateways share one poll
// in each pollCost.
func relayPollGap(roster []fastlane.Frontend, loops int) time.Duration {
	var gap time.Duration
	for _, frontend := range roster {
		if frontend.Flags&fastlane.IsMember == 0 && frontend.Messages > 0 {
			gap += time.Duration(loops) * pollCost
		}
	}
	return min(gap, maxRelayPollGap)
}
