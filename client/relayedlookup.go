package client

// A gateway that takes its timestamps from a relay sends its lookups for the leader there too, and
// the relay merges them with those of others. Package fastlane says why it cannot forge an answer.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// relayTimeout bounds how long a relay can hold up the keys that wait behind a frame.
	relayTimeout = 500 * time.Millisecond
	// Lookups go directly for relayRest after one through a relay has failed, or has been late. The
	// gateway has usually heard of a new leader by then.
	relayRest = 3 * time.Second
)

// relayUse says whether lookups may go through a relay. It is safe for concurrent use.
type relayUse struct{ restsUntil atomic.Pointer[time.Time] }

func (u *relayUse) rest() {
	until := time.Now().Add(jitter(relayRest))
	u.restsUntil.Store(&until)
}

func (u *relayUse) isResting() bool {
	until := u.restsUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// relayForLookups returns nil unless addr is the leader's, and a relay that takes lookups is the
// current frontend.
func (c *Client) relayForLookups(addr string) *fastlane.Calls {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addr != c.sharing.leader {
		return nil
	}
	current := c.gateway.Current()
	if current == nil {
		return nil
	}
	if s := sessionOf(current); s != nil && s.Features&fastlane.FeatureRelayedLookups != 0 {
		return s.Calls
	}
	return nil
}

// relayedLookups is a lookupSession that tries a relay before it asks the leader directly.
type relayedLookups struct {
	leader guardedLookups
	relay  *fastlane.Calls
	use    *relayUse
}

// Backlog takes no relay's word, with which a thief could put hedges off.
func (r relayedLookups) Backlog() time.Duration { return r.leader.Backlog() }

func (r relayedLookups) LookUp(ctx context.Context, keys []byte) ([]byte, error) {
	if r.use.isResting() || !fastlane.HasRoomForTicket(keys) {
		return r.leader.LookUp(ctx, keys)
	}
	began := time.Now()
	patient, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	routes, err := r.leader.LookUpThrough(patient, r.relay, keys)
	if err == nil {
		return routes, r.leader.sessions.checkBelieved(r.leader.Calls)
	}
	if ctx.Err() == nil || time.Since(began) >= framePatience {
		r.use.rest()
	}
	if ctx.Err() != nil {
		return nil, err
	}
	return r.leader.LookUp(ctx, keys)
}
