package frontend

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/gc"
)

// passOnFor is how long a frontend repeats a gateway's hold to the members, who remember it for
// longer. A gateway reports to its current frontend every 2 s.
const passOnFor = 3 * time.Second

// forwardFor is passOnFor for the reports of frontends, which come with each announcement.
const forwardFor = 4 * announceEvery

// holds has the oldest running transactions that Check frames have named. Package gc says what
// becomes of them.
type holds struct {
	mu sync.Mutex
	// These are by who has made the report. See toPassOn.
	ofGateways, ofRelays, ofMembers gc.Reports
}

// note takes the serial of a Check frame.
func (h *holds) note(from *session, isRelay bool, serial uint64) {
	if serial == 0 {
		return
	}
	oldest := timestamp.Timestamp(serial)
	h.mu.Lock()
	defer h.mu.Unlock()
	behind := gc.Hold{Timestamp: oldest, Holder: "a gateway behind " + from.frontend}
	switch {
	case isRelay:
		h.ofRelays.Note(behind)
	case from.frontend != "":
		h.ofMembers.Note(behind)
	case from.mayBeGateway:
		h.ofGateways.Note(gc.Hold{Timestamp: oldest, Holder: from.source})
	}
}

// age is called in each tick of announce.
func (h *holds) age(tick int) {
	if tick%int(gc.TickEvery/announceEvery) != 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ofGateways.Tick()
	h.ofRelays.Tick()
	h.ofMembers.Tick()
}

// toPassOn is the serial of this frontend's own Check frames. A hold must reach the leader by every
// way that timestamps can come, of which the longest is over a relay and two followers. It never
// takes a step back on that way, or members would keep each other's holds alive for ever.
func (h *holds) toPassOn(fromFollowerToLeader bool) timestamp.Timestamp {
	h.mu.Lock()
	defer h.mu.Unlock()
	oldest := h.ofGateways.Oldest(passOnFor).Older(h.ofRelays.Oldest(forwardFor))
	if fromFollowerToLeader {
		oldest = oldest.Older(h.ofMembers.Oldest(forwardFor))
	}
	return oldest.Timestamp
}

// holdFor is for fastlane.Caller.Oldest.
func (fe *Frontend) holdFor(member string) timestamp.Timestamp {
	return fe.holds.toPassOn(member == fe.Leader() && member != fe.config.Addr)
}

// OldestHold returns the oldest running transaction that was reported here within some time.
func (fe *Frontend) OldestHold(within time.Duration) gc.Hold {
	h := &fe.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	oldest := h.ofGateways.Oldest(within).Older(h.ofRelays.Oldest(within))
	return oldest.Older(h.ofMembers.Oldest(within))
}
