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

// holds has the oldest running transactions that Check frames have named. Package gc says what
// becomes of them.
type holds struct {
	mu sync.Mutex
	// Only direct, which gateways have reported here, is passed on. If members passed on what
	// frontends report, they would keep each other's holds alive for ever.
	direct, relayed gc.Reports
}

// note takes the serial of a Check frame.
func (h *holds) note(from *session, serial uint64) {
	if serial == 0 {
		return
	}
	oldest := timestamp.Timestamp(serial)
	h.mu.Lock()
	defer h.mu.Unlock()
	if from.frontend != "" {
		h.relayed.Note(gc.Hold{Timestamp: oldest, Holder: "a gateway behind " + from.frontend})
	} else if from.mayBeGateway {
		h.direct.Note(gc.Hold{Timestamp: oldest, Holder: from.source})
	}
}

// age is called in each turn of announce.
func (h *holds) age(turn int) {
	if turn%int(gc.TickEvery/announceEvery) != 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.direct.Tick()
	h.relayed.Tick()
}

// toPassOn is the serial of this frontend's own Check frames.
func (h *holds) toPassOn() timestamp.Timestamp {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.direct.Oldest(passOnFor).Timestamp
}

// OldestHold returns the oldest running transaction that was reported here within some time.
func (fe *Frontend) OldestHold(within time.Duration) gc.Hold {
	h := &fe.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.direct.Oldest(within).Older(h.relayed.Oldest(within))
}
