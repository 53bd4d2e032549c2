package client

// Where relays suffice, a large fleet leaves the members alone (client/gateway/shield.go). This
// file does the same for lookups. They go through a relay, and after a failure through the next.
// A member is asked directly only at the gateway's turn, by a frame that the relays have failed.

import (
	"context"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
)

// minRelayPause follows a frame's first failure at a relay, and grows with each further one.
const minRelayPause = 50 * time.Millisecond

func (c *Client) isInOutage() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gateway.IsInOutage()
}

// hasShieldedSession says whether lookups must use shieldedLookups. The lock must be held.
func (c *Client) hasShieldedSession() bool {
	return slices.ContainsFunc(c.links.frontends, func(f *gateway.Frontend) bool {
		return c.gateway.Shields(f) && takesLookups(sessionOf(f))
	})
}

// lookupWays returns the sessions that take Lookups. The current frontend's comes first.
func (c *Client) lookupWays() (relays, members []*fastlane.Calls) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.links.frontends {
		switch s := sessionOf(f); {
		case takesLookups(s):
			members = append(members, s.Calls)
		case s == nil || s.Calls == nil || s.Features&fastlane.FeatureRelayedLookups == 0:
			// It is down, or runs release 0.1.1.
		case f == c.gateway.Current():
			relays = slices.Insert(relays, 0, s.Calls)
		default:
			relays = append(relays, s.Calls)
		}
	}
	return relays, members
}

// shieldedLookups is the one lookupSession that stands for all members while they are shielded.
type shieldedLookups struct {
	sessions *overSessions
	// served is the relay that has answered last, if it was prompt. Otherwise it is nil, and
	// lookups follow the timestamps, which leave a slow relay.
	served atomic.Pointer[fastlane.Calls]
	// needsMembers says that a member has served the last frame. One with many keys then needs no
	// turn, since one frame a turn would starve a busy gateway.
	needsMembers atomic.Bool
}

// Backlog is not needed, since these lookups are never hedged.
func (*shieldedLookups) Backlog() time.Duration { return 0 }

// frameResult is the outcome of one copy of a frame.
type frameResult struct {
	routes []byte
	err    error
	took   time.Duration
	// relay is nil for the copy that went to a member.
	relay *fastlane.Calls
}

// LookUp gives up on no copy while it sends the next, since all of them may only be slow.
func (s *shieldedLookups) LookUp(ctx context.Context, keys []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan frameResult)
	send := func(relay *fastlane.Calls) {
		began := time.Now()
		routes, err := s.ask(ctx, relay, keys)
		select {
		case results <- frameResult{routes, err, time.Since(began), relay}:
		case <-ctx.Done():
		}
	}
	turn := time.After(s.untilTurn(keys))
	nextRelay := time.NewTimer(0)
	var tried []*fastlane.Calls
	for {
		select {
		case <-nextRelay.C:
			if relay := s.relayAfter(tried); relay != nil && fastlane.HasRoomForTicket(keys) {
				tried = append(tried, relay)
				go send(relay)
			}
			nextRelay.Reset(max(relayTimeout*time.Duration(len(tried)), minRelayPause))
		case <-turn:
			go send(nil)
		case result := <-results:
			s.learn(result)
			if result.err == nil || result.relay == nil {
				return result.routes, result.err
			}
			// A refusal is probably the leader's, and a quick repeat would only add to its load.
			if !errors.Is(result.err, fastlane.ErrBusy) {
				nextRelay.Reset(minRelayPause * time.Duration(len(tried)))
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// untilTurn is how long a new frame must wait before it may go to a member.
func (s *shieldedLookups) untilTurn(keys []byte) time.Duration {
	c := s.sessions.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.needsMembers.Load() && isHalfFull(keys) {
		return 0
	}
	gap := min(c.gateway.Fleet().TurnGap(), lookupTimeout/2)
	wait := untilTurn(maphash.String(c.turnSeed, "lookups"), gap)
	if c.gateway.HasFallenBack() {
		return wait
	}
	return wait + 2*relayTimeout // Two relays get their time, since one may have frozen.
}

// relayAfter returns nil if every relay has been tried.
func (s *shieldedLookups) relayAfter(tried []*fastlane.Calls) *fastlane.Calls {
	relays, _ := s.sessions.client.lookupWays()
	relays = slices.DeleteFunc(relays, func(relay *fastlane.Calls) bool {
		return slices.Contains(tried, relay)
	})
	if len(relays) == 0 {
		return nil
	}
	return relays[max(slices.Index(relays, s.served.Load()), 0)]
}

func (s *shieldedLookups) learn(result frameResult) {
	if result.relay == nil {
		s.needsMembers.Store(result.err == nil)
	} else if result.err == nil {
		s.needsMembers.Store(false)
		if result.took > framePatience {
			s.served.CompareAndSwap(result.relay, nil)
		} else {
			s.served.Store(result.relay)
		}
	}
}

func isHalfFull(frame []byte) bool {
	keys := 0
	for range fastlane.Keys(frame) {
		keys++
	}
	return 2*keys > maxSharedKeys || 2*len(frame) > maxSharedBytes
}

// ask sends a frame through a relay. If that is nil, it draws a member, since any passes the frame
// on to the leader.
func (s *shieldedLookups) ask(
	ctx context.Context, relay *fastlane.Calls, keys []byte,
) ([]byte, error) {
	c := s.sessions.client
	for relay == nil && c.isInOutage() {
		if !sleep(ctx, max(c.fleet().TurnGap(), minRelayPause)) {
			return nil, ctx.Err()
		}
	}
	_, members := c.lookupWays()
	if len(members) == 0 {
		return nil, errNoSession
	}
	if relay == nil {
		return guardedLookups{members[rand.N(len(members))], s.sessions}.LookUp(ctx, keys)
	}
	routes, leader, err := relay.LookUpAtLeader(ctx, members, keys)
	if err != nil {
		return nil, err
	}
	return routes, s.sessions.checkBelieved(leader)
}

// barsDetours keeps a large fleet from searching for detours in an outage, or just after one. Each
// costs a member a handshake. They can help only a gateway that gets timestamps through relays,
// and has had the time to hear from the members, but has not.
func (c *Client) barsDetours() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fleet := c.gateway.Fleet()
	patience := max(fleet.CheckGap(), dialGap(fleet)) + 2*gateway.ReviewEvery
	return fleet.IsLarge() && c.now()-c.sharing.inTouchAt < patience
}
