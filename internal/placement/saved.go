package placement

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
)

// A record is in force once a majority has committed it, but a recovery may still begin from a log
// that lacks it. It is saved once every recovery that claims to keep it would. This file keeps
// callers from being told of a change before that.
//
// No wait is made under recordsMu, and no commit is put off. The change that ends a wait may be
// the next one, such as the removal of a keeper.

// AwaitSaved returns once all that has been committed under a key, or a prefix of keys, is saved.
// What the roll carries must outlast the loss of every member. The rest must outlast the recovery
// that the members run by themselves.
func (l *Leader) AwaitSaved(ctx context.Context, key string) error {
	if isRolledWhole(key) || strings.HasPrefix(key, registry.KeyPrefix) {
		return AfterCommit(l.AwaitRoll(ctx))
	}
	return AfterCommit(l.AwaitDurable(ctx))
}

// ErrUnsavable says that a change was made in a log that is outdated.
var ErrUnsavable = errors.New("the change is in force, but cannot be saved")

// AfterCommit keeps the failure of a wait from passing for a refusal, which changes nothing.
func AfterCommit(waitErr error) error {
	if errors.Is(waitErr, ErrOutdated) {
		return fmt.Errorf("%w: %s: %s", ErrUnsavable, roll.OutdatedProblem, roll.OutdatedRemedy)
	}
	return waitErr
}

// decide is change for the records under a key, of which a client or an operator is told that they
// are saved. It waits even if do commits nothing, since the call may repeat one that timed out.
func (l *Leader) decide(ctx context.Context, key string, do func() error) error {
	// An unproven log may lack a hold that this change would pass. Only nodes may be changed in it,
	// since its proof may wait for the removal of a keeper.
	if isShownOnlyIfSaved(key) {
		if err := l.awaitProven(ctx); err != nil {
			return err
		}
	}
	return l.onceSaved(ctx, key, l.change(ctx, do))
}

// onceSaved returns the outcome of a change. A success waits until the change is saved, and so does
// a refusal which says that a node has been removed already.
func (l *Leader) onceSaved(ctx context.Context, key string, outcome error) error {
	if outcome == nil {
		return l.AwaitSaved(ctx, key)
	}
	if errors.Is(outcome, ErrRemoved) {
		if err := l.AwaitSaved(ctx, key); err != nil {
			return fmt.Errorf("%w; this request was %v", err, outcome)
		}
	}
	return outcome
}

// isShownOnlyIfSaved names the records whose readers rely on what they see. The lists of members,
// nodes and revocations show what is in force instead, since an outage is mended with them.
func isShownOnlyIfSaved(key string) bool {
	return key == safePointsKey || key == gcKey || key == policyKey ||
		strings.HasPrefix(key, etcdPrefix)
}

// shownCommits counts the commits of such records, so that a reader waits only after a change.
// They follow each other under recordsMu. All those of earlier terms count as the first.
type shownCommits struct{ begun, ended, saved atomic.Uint64 }

// Shown is Confirmed for a caller that has read the policy, safe points or etcd's keys. It also
// waits until what was read is saved.
func (l *Leader) Shown(ctx context.Context, outcome error) error {
	if outcome == nil {
		if err := l.awaitShownSaved(ctx); err != nil {
			return err
		}
	}
	return l.Confirmed(ctx, outcome)
}

func (l *Leader) awaitShownSaved(ctx context.Context) error {
	commits := &l.shownCommits
	if commits.saved.Load() < commits.begun.Load() {
		// A commit that has yet to end may come after all that this wait covers.
		ended := commits.ended.Load()
		if err := l.AwaitDurable(ctx); err != nil {
			return err
		}
		commits.saved.Store(ended)
	}
	return nil
}

// noteRemoval is for a node that has just been removed, or that an earlier term has. A drain ends
// by itself, so no caller waits for that to be saved. It needs the map lock.
func (l *Leader) noteRemoval(id rangemap.NodeID) {
	l.nodes[id].IsRemovalUnsaved = true
	select {
	case l.removed <- struct{}{}:
	default: // A signal is pending already.
	}
}

// saveRemovals clears the mark that noteRemoval has set, once the roll has that removal.
func (l *Leader) saveRemovals() {
	for {
		select {
		case <-l.removed:
		case <-l.ctx.Done():
			return
		}
		var unsaved []*registry.Node
		l.ranges.besideLookups(func(*rangemap.Map) {
			for _, node := range l.nodes {
				if node.IsRemovalUnsaved {
					unsaved = append(unsaved, node)
				}
			}
		})
		if l.AwaitSaved(l.ctx, registry.KeyPrefix) != nil {
			continue // The term is ending.
		}
		l.ranges.besideLookups(func(*rangemap.Map) {
			for _, node := range unsaved {
				node.IsRemovalUnsaved = false
			}
		})
	}
}
