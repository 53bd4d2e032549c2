package conform

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/lab/checks/wiretap"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// heard is what has passed the tap. The coordinator shows only a range's latest state.
type heard struct {
	mu sync.Mutex
	// replicas has the ID of every one that a report has named.
	replicas map[uint64]bool
	// copies are by the ID of the learner.
	copies map[uint64]timedCopy
}

// timedCopy lasts from the first command to add a learner until the first report that it has data.
type timedCopy struct {
	to           rangemap.NodeID
	began, ended time.Time
	// bytesPerS is the highest that was granted, and bytes the smallest size that was reported.
	bytesPerS, bytes int64
}

func newHeard() *heard {
	return &heard{replicas: map[uint64]bool{}, copies: map[uint64]timedCopy{}}
}

func (h *heard) noteCommand(command *wiretap.Command) {
	learner := protocol.StepOf(command).AddLearner
	if learner == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	c, isKnown := h.copies[learner.Id]
	if !isKnown {
		c = timedCopy{to: rangemap.NodeID(learner.StoreId), began: time.Now(), bytes: -1}
	}
	if c.ended.IsZero() {
		c.bytesPerS = max(c.bytesPerS, int64(protocol.CopyRateOf(command)))
	}
	h.copies[learner.Id] = c
}

func (h *heard) noteReport(r rangemap.Range) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, replica := range r.Replicas {
		h.replicas[replica.ID] = true
		c, isTimed := h.copies[replica.ID]
		if !isTimed || !c.ended.IsZero() {
			continue
		}
		if c.bytes < 0 || r.Bytes < c.bytes {
			c.bytes = r.Bytes
		}
		if !replica.Pending && !replica.Down() {
			c.ended = time.Now()
		}
		h.copies[replica.ID] = c
	}
}

func (h *heard) hasNamed(replica uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.replicas[replica]
}

// copySince returns a copy that began after some time, and has ended.
func (h *heard) copySince(since time.Time) (timedCopy, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.copies {
		if c.began.After(since) && !c.ended.IsZero() {
			return c, true
		}
	}
	return timedCopy{}, false
}
