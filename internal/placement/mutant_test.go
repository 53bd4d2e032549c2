package placement_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachGuardIsMissedWhenTakenOut(t *testing.T) {
	for test, edit := range map[string]mutant.Edit{
		"TestEpochNeverGoesBack":      {File: "internal/placement/routes.go", Old: "l.mirror.Gather(l.ctx)", New: "error(nil)"},
		"TestMemberThatLostItsRoutes": {File: "internal/placement/mirror/peer.go", Old: "return head.Whole, nil", New: "return true, nil"},
		"TestRoutesSurviveAReboot":    {File: "internal/placement/mirror/gather.go", Old: "agreed == voters ||", New: "agreed > voters ||"},
		"TestRouteIsHeldBack":         {File: "internal/placement/routes.go", Old: "AwaitShared(ctx, routes.newest)", New: "AwaitShared(ctx, 0)"},
		"TestDeposedLeader":           {File: "internal/placement/leader.go", Old: "l.term.Confirm(ctx)", New: "nil"},
		"TestNewLeaderCommandsOnly":   {File: "internal/pdapi/placement.go", Old: "known == l.Fence()", New: "known.Term > 0"},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			mutant.Caught(t, "./internal/placement", test, edit)
		})
	}
}
