package client

// When a member returns, every gateway wants a session with it again. If all asked at once, their
// handshakes would take its processors and its link for seconds, just as it must catch up with the
// other members. So the gateways of a large fleet take turns.

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

// dialGap is the time between a gateway's turns to connect to one member. It lets a fleet begin
// 1,250 handshakes a second there, which take two cores, and about ten packets each.
func dialGap(fleet gateway.Fleet) time.Duration { return 4 * fleet.TurnGap() }

// awaitTurnToConnect comes before each attempt to open a session.
func (c *Client) awaitTurnToConnect(ctx context.Context, addr string, failures int) {
	c.mu.Lock()
	fleet := c.gateway.Fleet()
	isMember := slices.Contains(c.sharing.members, addr)
	c.mu.Unlock()
	if !fleet.IsLarge() {
		return
	}
	if isMember {
		select {
		case <-time.After(untilTurn(maphash.String(c.turnSeed, addr), dialGap(fleet))):
		case <-ctx.Done():
		}
	} else if failures > 0 {
		sleep(ctx, fleetBackoff(fleet, failures))
	}
}

// untilTurn is the time to the next of the moments, a gap apart, that belong to a place.
func untilTurn(place uint64, gap time.Duration) time.Duration {
	if gap == 0 {
		return 0
	}
	return gap - time.Duration((uint64(time.Now().UnixNano())+place/2)%uint64(gap))
}

// fleetBackoff is exponential backoff, in proportion to the size of the fleet. A few gateways cause
// no congestion, and should find a mended link at once. Thousands must let it drain.
func fleetBackoff(fleet gateway.Fleet, failures int) time.Duration {
	const maxDoublings = 4
	first := min(fleet.TurnGap()/2, time.Second)
	return first << min(failures, maxDoublings)
}

// fleet takes the lock.
func (c *Client) fleet() gateway.Fleet {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gateway.Fleet()
}
