package adminserver

// A majority of the members that waits for a missing one recovers by itself, if the roll shows that
// this loses nothing (recovery/unattended.go). This file decides only when to try.

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
)

const (
	// leastStuck leaves time for an election, and for members that start one after another.
	leastStuck = 10 * time.Second
	// afterPromise outlasts a recovery that another member or an operator has begun.
	afterPromise = time.Minute
	// The missing member may yet return, which is cheaper than a new generation. So the promise is
	// put off until the horizon has under shortWait to run, which costs no time. Slow wall clocks
	// can keep that from ever being so, and patience ends at mostStuck.
	shortWait = 2 * time.Second
	mostStuck = 40 * time.Second
	// turn keeps the members from all trying at once. That would be safe, but could take longer.
	turn         = 3 * time.Second
	retryRefused = 5 * time.Second
)

// RecoverUnattended returns when ctx ends.
func (s *Server) RecoverUnattended(ctx context.Context) {
	now := s.dialer.Machine.Now
	stuckSince := now()
	var notBefore time.Duration
	var generation uint64
	var lastRefusal string
	for machine.Sleep(ctx, time.Second/4) {
		status := s.member.Status()
		if status.Leader != "" || status.Generation != generation {
			stuckSince = now()
			generation = status.Generation
		}
		place, isMajority := placeAmongSurvivors(status)
		ownTurn := time.Duration(place) * turn
		stuckFor := now() - stuckSince - ownTurn
		if !isMajority || stuckFor < leastStuck || now() < notBefore || !s.mayTry(ctx, stuckFor) {
			continue
		}
		askedAt := now()
		survey, plan, err := s.planRecovery(ctx, admin.Recover{}, recovery.Orders{Unattended: true})
		// Machines that have lost their power make a survey take seconds, and two more are to come.
		spare := plan.Wait - shortWait - 2*(now()-askedAt)
		if err == nil && spare > 0 && stuckFor < mostStuck {
			notBefore = now() + min(spare, mostStuck-stuckFor) + ownTurn
			continue
		}
		if err == nil {
			slog.Warn("recovering without the missing members, since the roll shows that this " +
				"loses nothing")
			_, err = s.carryOut(ctx, survey, plan)
		}
		if err != nil && err.Error() != lastRefusal {
			lastRefusal = err.Error()
			slog.Warn("the group cannot recover by itself", "why", err)
		}
		notBefore = now() + retryRefused
	}
}

// placeAmongSurvivors counts the members that this one hears and that come before it by name.
func placeAmongSurvivors(status leadership.Status) (place int, isMajority bool) {
	up := 0
	for _, m := range status.Members {
		if m.Name == status.Name {
			place = up
		}
		if m.Up || m.Name == status.Name {
			up++
		}
	}
	return place, up > len(status.Members)/2
}

// mayTry says whether this member's log has a roll, and no other recovery may be under way.
func (s *Server) mayTry(ctx context.Context, stuckFor time.Duration) bool {
	info, err := s.member.RecoveryInfo(ctx)
	if err != nil || info.Log.Empty() {
		return false
	}
	last := info.Log.Last()
	_, hasRoll := roll.LedgerIn(last.Records)
	return hasRoll && (info.Status.Generation <= last.Generation || stuckFor >= afterPromise)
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
			err = leader.AwaitDurable(r.Context())
		}
		return answer, err
	}
}
