package linkmap

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// A leader repeats its announcement of a handover in its reports for announceFor. A change of
	// leader that is seen within explainsFor of the announcement is put down to it.
	announceFor = 3 * time.Second
	explainsFor = 1500 * time.Millisecond
)

// Handover is a leader's announcement that it is handing leadership over, and why.
type Handover struct {
	// Fence is that of the term that is to end, and Serial counts its author's handovers.
	Fence  quorum.Fence `json:"fence"`
	Serial int          `json:"serial"`
	// To is empty if any member will do.
	To     string `json:"to,omitempty"`
	Reason string `json:"reason"`
	// Automatic says that the leader decided by itself. The Backoff is then the one that its
	// successor keeps.
	Automatic bool `json:"automatic,omitempty"`
	Backoff
	// Slow names the leader, if it hands over because it serves badly.
	Slow string `json:"slow,omitempty"`
	// Age is how long ago it was made.
	Age time.Duration `json:"age,omitempty"`
}

// Change is the last change of leader that a member has seen.
type Change struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Kind is one of the constants below, and Reason is a sentence.
	Kind       string  `json:"kind"`
	Reason     string  `json:"reason"`
	AgoSeconds float64 `json:"ago_s"`
}

// The kinds of Change.
const (
	Automatic = "automatic"
	Requested = "requested"
	Election  = "election"
)

// history remembers the last change of leader, and the last handover that was announced.
type history struct {
	leader, previous     string
	fence, previousFence quorum.Fence
	changedAt            time.Duration
	// wasSick is what the present leader last said of itself, and previousWasSick the one before.
	wasSick, previousWasSick bool

	handover    Handover
	announcedAt time.Duration
	// own says that this member made the handover. cause is the handover that explains the last
	// change.
	own   bool
	cause *Handover
}

// observe says whether a new term has begun.
func (h *history) observe(now time.Duration, group Group) (changed bool) {
	if old, listed := group.Members.named(h.leader); listed && (old.Fit || old.Sick) {
		h.wasSick = old.Sick
	}
	if group.Leader == "" || (group.Leader == h.leader && group.Fence == h.fence) {
		return false
	}
	h.previous = h.leader
	h.previousFence = h.fence
	h.previousWasSick = h.wasSick
	h.leader = group.Leader
	h.fence = group.Fence
	h.wasSick = false
	h.changedAt = now
	h.cause = nil
	h.findCause()
	return true
}

// adopt records an announcement, unless it or a later one is known already.
func (h *history) adopt(now time.Duration, handover Handover) (isNew bool) {
	order := handover.Fence.Compare(h.handover.Fence)
	if order < 0 || (order == 0 && handover.Serial <= h.handover.Serial) {
		return false
	}
	h.handover = handover
	h.announcedAt = now - handover.Age
	h.own = false
	h.findCause()
	return true
}

// findCause matches the last announcement with the last change of leader. Either may be seen first.
func (h *history) findCause() {
	toLeader := h.handover.To == h.leader || h.handover.To == ""
	timely := (h.changedAt - h.announcedAt).Abs() < explainsFor
	if h.handover.Serial > 0 && h.handover.Fence == h.previousFence && toLeader && timely {
		h.cause = new(h.handover)
	}
}

func (h *history) wasAutomatic() bool { return h.cause != nil && h.cause.Automatic }

// Announce records that this member, which leads, is about to hand over.
func (m *Map) Announce(now time.Duration, handover Handover) Handover {
	handover.Fence = m.history.fence
	handover.Serial = m.history.handover.Serial + 1
	m.adopt(now, handover)
	m.history.own = true
	return handover
}

// Announcement is the handover for this member's next report, or nil.
func (m *Map) Announcement(now time.Duration) *Handover {
	h := &m.history
	if !h.own || now-h.announcedAt > announceFor {
		return nil
	}
	handover := h.handover
	handover.Age = now - h.announcedAt
	return &handover
}

// LastChange is nil if this member has seen only one leadership since it started.
func (m *Map) LastChange(now time.Duration) *Change {
	h := &m.history
	if h.previous == "" {
		return nil
	}
	c := &Change{From: h.previous, To: h.leader, Kind: Election}
	c.AgoSeconds = (now - h.changedAt).Seconds()
	switch {
	case h.wasAutomatic():
		c.Kind = Automatic
		c.Reason = h.cause.Reason
	case h.cause != nil:
		c.Kind = Requested
		c.Reason = h.cause.Reason
	case h.fence.Generation != h.previousFence.Generation:
		c.Reason = "the group was recovered or restored"
	case h.previousWasSick:
		c.Kind = Automatic
		c.Reason = h.previous + " had declared itself unfit to lead: " +
			"its disk was slow, calls to it failed, or it was stopping"
	default:
		c.Reason = fmt.Sprintf("the members elected a leader without word of a handover from %s, "+
			"as they do when it crashes, pauses, lags or is cut off", h.previous)
	}
	return c
}
