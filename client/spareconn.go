package client

// When a member returns, every gateway wants a session with it again. If all asked at once, their
// handshakes would take its processors and its network for seconds, just as it begins to serve. A
// gateway that has two other members is in no hurry, so it first waits for a random time.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

const (
	// The longest wait is spreadPerMessage for each message that the frontends answer in a second,
	// so a small or idle fleet hardly waits. In maxSpread, 10,000 handshakes take two cores.
	spreadPerMessage = 25 * time.Microsecond
	maxSpread        = 8 * time.Second
	// With backoffPerMessage, a fleet that has sent 100,000 messages a second backs off fully.
	backoffPerMessage = 10 * time.Microsecond
	// A waiting gateway looks this often whether it still has its other members.
	hurryCheckEvery = 250 * time.Millisecond
)

// awaitTurnToConnect comes before each attempt to open a session.
func (c *Client) awaitTurnToConnect(ctx context.Context, addr string, failures int) {
	if failures > 0 {
		c.mu.Lock()
		mostMessages := c.links.mostMessages
		c.mu.Unlock()
		sleep(ctx, fleetBackoff(mostMessages, failures))
	}
	began := time.Now()
	place := rand.Float64()
	for ctx.Err() == nil {
		left := time.Duration(place*float64(c.spreadFor(addr))) - time.Since(began)
		if left <= 0 {
			return
		}
		time.Sleep(min(left, hurryCheckEvery))
	}
}

// fleetBackoff is exponential backoff, in proportion to the size of the fleet. A few gateways cause
// no congestion, and should find a mended link at once. Thousands must let it drain.
func fleetBackoff(mostMessages, failures int) time.Duration {
	const maxDoublings = 4
	first := min(time.Duration(mostMessages)*backoffPerMessage, time.Second)
	return first << min(failures, maxDoublings)
}

// spreadFor is zero unless addr is a member's, and the gateway is served well without it.
func (c *Client) spreadFor(addr string) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gateway.IsStalled() {
		return 0
	}
	return spreadAmong(c.links.listings, addr, func(other string) bool {
		link := c.links.linkTo(other)
		return link != nil && link.Session() != nil
	})
}

func spreadAmong(listings []gateway.Listing, addr string, isUp func(string) bool) time.Duration {
	var isMember bool
	var otherMembers, messages int
	for _, listing := range listings {
		messages += listing.Messages
		if !listing.Member {
			continue
		}
		isMember = isMember || listing.Addr == addr
		if isUp(listing.Addr) {
			otherMembers++
		}
	}
	if !isMember || otherMembers < 2 {
		return 0
	}
	return min(time.Duration(messages)*spreadPerMessage, maxSpread)
}
