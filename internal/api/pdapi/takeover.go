package pdapi

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
)

const (
	// Each storage node that turns to a new leader costs it a stream, a digest and a heartbeat.
	// When hundreds did so at once at peak load, they kept the frontend's loops off their cores for
	// 10 to 20 ms. So a busy leader first gives the gateways backlogTime to catch up, and then
	// tells one node in each announceGap. No node waits longer than maxAnnounceDelay, however many
	// there are.
	backlogTime      = 30 * time.Millisecond
	announceGap      = 750 * time.Microsecond
	maxAnnounceDelay = 800 * time.Millisecond
)

// announcer spaces out the answers that tell storage nodes of a new leader.
type announcer struct {
	mu     sync.Mutex
	lastAt time.Time
}

func (w *announcer) nextDelay(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	delay := min(max(w.lastAt.Sub(now)+announceGap, backlogTime), maxAnnounceDelay)
	w.lastAt = now.Add(delay)
	return delay
}

// awaitLeading answers a GetMembers that carries the caller's known fence. It is a long poll, which
// returns once this member leads with a higher fence. A storage node keeps one waiting at every
// member, so it hears of a new leader at once, even if the old one is frozen.
func (s *Server) awaitLeading(
	ctx context.Context, known leadership.Fence,
) *pdpb.GetMembersResponse {
	ctx, cancel := context.WithTimeout(ctx, placement.LongPollTime)
	defer cancel()
	leader, err := s.Etcd.Service.AwaitLeading(ctx, known)
	if err == nil && s.Member.Frontend().Busy() {
		machine.Sleep(ctx, s.announcer.nextDelay(time.Now()))
	}
	group := s.Member.Status()
	if err != nil {
		group.Leader = ""
		return MembersOf(group, s.Scheme)
	}
	group.Leader = group.Name
	answer := MembersOf(group, s.Scheme)
	s.nameFence(answer.Header, leader.Fence())
	return answer
}
