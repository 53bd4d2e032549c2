package adminserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

// found asks this member to found a new cluster. It returns before that cluster has a leader.
func (s *Server) found(r *http.Request) (any, error) {
	origin, err := httpjson.Decode[leadership.Origin](r)
	if err != nil {
		return nil, err
	}
	if origin.ID >= rangemap.MaxLearnedID {
		return nil, httpjson.Errorf(http.StatusBadRequest, "the floor for IDs must be below %d, "+
			"and %d is not: give the last ID that the old coordinator allocated, and no timestamp",
			uint64(rangemap.MaxLearnedID), origin.ID)
	}
	if err := origin.CheckHasFloor(); err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = s.member.Found(r.Context(), origin)
	if errors.Is(err, leadership.ErrFloorAhead) || errors.Is(err, member.ErrServedBefore) {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	if errors.Is(err, leadership.ErrFounded) {
		return admin.Founded{Existed: true}, nil
	}
	return admin.Founded{}, httpjson.AsRefusal(err)
}

// origin tells what the cluster was founded with. That never changes, so it needs no quorum check.
func (s *Server) origin(*http.Request) (any, error) {
	origin, _ := leadership.OriginIn(s.member.State().Records)
	return origin, nil
}

// recoveryInfo tells another member's `meridian recover`, or a `meridian restore`, what this
// member has on its disk.
func (s *Server) recoveryInfo(r *http.Request) (any, error) {
	return s.member.RecoveryInfo(r.Context())
}

// backup answers with the leader's state. The quorum check shows that this member still led after
// the call began, so the state holds everything that was committed before the call.
func (s *Server) backup(r *http.Request) (any, error) {
	term, err := s.member.Term()
	if err != nil {
		return nil, err
	}
	s.awaitFirstRoll(r.Context())
	return member.WithoutSecret(s.member.State()), term.Confirm(r.Context())
}

// recoverGroup is `meridian recover`. Like a round of Paxos, it has two phases. First this member
// collects the survivors' state, picks a new generation, and has every survivor promise it on disk,
// which ends the old group. Then it reads their state again, now that it can no longer change, and
// starts the new group from the best log. A dry run stops before the promise.
func (s *Server) recoverGroup(r *http.Request) (any, error) {
	request, err := httpjson.Decode[admin.Recover](r)
	if err != nil {
		return nil, err
	}
	caller, err := s.callerInDoubt(trust.CredentialFrom(r.Context()))
	if err != nil {
		return nil, err
	}
	orders := recovery.Orders{
		Ignored: request.Ignored, GivenUp: request.GivenUp, Confirmed: request.Revoked,
		SwitchedOff: request.SwitchedOff, DiskLost: request.DiskLost,
		MembersLost: request.MembersLost, OffByMillis: request.OffByMillis, Caller: caller,
	}
	survey, plan, err := s.planRecovery(r.Context(), request, orders)
	if err != nil || request.DryRun {
		return plan, httpjson.AsRefusal(err)
	}
	return s.carryOut(r.Context(), survey, plan)
}

// callerInDoubt returns nil without TLS, and for this member's own certificate. Any other caller
// must be an admin, and the plan must show that its certificate has not been revoked.
func (s *Server) callerInDoubt(shown trust.Credential) (*recovery.Caller, error) {
	id := s.dialer.Identity
	if id == nil || shown.Serial == trust.RevocationsOf(id.Certificate())[0] {
		return nil, nil
	}
	self := s.member.Status().Addr
	if shown.Role != trust.Admin {
		return nil, httpjson.Errorf(http.StatusForbidden, "the member at %s recovers only for "+
			"the role admin, or for the certificate that it runs with: give --addr of the member "+
			"whose certificate this is", self)
	}
	return &recovery.Caller{Credential: shown, AskedAddr: self}, nil
}

// planRecovery is the first phase of a recovery. It changes nothing.
func (s *Server) planRecovery(
	ctx context.Context, request admin.Recover, orders recovery.Orders,
) (recovery.Survey, recovery.Plan, error) {
	self := s.member.Status().Addr
	members := append(request.Members, self)
	cluster := s.member.Status().Cluster
	survey := recovery.Ask(ctx, s.dialer, cluster, members, request.Nodes, orders)
	if ctx.Err() != nil || survey.Members[self] == nil {
		return survey, recovery.Plan{}, httpjson.Errorf(http.StatusConflict,
			"%s could not finish collecting the state of the members and storage nodes, "+
				"so nothing was changed: check its network, and that its certificate has not "+
				"been revoked, and try again%s",
			self, survey.WhoIsSlow())
	}
	plan, err := survey.Recovery()
	return survey, plan, err
}

// carryOut is the second phase. It ends the old group, and returns the final plan.
func (s *Server) carryOut(
	ctx context.Context, survey recovery.Survey, plan recovery.Plan,
) (recovery.Plan, error) {
	self := s.member.Status().Addr
	listed, _ := plan.State.Members.Find(leadership.IDOf(s.member.Status().Name))
	if listed.Addr != self {
		return plan, httpjson.Errorf(http.StatusConflict,
			"%s is not a member of the group: run the command with the --addr of one of %s",
			self, plan.State.Members)
	}
	s.recoveries.Add(1)
	defer s.recoveries.Add(-1)
	surveyed := survey.Members[self].Status.Generation
	// The promise ends the old group. From here on we must finish even if the operator's command is
	// interrupted, so the context no longer follows the request's.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), survey.TimeForPromises())
	defer cancel()
	promise := s.member.Promise
	if survey.IsStranded(self) {
		promise = s.member.PromiseDespiteLeader
	}
	err := promise(ctx, plan.Cluster, surveyed, plan.Generation, survey.Survivors(plan.Cluster))
	if err != nil {
		return plan, httpjson.AsRefusal(err)
	}
	first := plan
	plan, err = survey.AwaitPromises(ctx, s.dialer, first,
		func(again recovery.Survey) (recovery.Plan, error) {
			return again.Promised(survey, first.Cluster, first.Generation)
		})
	if err == nil {
		time.Sleep(plan.Wait)
		err = s.beginGeneration(context.WithoutCancel(ctx), survey, plan)
	}
	if errors.Is(err, errUnsettled) {
		return plan, err
	}
	if err != nil && !errors.Is(err, leadership.ErrOvertaken) {
		return plan, fmt.Errorf("the old group has been ended, but the new one has not begun: %v; "+
			"fix that or stop the member, and run `meridian recover` again%s",
			err, survey.WhoIsSlow())
	}
	return plan, httpjson.AsRefusal(err)
}

// beginGeneration returns once the new generation has a leader and a settled roll. Only the roll
// shows that no later recovery has had the keepers' promises meanwhile.
func (s *Server) beginGeneration(
	ctx context.Context, survey recovery.Survey, plan recovery.Plan,
) error {
	const pollEvery = 20 * time.Millisecond
	const pollsPerSurvey = 50
	isOvertaken := func() bool { return survey.AskAgain(ctx, s.dialer).HasOvertaken(plan.State) }
	if plan.HasRoll && plan.Wait > 0 && isOvertaken() {
		return leadership.ErrOvertaken // This spares the cluster a leader that could never serve.
	}
	ctx, cancel := context.WithTimeout(ctx, survey.TimeForPromises())
	defer cancel()
	if err := s.member.Recover(ctx, plan.State, plan.Term); err != nil {
		return err
	}
	for polls := 1; !roll.Covers(s.member.State(), 0); polls++ {
		if polls%pollsPerSurvey == 0 && isOvertaken() {
			return leadership.ErrOvertaken
		}
		if !machine.Sleep(ctx, pollEvery) {
			return errUnsettled
		}
	}
	if s.member.State().Generation != plan.Generation {
		return leadership.ErrOvertaken
	}
	return nil
}

var errUnsettled = errors.New("the new group has begun, but gives no timestamps until the " +
	"storage nodes have stored its roll: see `meridian status`")
