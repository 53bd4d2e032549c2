package frontend

// This file paces a loop's polls. Unpaced, a loop polls as soon as it has a request, which on a
// short link is once for every few. That is quickest while processors are free, and wasteful in two
// cases. journal/every-core.md has the measurements.

import (
	"math"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// pollCost is about the processor time that a poll takes at both ends, on an EPYC VM.
	pollCost = 25 * time.Microsecond
	// These bound what a gateway that floods a frontend, and a relay that fills the roster, can add
	// to the waits of others.
	maxOwnPollGap   = 500 * time.Microsecond
	maxRelayPollGap = 4 * time.Millisecond
)

// pollGap is the least time from one of a loop's polls to its next. It does not apply to retries.
func (fe *Frontend) pollGap() time.Duration {
	return max(saturatedPollGap(fe.pacer.current()), time.Duration(fe.relayPollGap.Load()))
}

// saturatedPollGap is for a frontend that paces its gateways. A gap g adds up to g to each wait,
// but polls lengthen the interval by the share pollCost/g. The sum is least at this geometric mean.
func saturatedPollGap(interval time.Duration) time.Duration {
	return min(time.Duration(math.Sqrt(float64(interval)*float64(pollCost))), maxOwnPollGap)
}

// relayPollGap is for a relay that uses so many loops. Every member answers every relay's polls, so
// many relays would bring each member as many messages as all the gateways send. They share one
// poll in each pollCost instead.
func relayPollGap(roster []fastlane.Frontend, loops int) time.Duration {
	var gap time.Duration
	for _, frontend := range roster {
		if frontend.Flags&fastlane.IsMember == 0 && frontend.Messages > 0 {
			gap += time.Duration(loops) * pollCost
		}
	}
	return min(gap, maxRelayPollGap)
}
