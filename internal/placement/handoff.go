package placement

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// Followers copy the planner's Handoff from the leader once a second, so that repair and balancing
// keep their throttles and their timers through a failover. It is only advice, and can take 400 kB,
// so it stays out of the consensus log.

const (
	handoffPath  = "/placement/handoff/v1"
	handoffEvery = time.Second
	// handoffLifetime is the age from which a Handoff is more likely to mislead than to help.
	handoffLifetime = 10 * time.Second
	maxHandoffBytes = 16 << 20
)

// receivedHandoff is the latest Handoff that this member has, and when it came.
type receivedHandoff struct {
	planner.Handoff
	at time.Duration
}

func (s *Service) serveHandoff(w http.ResponseWriter, r *http.Request) {
	if !trust.CallerFrom(r.Context()).Is(trust.Member) {
		http.Error(w, "only members may copy the planner's state", http.StatusForbidden)
		return
	}
	var handoff planner.Handoff
	l, err := s.Leader(r.Context())
	if err == nil {
		err = l.withMap(func(*rangemap.Map) error {
			handoff = l.planner.Handoff()
			return nil
		})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(handoff)
}

// handoffLoop copies the leader's Handoff until ctx ends.
func (s *Service) handoffLoop(ctx context.Context, client *http.Client) {
	defer client.CloseIdleConnections()
	for machine.Sleep(ctx, handoffEvery) {
		leader := s.member.LeaderAddr()
		if leader == "" || s.member.Term() != nil {
			continue
		}
		if err := s.fetchHandoff(ctx, client, leader); err != nil {
			slog.Debug("cannot copy the planner's state", "from", leader, "error", err)
		}
	}
}

func (s *Service) fetchHandoff(ctx context.Context, client *http.Client, leader string) error {
	ctx, cancel := context.WithTimeout(ctx, handoffEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet,
		"http://"+leader+handoffPath, nil)
	if err != nil {
		return err
	}
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return ErrNotLeader
	}
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxHandoffBytes))
	if err != nil {
		return err
	}
	received := &receivedHandoff{at: s.machine.Now()}
	if err := json.Unmarshal(body, &received.Handoff); err != nil {
		return err
	}
	s.handoff.Store(received)
	return nil
}

// inherit gives a new planner the latest Handoff, unless that is too old. The caller holds the map
// lock.
func (l *Leader) inherit(received *receivedHandoff) {
	if received != nil && l.now()-received.at < handoffLifetime {
		l.planner.Inherit(received.Handoff, l.now()-received.at)
	}
}
