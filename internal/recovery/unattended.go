package recovery

// Members alone cannot tell a survivor that has rebooted from one that was put back to an old disk,
// so they wait for the member that is missing. The roll can tell. This file says when a recovery
// therefore needs no operator: when it loses nothing, and takes nobody's word.
//
// Whatever was confirmed to a client is either on every member, or in the log below a settled
// roll's position (placement.Leader.AwaitDurable). A majority of the members has an undamaged one
// among them, unless all their disks show otherwise, and that one has the first. The best log has
// the second if it reaches the newest roll. spec/resume.pml checks this.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// checkLosesNothing fails unless the state, which is that of the best log, is complete.
func (s Survey) checkLosesNothing(state leadership.State, c rollCall) error {
	if !c.missesNoRoll() {
		return errors.New("too few storage nodes have shown the roll")
	}
	rollGeneration := c.newest.Version.Fence.Generation
	isBehind := state.Generation == rollGeneration && state.Position().Before(c.newest.Position)
	isBehind = isBehind || hasLost(state, c.newest)
	if isBehind || state.Generation < rollGeneration {
		return errors.New("the roll shows that the survivors lack the latest entries of the log")
	}
	if err := s.checkMostSurvive(state, c); err != nil {
		return err
	}
	mayBeIntact := func(m leadership.Member) bool {
		info := s.survivor(m, state.Cluster)
		return info != nil && info.Log.MayBeIntact(state.Generation)
	}
	if !slices.ContainsFunc(state.Members, mayBeIntact) {
		return errors.New("every member that answers has an empty or an old disk, so only the " +
			"others may have the latest changes")
	}
	return nil
}

// checkMostSurvive fails unless most members have answered, both of the log's and of the roll's.
func (s Survey) checkMostSurvive(state leadership.State, c rollCall) error {
	// A roll does not say who votes, but the log has all that came before it.
	rolled := slices.Clone(c.newest.Members)
	for i, m := range rolled {
		if logged, _ := state.Members.Find(m.ID()); logged.Addr == m.Addr {
			rolled[i] = logged
		}
	}
	survives := func(m leadership.Member) bool { return s.survivor(m, state.Cluster) != nil }
	for _, members := range []leadership.Members{state.Members, rolled} {
		if !members.CanRecoverWith(survives) {
			absent := slices.DeleteFunc(slices.Clone(members), survives)
			return fmt.Errorf("only %d of the members %s answer, and can write",
				len(members)-len(absent), members)
		}
	}
	return nil
}
