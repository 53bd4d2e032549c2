package placement

import (
	"context"
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesyncer"
)

// This file has what a new leader does so that it can answer and plan within milliseconds, without
// every range reporting again. journal/takeover.md has the measurements.

// ConfirmDigest takes a digest that a node made after it had stored this leader's fence, and tells
// the node which buckets differ. See rangemap/confirm.go.
func (s *Session) ConfirmDigest(node rangemap.NodeID, digest *rangemap.Digest) error {
	if err := s.leader.routes.AwaitRoutes(s.ctx); err != nil {
		return err
	}
	return s.confirm(node, func(m *rangemap.Map) (Message, error) {
		differing, err := m.ConfirmDigest(node, digest, s.leader.now())
		return Message{Differing: &differing}, err
	})
}

// ConfirmItems is ConfirmDigest for the ranges of the buckets that differed.
func (s *Session) ConfirmItems(node rangemap.NodeID, items *rangemap.Itemized) error {
	return s.confirm(node, func(m *rangemap.Map) (Message, error) {
		unconfirmed, err := m.ConfirmItems(node, items, s.leader.now())
		return Message{Unconfirmed: &unconfirmed}, err
	})
}

func (s *Session) confirm(
	node rangemap.NodeID, compare func(*rangemap.Map) (Message, error),
) error {
	l := s.leader
	return s.asNode(node, func(m *rangemap.Map) error {
		// A confirmation stands for reports, and those of a node that was given up are refused.
		if err := l.nodes[node].Record.CheckNotBanned(); err != nil {
			return err
		}
		answer, err := compare(m)
		if err != nil {
			return err
		}
		l.sessions.add(node, s)
		if !s.send(answer) {
			s.end(ErrReportAgain) // Without an answer, the node would report every range.
		}
		return nil
	})
}

// TakesUnchecked says whether a range may count as fresh although its leader has not confirmed its
// own leadership with a quorum in this term.
//
// Such a leader may have been deposed a moment ago, so its route may be older than one that was
// already given out. That is harmless if the range map has every route that was given out, because
// the newer route wins. Otherwise the answer is false, and the node is told, once, to make those
// quorum checks.
func (s *Session) TakesUnchecked() bool {
	if s.leaderIsUpToDate || s.demandedChecks {
		return s.leaderIsUpToDate
	}
	if s.leader.routes.AwaitRoutes(s.ctx) != nil {
		return false
	}
	s.leaderIsUpToDate = s.leader.routes.UpToDate()
	if s.leaderIsUpToDate {
		return true
	}
	s.demandedChecks = s.send(Message{DemandsChecks: true})
	if !s.demandedChecks {
		s.end(ErrReportAgain)
	}
	return false
}

// handOverForRoutes gives leadership away while another member could give out routes that this one
// cannot. A handover delays timestamps by only a few milliseconds. One that fails delays them for
// longer, so the pause between attempts doubles.
func handOverForRoutes(ctx context.Context, self Member, routes *routesyncer.Term) {
	const lookEvery = 250 * time.Millisecond
	afterFailure := lookEvery
	wasUnreached := false
	for attempts := 0; ctx.Err() == nil; {
		var addr, why string
		switch unreached := routes.Unreached(); {
		case routes.IsCold():
			addr = routes.BetterLeader(ctx)
			why = "the leader still lacked many routes"
		case len(unreached) > 0 && wasUnreached:
			addr = unreached[attempts%len(unreached)]
			why = "no follower got the leader's routes"
		default:
			// One look proves nothing, since this process may just have been paused.
			wasUnreached = len(unreached) > 0
		}
		pause := lookEvery
		if addr != "" {
			slog.Info("handing over, so that routes go on", "to", addr, "why", why)
			if err := self.HandOverTo(ctx, addr, why); err != nil && ctx.Err() == nil {
				slog.Warn("cannot hand over yet, so routes wait", "error", err)
			}
			attempts++
			pause = afterFailure
			afterFailure *= 2
		}
		machine.Sleep(ctx, pause)
	}
}

// IsLoading says that the member at an address is known to be loading its routes.
func (l *Leader) IsLoading(addr string) bool { return l.syncer.IsLoading(addr) }

// Warming counts the members that are known to be loading their routes.
func (l *Leader) Warming() int { return l.syncer.Warming() }

// AwaitLeading returns this member's Leader once it leads under a later fence than known.
func (s *Service) AwaitLeading(ctx context.Context, known leadership.Fence) (*Leader, error) {
	for {
		s.mu.Lock()
		leader := s.leader
		leaderChanged := s.leaderChanged
		s.mu.Unlock()
		if leader != nil && leader.ctx.Err() == nil && known.Before(leader.fence) {
			return leader, nil
		}
		select {
		case <-leaderChanged:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
