package adminserver

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	settlingCheckEvery = 100 * time.Millisecond
	// maxSettling is for a cluster in which many ranges never report.
	maxSettling = time.Minute
)

// ReportSettling tells the member, until ctx ends, whether it is a new leader that is still busy
// with the ranges' first reports. Any successor would be as busy, so that is no time to hand over.
func (s *Server) ReportSettling(ctx context.Context) {
	var known leadership.Fence
	for {
		leader, err := s.placement.AwaitLeading(ctx, known)
		if err != nil {
			return
		}
		known = leader.Fence()
		s.member.SetSettling(true)
		awaitSettled(ctx, leader)
		s.member.SetSettling(false)
	}
}

func awaitSettled(ctx context.Context, leader *placement.Leader) {
	ctx, cancel := context.WithTimeout(ctx, maxSettling)
	defer cancel()
	isSettled := false
	look := func(m *rangemap.Map, p *planner.Planner, _ time.Duration) error {
		_, mayBalance := p.BalanceReadySince()
		isSettled = mayBalance || m.FreshLen() == m.Len()
		return nil
	}
	for machine.Sleep(ctx, settlingCheckEvery) {
		if leader.Inspect(ctx, look) != nil || isSettled {
			return
		}
	}
}
