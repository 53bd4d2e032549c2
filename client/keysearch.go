package client

// A gateway that cannot reach a member directly must get that member's key through a relay. One
// application brings all keys, but with servers of release 0.2.0 it takes several tunnels. It asks
// once when it starts, so that a failover finds it ready, and again when an answer needs a key that
// it lacks. Such an answer is dropped meanwhile, and its batch is asked for elsewhere.

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/proof"
)

const (
	// tunnelsPerMember bounds a search. It then misses one member of three in 1 search of 130.
	tunnelsPerMember = 4
	// maxSearchTunnels is that bound for the largest group, whatever size a thief reports.
	maxSearchTunnels = 7 * tunnelsPerMember
	// directKeyWait is the most that a gateway which hears the members waits for a key to come from
	// them. That spares a fleet its tunnels when a member restarts.
	directKeyWait = 3 * time.Second
)

// searches says where keys are being sought. The Client's lock guards it.
type searches struct {
	// at has the relays' addresses.
	at []string
	// hasGathered says that the search for all members' keys has been made, or is under way.
	hasGathered bool
}

// gatherKeys is called when a session with a relay has opened. The lock must be held.
func (c *Client) gatherKeys(relay string) {
	hasAll := func() bool { return len(c.keys.usable) >= c.keys.groupSize }
	if c.searches.hasGathered || len(c.keys.usable) == 0 || hasAll() {
		return
	}
	c.searches.hasGathered = true
	go func() {
		if c.watcher.NeedsTunnels() {
			c.searchThrough(relay, hasAll) // A missing key is sought again when it is needed.
		}
	}()
}

// seekKeyFor is called for an answer that needs an unknown key. If that is not found, the relay is
// refused, and its ban is the pause before the next search. The lock must be held.
func (c *Client) seekKeyFor(
	from *gateway.Frontend, session *fastlane.CallerSession, serial uint64, reply fastlane.Reply,
) {
	if slices.Contains(c.searches.at, from.Addr) {
		return
	}
	c.searches.at = append(c.searches.at, from.Addr)
	claim := c.links.verifier.claims[serial%batch.Window].claim
	evidence := slices.Clone(reply.Proof)
	isFound := func() bool {
		err := proof.Verify(c.keys.usable, &claim, 0, reply.Last, evidence)
		return !errors.Is(err, proof.ErrUnknownKey)
	}
	go func() {
		if !c.watcher.NeedsTunnels() {
			sleep(c.life, directKeyWait+2*c.fleet().ConnectSpread())
		}
		c.searchThrough(from.Addr, isFound)
		c.mu.Lock()
		isThis := func(addr string) bool { return addr == from.Addr }
		c.searches.at = slices.DeleteFunc(c.searches.at, isThis)
		if c.closed || isFound() {
			c.mu.Unlock()
			return
		}
		c.refuseAndUnlock(from, session, proof.ErrUnknownKey)
	}()
}

// searchThrough asks the members through a relay until isDone, which is called with the lock held.
func (c *Client) searchThrough(relay string, isDone func() bool) {
	c.mu.Lock()
	tunnels := min(tunnelsPerMember*max(c.keys.groupSize, 1), maxSearchTunnels)
	c.mu.Unlock()
	c.watcher.SearchThrough(c.life, relay, tunnels, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return isDone()
	})
}
