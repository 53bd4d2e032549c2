package adminserver

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/placement"
)

func describeGC(r *http.Request, leader *placement.Leader) (any, error) {
	state, err := leader.GC(r.Context())
	if err != nil {
		return nil, err
	}
	answer := admin.GC{
		Policy: state.Policy, SafePoint: state.SafePoint, Cleared: state.Cleared,
		Overdue: state.Overdue, Holds: holdsOf(state, leader),
	}
	switch search := leader.GCHold(); {
	case leader.HoldsDeletions():
		answer.HeldBy = placement.DeletionsHeldProblem + ": " + placement.DeletionsHeldRemedy
	case search != nil:
		answer.HeldBy = health.DescribeGCHold(search)
	case !state.IsOn():
		// Nothing would move the safe point, so nothing holds it back.
	case state.HasStockNodes:
		answer.HeldBy = "a storage node that does not search for locks, and so resolves none"
	case len(answer.Holds) > 0 && answer.Holds[0].Timestamp < state.Due:
		answer.HeldBy = answer.Holds[0].Holder + " has a hold"
	case state.AwaitsHolds && state.Due > state.SafePoint:
		answer.HeldBy = "the leader is new, and waits for the gateways to report their holds"
	}
	return answer, nil
}

func holdsOf(state placement.GCState, leader *placement.Leader) []admin.GCHold {
	holds := []admin.GCHold{}
	for _, point := range state.Services {
		hold := admin.GCHold{
			Holder: point.Service, Timestamp: timestamp.Timestamp(point.Timestamp), IsService: true,
		}
		hold.HasLapsed = hold.Timestamp < state.Collected
		if seconds := leader.SecondsLeft(point); seconds != math.MaxInt64 {
			hold.Left = new(time.Duration(seconds) * time.Second)
		}
		holds = append(holds, hold)
	}
	if oldest := state.Gateway; oldest.Timestamp != 0 {
		holds = append(holds, admin.GCHold{Holder: oldest.Holder, Timestamp: oldest.Timestamp})
	}
	slices.SortStableFunc(holds, func(a, b admin.GCHold) int {
		return cmp.Compare(a.Timestamp, b.Timestamp)
	})
	return holds
}

func changeGC(r *http.Request, leader *placement.Leader) (any, error) {
	change, err := httpjson.Decode[admin.GCChange](r)
	if err != nil {
		return nil, err
	}
	err = leader.ChangeGCPolicy(r.Context(), func(policy *gc.Policy) {
		policy.Lifetime = *cmp.Or(change.Lifetime, &policy.Lifetime)
		policy.MaxHold = *cmp.Or(change.MaxHold, &policy.MaxHold)
	})
	if err != nil {
		return nil, err
	}
	return describeGC(r, leader)
}

func (s *Server) holdGC(r *http.Request, leader *placement.Leader) (any, error) {
	hold, err := httpjson.Decode[admin.GCHoldRequest](r)
	if err != nil {
		return nil, err
	}
	if hold.Timestamp == 0 || hold.For < time.Second {
		return nil, httpjson.Errorf(http.StatusBadRequest,
			"a hold needs a timestamp, and must last for at least 1s")
	}
	_, ceilingMillis := s.member.OracleTime()
	if hold.Timestamp.Millis() > ceilingMillis+hold.For.Milliseconds() {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%d is a timestamp of %s, so the hold "+
			"would end before it protects anything: take one from `meridian timestamp`",
			hold.Timestamp, hold.Timestamp.Time().UTC().Format(time.RFC3339))
	}
	lowest, err := leader.SetServiceSafePoint(
		r.Context(), hold.Service, uint64(hold.Timestamp), int64(math.Ceil(hold.For.Seconds())))
	if err != nil {
		return nil, err
	}
	if lowest.Timestamp > uint64(hold.Timestamp) {
		what := "the safe point"
		if lowest.Service == placement.CollectedByNodes {
			what = "the storage nodes' collection at"
		}
		return nil, httpjson.Errorf(http.StatusConflict,
			"%s %d has already passed %d: hold a newer timestamp",
			what, lowest.Timestamp, hold.Timestamp)
	}
	return describeGC(r, leader)
}

func releaseGC(r *http.Request, leader *placement.Leader) (any, error) {
	release, err := httpjson.Decode[admin.GCRelease](r)
	if err != nil {
		return nil, err
	}
	if _, err := leader.SetServiceSafePoint(r.Context(), release.Service, 0, 0); err != nil {
		return nil, err
	}
	return describeGC(r, leader)
}
