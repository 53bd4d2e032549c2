// Package placement is the shell around the view and the planner in one member. It keeps node records, rules
// and settings in the consensus log, takes reports, answers for routes, and delivers the planner's steps.
// Everything that rests on leadership lives in a Leader, which dies with its term.
package placement

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/mirror"
	"github.com/ledgerline/meridian/internal/planner"
	"github.com/ledgerline/meridian/internal/port"
)

// Errors wrap one of these, or one of the atlas's, and go on to say what to do.
var (
	ErrNotLeader       = errors.New("not leader")
	ErrNotFound        = planner.ErrNotFound
	ErrInvalid         = planner.ErrInvalid
	ErrRefused         = planner.ErrRefused
	ErrNotBootstrapped = errors.New("the cluster has no storage nodes yet: start one with `meridian store`")
	ErrBootstrapped    = errors.New("the cluster is already bootstrapped")
	ErrUnreported      = errors.New("has not reported to this leader")
	ErrRemoved         = errors.New("removed for good")
)

// Service is placement in one member, leading or not.
type Service struct {
	member  Member
	machine *machine.Machine
	mirror  *mirror.Mirror

	mu sync.Mutex
	// leader is that of the last term that this member led, which may be over.
	leader *Leader
	// succeeded is closed, and replaced, when leader changes.
	succeeded chan struct{}
}

// New returns a member's placement, which keeps its routes in dir.
func New(member Member, dialer port.Dialer, dir string) *Service {
	return &Service{
		member: member, machine: dialer.Machine, mirror: mirror.New(dialer, dir, member.Group),
		succeeded: make(chan struct{}),
	}
}

// Handle adds to a member's HTTP server the paths that other members and our client call.
func (s *Service) Handle(mux *http.ServeMux) {
	mux.Handle("POST "+mirror.Path, s.mirror)
	mux.HandleFunc(RoutePattern, s.serveRoute)
}

// Run keeps the view warm, and leads whenever the member does, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var mirroring sync.WaitGroup
	defer mirroring.Wait()
	mirroring.Go(func() { s.mirror.Run(ctx) })
	for ctx.Err() == nil {
		term, err := s.member.AwaitTerm(ctx)
		if err != nil {
			return
		}
		leader := newLeader(s, term)
		if leader.unreadable != nil {
			slog.Error("placement is off for this term", "error", leader.unreadable)
		}
		s.mu.Lock()
		s.leader = leader
		close(s.succeeded)
		s.succeeded = make(chan struct{})
		s.mu.Unlock()
		leader.run(ctx)
	}
}

// LeaderAddr is where the leader listens, or "" if none is known.
func (s *Service) LeaderAddr() string { return s.member.LeaderAddr() }

// Leader returns the placement of the current term, or ErrNotLeader. Having it proves nothing: each of its
// answers is confirmed by a majority.
func (s *Service) Leader(ctx context.Context) (*Leader, error) {
	for {
		s.mu.Lock()
		leader, succeeded := s.leader, s.succeeded
		s.mu.Unlock()
		term := s.member.Term()
		if term == nil {
			return nil, ErrNotLeader
		}
		if leader != nil && leader.term == term {
			return leader, leader.unreadable
		}
		select {
		case <-succeeded:
		case <-term.Done():
			return nil, ErrNotLeader
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
