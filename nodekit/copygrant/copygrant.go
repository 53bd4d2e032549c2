// Package copygrant is a storage node's side of the budgets for copies (promise P6).
//
// The coordinator keeps copies within its budgets by reserving a rate for each. It cannot keep a
// reservation for ever, and cannot always reach the node to stop the copy. So a command that gives
// a learner's copy a rate expires. It is called a grant, and the sender pauses a copy whose grant
// has not been renewed. The rate is reserved at one sending node, so a range's next leader waits
// for a grant of its own. PD gives no rates, and a copy that it has asked for needs no grant.
//
// The copy is not ended at once, because the coordinator may only be away, and a long copy would
// then never fit between two outages. It ends when the coordinator has been there, and silent about
// it, for as long as a grant lasts.
package copygrant

import (
	"time"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// heartbeatsPerGrant measures that time in accepted heartbeats.
const heartbeatsPerGrant = uint64(model.GrantLasts / protocol.HeartbeatInterval)

// Grant is the leave to send one copy. The zero value has lapsed.
type Grant struct {
	// BytesPerS is the rate, or 0 if only the node's own limit applies.
	BytesPerS uint64
	// Under is the fence of the coordinator that gave it, and is zero under PD.
	Under model.Fence
	// LapsesAt is on a clock that goes on while the process is paused.
	LapsesAt time.Duration
	// atHeartbeat is the node's count of accepted heartbeats when it was given.
	atHeartbeat uint64
}

// New is for a command that has just arrived. heartbeats counts the node's accepted ones.
func New(bytesPerS uint64, under model.Fence, now time.Duration, heartbeats uint64) Grant {
	return Grant{bytesPerS, under, now + model.GrantLasts, heartbeats}
}

// HasLapsed says that the copy must pause.
func (g Grant) HasLapsed(now time.Duration) bool { return now >= g.LapsesAt }

// IsAbandoned says that a paused copy must end.
func (g Grant) IsAbandoned(heartbeats uint64) bool {
	return heartbeats-g.atHeartbeat >= heartbeatsPerGrant
}

// IsStale says whether a copy's rate came from a coordinator that has been replaced. Such a copy
// must not begin: the node has told the successor which copies it has, and the successor may have
// given the rest of the budget away. One that has begun goes on, and is listed as inherited.
func IsStale(grantedUnder, known model.Fence) bool {
	return grantedUnder != (model.Fence{}) && grantedUnder.Before(known)
}
