package client

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
)

// obeyPacing takes the interval and the linger that a busy frontend demands, and measures the
// queueing delay that the next batch will report. The frontend sets both from those reports, so
// that requests wait in the gateways and not in its socket. journal/pacing.md and
// journal/lingering.md have the design.
func (c *Client) obeyPacing(
	now time.Duration, from *gateway.Frontend, reply fastlane.Reply, roundTrip time.Duration,
) {
	session := sessionOf(from)
	if session == nil || roundTrip == 0 {
		return
	}
	session.Path.Measure(now, roundTrip-reply.Held, reply.Interval)
	c.gateway.Pace(from, session.Path.Gap(reply))
	c.gateway.Linger(from, reply.Linger)
}
