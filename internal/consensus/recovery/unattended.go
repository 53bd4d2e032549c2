package recovery

// Members alone cannot tell a survivor that has rebooted from one that was put back to an old disk,
// so they wait for the member that is missing. The roll can tell. This file says when a recovery
// therefore needs no operator: when it loses nothing, and takes nobody's word.
//
// Whatever was confirmed to a client is either on every member, or in the log below a settled
// roll's position (placement.Leader.AwaitDurable). A majority of the members has an undamaged one
// among them, which has the first. The best log has the second if it reaches the newest roll.
//
// A zone takes keepers with it as well as a member. The two kinds of evidence then back each other
// up. If the survivors' disks are sound, their best log has every entry, and so the newest roll. If
// the disks of most keepers are sound, they show a log that has not. So a majority of each is
// enough, and is misled only by old disks of both kinds at once (journal/double-failures.md).

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// leastToVouch is the smallest group in which one old disk is a minority.
const leastToVouch = 3

// survivorsHoldEveryEntry says that the voters whose logs are missing could have committed nothing
// by themselves. The last list of members may not be in force yet, so the committed one counts too.
func (s Survey) survivorsHoldEveryEntry(last leadership.State) bool {
	var committed leadership.State
	for _, m := range last.Members {
		info := s.survivor(m, last.Cluster)
		if info == nil || info.Log.Empty() {
			continue
		}
		own := info.Log.StateAt(info.Log.Commit)
		if own.Generation == last.Generation && own.Index >= committed.Index {
			committed = own
		}
	}
	for _, voters := range []leadership.Members{committed.Members.Voters(), last.Members.Voters()} {
		missing := 0
		for _, m := range voters {
			if !s.mayHaveItsLog(m, last.Cluster) {
				missing++
			}
		}
		if len(voters) == 0 || missing > len(voters)/2 {
			return false
		}
	}
	return true
}

// mayHaveItsLog says that a member has answered, and does not know its disk to be empty or old.
func (s Survey) mayHaveItsLog(m leadership.Member, cluster uint64) bool {
	info := s.survivor(m, cluster)
	if info == nil || info.Log.Empty() {
		return false
	}
	// A promise marks every disk as stale, so only an answer from before it can tell.
	info = cmp.Or(s.beforePromise[m.Addr], info)
	return info.Status.DiskState != leadership.Stale || info.Log.Promised != 0
}

// checkLosesNothing fails unless the state, which is that of the best log, is complete.
func (s Survey) checkLosesNothing(state leadership.State, c rollCall) error {
	if !c.IsConclusive {
		return errors.New("too few storage nodes have shown the roll")
	}
	rollGeneration := c.newest.Version.Fence.Generation
	isBehind := state.Generation == rollGeneration && state.Position().Before(c.newest.Position)
	if isBehind || state.Generation < rollGeneration {
		return errors.New("the roll shows that the survivors lack the latest entries of the log")
	}
	for _, members := range []leadership.Members{state.Members, c.newest.Members} {
		survivors := 0
		for _, m := range members {
			if s.survivor(m, state.Cluster) != nil {
				survivors++
			}
		}
		if survivors <= len(members)/2 {
			return fmt.Errorf("only %d of the members %s answer", survivors, members)
		}
	}
	return nil
}
