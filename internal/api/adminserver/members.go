package adminserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// readyTimeout is less than the 1 s that Kubernetes gives a probe by default.
const readyTimeout = 800 * time.Millisecond

// serveAlive is the liveness probe. It shows only that the process answers.
func serveAlive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

func (s *Server) status(*http.Request) (any, error) { return s.health.Status(), nil }

func (s *Server) overview(r *http.Request) (any, error) {
	return s.overviews.get(r.Context())
}

// serveReady is the readiness probe. It succeeds only once the member counts towards a majority,
// because a rolling restart then goes on to stop the next member.
func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	if why := s.whyNotReady(r.Context()); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

// whyNotReady returns "" if the member is ready.
func (s *Server) whyNotReady(ctx context.Context) string {
	own := s.member.Status()
	switch {
	case own.DiskState != leadership.Verified:
		return "catching up: " + own.Waiting
	case own.Stopping:
		return "it is stopping"
	case own.Uncallable:
		return "the other members' calls to it fail"
	case own.Sick:
		return "writes to its disk fail or are slow"
	case own.Leader == "":
		return "it knows no leader"
	}
	// Only the leader knows whether it hears this member, and whether it counts its vote.
	leader := health.Status{Status: own}
	if own.Leader != own.Name {
		ctx, cancel := context.WithTimeout(ctx, readyTimeout)
		defer cancel()
		leader = health.Status{}
		err := httpjson.Call(ctx, s.peers, http.MethodGet, own.LeaderAddr,
			"/api/status", nil, &leader)
		if err != nil {
			return fmt.Sprintf("it does not reach the leader: %v", err)
		}
	}
	switch self, listed := leader.Member(own.Name); {
	case leader.Leader != leader.Name:
		return "it knows no leader"
	case !listed:
		return "it is not a member of the group"
	case self.Learner:
		return "it is a learner, and has no vote"
	case !self.Up:
		return "the leader does not hear it"
	}
	return ""
}

func (s *Server) handover(r *http.Request) (any, error) {
	request, err := httpjson.Decode[admin.Handover](r)
	if err != nil {
		return nil, err
	}
	err = s.handOverTo(r.Context(), request.To)
	return s.health.Status(), httpjson.AsRefusal(err)
}

// handOverTo first waits for a successor that could answer no lookup, and would only hand back.
func (s *Server) handOverTo(ctx context.Context, name string) error {
	const maxWait = httpjson.AnswerTimeout * 2 / 3
	waiting, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	successor, isListed := s.member.Status().Member(name)
	leader, err := s.placement.Leader(ctx)
	for err == nil && isListed && leader.IsLoading(successor.Addr) {
		if !machine.Sleep(waiting, 50*time.Millisecond) {
			return fmt.Errorf("member %s is still loading its routes: try again", name)
		}
	}
	return s.member.Handover(ctx, name)
}

// addMember succeeds for a member that is listed already, so that it can be repeated.
func (s *Server) addMember(r *http.Request) (any, error) {
	member, err := httpjson.Decode[leadership.Member](r)
	if err != nil {
		return nil, err
	}
	if err := admin.CheckNewMembers(leadership.Members{member}); err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	if known, listed := s.member.Status().Member(member.Name); listed && known.Addr == member.Addr {
		return s.confirmedStatus(r.Context())
	}
	term, err := s.member.Term()
	if err == nil {
		err = term.AddMember(r.Context(), member.Name, member.Addr)
	}
	if errors.Is(err, leadership.ErrAlreadyMember) { // An earlier call was still under way.
		return s.confirmedStatus(r.Context())
	}
	return s.health.Status(), httpjson.AsRefusal(err)
}

// confirmedStatus answers a change of members that an earlier call has made.
func (s *Server) confirmedStatus(ctx context.Context) (any, error) {
	term, err := s.member.Term()
	if err != nil {
		return nil, err
	}
	return s.health.Status(), term.Confirm(ctx)
}

// removeMember succeeds for a member that has been removed already, so that it can be repeated.
func (s *Server) removeMember(r *http.Request) (any, error) {
	group := s.health.Status()
	if slices.Contains(group.FormerMembers, r.PathValue("name")) && !group.ChangeUnconfirmed {
		return s.confirmedStatus(r.Context())
	}
	err := s.removeMemberNamed(r.Context(), r.PathValue("name"))
	return s.health.Status(), err
}

func (s *Server) removeMemberNamed(ctx context.Context, name string) error {
	term, err := s.member.Term()
	if err == nil {
		err = term.RemoveMember(ctx, name)
	}
	return httpjson.AsRefusal(err)
}
