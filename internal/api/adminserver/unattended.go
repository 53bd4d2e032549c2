package adminserver

// This file carries out the recoveries that need no operator, when recovery.Timer says so.

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
)

const observeEvery = 250 * time.Millisecond

// RecoverUnattended returns when ctx ends.
func (s *Server) RecoverUnattended(ctx context.Context) {
	timer := recovery.NewTimer(s.dialer.Machine.Now())
	var lastRefusal string
	for machine.Sleep(ctx, observeEvery) {
		status := s.member.Status()
		timer.Observe(s.dialer.Machine.Now(), status)
		if status.Leader != "" {
			s.health.WhyNoRecovery.Store(nil)
		}
		if !timer.IsDue() || s.recoveries.Load() > 0 || !s.hasRoll(ctx) {
			continue
		}
		err := s.tryUnattended(ctx, timer)
		if err == nil {
			s.health.WhyNoRecovery.Store(nil)
			continue
		}
		s.health.WhyNoRecovery.Store(new(recovery.Obstacle(err)))
		if err.Error() != lastRefusal {
			lastRefusal = err.Error()
			slog.Warn("the group cannot recover by itself", "why", err)
		}
	}
}

func (s *Server) tryUnattended(ctx context.Context, timer *recovery.Timer) (err error) {
	var survey recovery.Survey
	var plan recovery.Plan
	surveying, abandon := context.WithCancel(ctx)
	defer abandon()
	took := s.observeDuring(timer, abandon, func() {
		orders := recovery.Orders{Unattended: true}
		survey, plan, err = s.planRecovery(surveying, admin.Recover{}, orders)
	})
	if surveying.Err() != nil {
		return nil
	}
	if err != nil {
		timer.NoteRefusal()
		return err
	}
	if s.recoveries.Load() > 0 || timer.PutsOff(plan, took) {
		return nil
	}
	slog.Warn("recovering without the missing members, since the roll shows that this " +
		"loses nothing")
	s.observeDuring(timer, func() {}, func() { _, err = s.carryOut(ctx, survey, plan) })
	if s.member.Status().Generation != plan.Generation {
		timer.NoteRefusal()
	}
	return err
}

// observeDuring keeps the timer informed during slow work, and returns how long that took. It calls
// ifNotDue whenever no recovery is due any more.
func (s *Server) observeDuring(timer *recovery.Timer, ifNotDue, work func()) time.Duration {
	now := s.dialer.Machine.Now
	began := now()
	working, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		work()
	}()
	for isWorking := true; isWorking; {
		isWorking = machine.Sleep(working, observeEvery)
		timer.Observe(now(), s.member.Status())
		if !timer.IsDue() {
			ifNotDue()
		}
	}
	return now() - began
}

// hasRoll says whether this member's log has a roll.
func (s *Server) hasRoll(ctx context.Context) bool {
	info, err := s.member.RecoveryInfo(ctx)
	if err != nil || info.Log.Empty() {
		return false
	}
	_, hasRoll := roll.LedgerIn(info.Log.Last().Records)
	return hasRoll
}

// durably answers only once no recovery without an operator can undo what the handler has logged.
func (s *Server) durably(do router.Answer) router.Answer {
	return func(r *http.Request) (any, error) {
		answer, err := do(r)
		if err != nil {
			return answer, err
		}
		leader, err := s.placement.Leader(r.Context())
		if err == nil {
			err = placement.AfterCommit(leader.AwaitDurable(r.Context()))
		}
		return answer, err
	}
}
