package txn

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/client"
)

func TestARouteIsLookedUpAgainOnlyIfThatMayHelp(t *testing.T) {
	leaderIs := func(node uint64) error {
		leader := &metapb.Peer{StoreId: node}
		return refusal{&errorpb.Error{NotLeader: &errorpb.NotLeader{Leader: leader}}}
	}
	down := lostCall{errors.New("down")}
	gone := refusal{&errorpb.Error{RegionNotFound: new(errorpb.RegionNotFound)}}
	split := refusal{&errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)}}
	for name, c := range map[string]struct {
		answers []error
		took    time.Duration
		looksUp bool
	}{
		"an election":       {answers: []error{down, leaderIs(0), leaderIs(1)}},
		"a long election":   {answers: []error{down, leaderIs(0)}, took: time.Hour, looksUp: true},
		"a new replica":     {answers: []error{down, leaderIs(4), leaderIs(4)}, looksUp: true},
		"a removed replica": {answers: []error{gone, leaderIs(0), leaderIs(0)}, looksUp: true},
		"no answer":         {answers: []error{down, down, down}, looksUp: true},
		"a split":           {answers: []error{leaderIs(2), split}, looksUp: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			route := &client.Route{Replicas: []client.Replica{{Node: 1}, {Node: 2}, {Node: 3}}}
			s := search{routeSince: time.Now(), untried: new(leaders).order(route)}
			for _, answer := range c.answers {
				s.fail(target{route: route}, answer)
			}
			time.Sleep(c.took)
			if got := s.endRound(); got != c.looksUp {
				t.Errorf("after %s, the route is looked up: %v", name, got)
			}
		})
	}
}
