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

// fleet takes the lock.
func (c *Client) fleet() gateway.Fleet {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gateway.Fleet()
}

// untilTurn is the time to the next of the moments, a gap apart, that belong to a place.
func untilTurn(place uint64, gap time.Duration) time.Duration {
	if gap == 0 {
		return 0
	}
	return gap - time.Duration((uint64(time.Now().UnixNano())+place/2)%uint64(gap))
}

func (c *Client) isInOutage() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gateway.IsInOutage()
}

// copyGapFor is the least time between the batches that go to a frontend over TCP as well as in a
// datagram. Such a copy brings acknowledgements, retransmissions and a second answer, so copies of
// all a fleet's probes would keep a member's link full. The lock must be held.
func (c *Client) copyGapFor(f *gateway.Frontend) time.Duration {
	if !c.gateway.Shields(f) {
		return 0
	}
	return c.gateway.Fleet().CheckGap()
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
			// It is down, or passes on no lookups.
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
	// needed is the member that has served the last frame, if one has. The relays then get no head
	// start, and a frame with many keys needs no turn, since one a turn would starve a gateway.
	needed atomic.Pointer[fastlane.Calls]
}

// Backlog is not needed, since these lookups are never hedged.
func (*shieldedLookups) Backlog() time.Duration { return 0 }

// frameResult is the outcome of one copy of a frame.
type frameResult struct {
	routes []byte
	err    error
	took   time.Duration
	// The copy went either through relay, or to member.
	relay, member *fastlane.Calls
}

// LookUp gives up on no copy while it sends the next, since all of them may only be slow.
func (s *shieldedLookups) LookUp(ctx context.Context, keys []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan frameResult)
	send := func(relay *fastlane.Calls) {
		began := time.Now()
		result := s.ask(ctx, relay, keys)
		result.took = time.Since(began)
		select {
		case results <- result:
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
	needsMembers := s.needed.Load() != nil
	if needsMembers && isHalfFull(keys) {
		return 0
	}
	gap := min(c.gateway.Fleet().TurnGap(), lookupTimeout/2)
	wait := untilTurn(maphash.String(c.turnSeed, "lookups"), gap)
	if needsMembers || c.gateway.HasFallenBack() {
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
	if result.err != nil {
		s.needed.CompareAndSwap(result.member, nil)
		return
	}
	s.needed.Store(result.member)
	if result.took > framePatience {
		s.served.CompareAndSwap(result.relay, nil)
	} else if result.relay != nil {
		s.served.Store(result.relay)
	}
}

func isHalfFull(frame []byte) bool {
	keys := 0
	for range fastlane.Keys(frame) {
		keys++
	}
	return 2*keys > maxSharedKeys || 2*len(frame) > maxSharedBytes
}

// ask sends a frame through a relay. If that is nil, any member will do, since each passes the
// frame on to the leader. It keeps to one that has answered, because a session may be dead.
func (s *shieldedLookups) ask(ctx context.Context, relay *fastlane.Calls, keys []byte) frameResult {
	c := s.sessions.client
	for relay == nil && c.isInOutage() {
		if !sleep(ctx, max(c.fleet().TurnGap(), minRelayPause)) {
			return frameResult{err: ctx.Err()}
		}
	}
	_, members := c.lookupWays()
	if len(members) == 0 {
		return frameResult{err: errNoSession, relay: relay}
	}
	if relay == nil {
		member := s.needed.Load()
		if !slices.Contains(members, member) {
			member = members[rand.N(len(members))]
		}
		routes, err := guardedLookups{member, s.sessions}.LookUp(ctx, keys)
		return frameResult{routes: routes, err: err, member: member}
	}
	routes, leader, err := relay.LookUpAtLeader(ctx, members, keys)
	if err != nil {
		return frameResult{err: err, relay: relay}
	}
	return frameResult{routes: routes, err: s.sessions.checkBelieved(leader), relay: relay}
}

// barsDetours keeps a large fleet from searching for detours in an outage, or just after one. Each
// costs a member a handshake. They can help only a gateway that gets timestamps through relays,
// and has had the time to hear from the members, but has not.
func (c *Client) barsDetours() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fleet := c.gateway.Fleet()
	patience := max(fleet.CheckGap(), fleet.ConnectSpread()) + 2*gateway.ReviewEvery
	return fleet.IsLarge() && c.now()-c.sharing.inTouchAt < patience
}
