package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
)

// ErrNotPromised says that a survivor has yet to store its promise. Asking again may help.
var ErrNotPromised = errors.New("has yet to promise the new generation")

// survives says whether a member answered, and is of this cluster or of none yet. One with an empty
// or a restored directory has served nobody, but it could be running a recovery of its own.
func survives(m *leadership.RecoveryInfo, cluster uint64) bool {
	return m != nil && (m.Status.Cluster == cluster || m.Status.Cluster == 0)
}

// selfOf is who a member says that it is. It may have answered at another address too.
func selfOf(m *leadership.RecoveryInfo) leadership.Member {
	return leadership.Member{Name: m.Status.Name, Addr: m.Status.Addr}
}

// cannotWrite says that a member has answered, but can store no promise. It counts as silent.
func cannotWrite(m *leadership.RecoveryInfo) bool {
	self, _ := m.Status.Member(m.Status.Name)
	return self.DiskHangs
}

func hasPromised(m *leadership.RecoveryInfo, generation uint64) bool {
	return m.Status.Generation >= generation && m.Stored
}

// Survivors are the members that must promise a new generation of a cluster.
func (s Survey) Survivors(cluster uint64) leadership.Members {
	var survivors leadership.Members
	for _, addr := range slices.Sorted(maps.Keys(s.Members)) {
		m := s.Members[addr]
		if survives(m, cluster) && !slices.Contains(survivors, selfOf(m)) {
			survivors = append(survivors, selfOf(m))
		}
	}
	return survivors
}

// Promised makes the final plan for a generation that the survivors of an earlier survey have been
// asked to promise. It fails until all of them have stored that promise. From then on none of them
// can serve or change its log, so the floors from this survey cannot become out of date.
//
// Without an operator, a survivor that has fallen silent is left out if the plan holds without it.
// That is the plan which would have been made had it been silent from the start. One that cannot
// write is left out in the same way, with an operator too.
func (s Survey) Promised(earlier Survey, cluster, generation uint64) (Plan, error) {
	var silent error
	for _, addr := range slices.Sorted(maps.Keys(earlier.Members)) {
		was := earlier.Members[addr]
		is := s.Members[addr]
		switch {
		case !survives(was, cluster):
			// It has no part in either generation.
		case is != nil && is.Status.Generation > generation:
			return Plan{}, leadership.ErrOvertaken
		case (is == nil && s.Unattended) || (is != nil && cannotWrite(is)):
			silent = fmt.Errorf("member %s %w", was.Status.Name, ErrNotPromised)
		case is == nil || !hasPromised(is, generation):
			return Plan{}, fmt.Errorf("member %s %w", was.Status.Name, ErrNotPromised)
		}
	}
	// One that only this survey has found would otherwise count for a promise that it has not made.
	for _, addr := range slices.Sorted(maps.Keys(s.Members)) {
		m := s.Members[addr]
		isNew := survives(m, cluster) && !survives(earlier.Members[addr], cluster)
		if isNew && !hasPromised(m, generation) && !cannotWrite(m) {
			return Plan{}, fmt.Errorf("member %s %w", m.Status.Name, ErrNotPromised)
		}
	}
	s.promised = generation
	plan, err := s.Recovery()
	if err != nil && silent != nil && !errors.Is(err, leadership.ErrOvertaken) {
		return Plan{}, silent
	}
	return plan, err
}

// PromisedRestoration makes the final plan for a generation that the keepers have been asked to
// promise. It fails until they have.
func (s Survey) PromisedRestoration(
	backup leadership.State, members leadership.Members, wallMillis int64, generation uint64,
) (Plan, error) {
	s.promised = generation
	return s.Restoration(backup, members, wallMillis)
}

// checkPromises fails if the plan is the final one, and a keeper has yet to promise, or anyone has
// heard of a later generation.
func (s Survey) checkPromises(c rollCall, knownGeneration uint64) error {
	switch {
	case s.promised == 0:
		return nil
	case knownGeneration > s.promised:
		var claimants []string
		for addr, n := range s.Nodes {
			if n != nil && generationOf(n) == knownGeneration {
				claimants = append(claimants, addr)
			}
		}
		if len(claimants) > 1 && len(claimants) == len(s.Nodes) {
			return leadership.ErrOvertaken // No thief answers for every node.
		}
		return fmt.Errorf("%w%s", leadership.ErrOvertaken, s.ifItLies(claimants...))
	case len(c.unpromised) > 0 && s.failedCalls[c.unpromised[0]] != nil:
		addr := c.unpromised[0]
		return fmt.Errorf("the storage node at %s %w (%v)%s",
			addr, ErrNotPromised, s.failedCalls[addr], s.ifItLies(addr))
	case len(c.unpromised) > 0:
		return fmt.Errorf("the storage node at %s %w%s",
			c.unpromised[0], ErrNotPromised, s.ifItLies(c.unpromised[0]))
	case len(c.Missing) > 0:
		return fmt.Errorf("storage node %d %w", c.Missing[0], ErrNotPromised)
	}
	return nil
}

// generationOf is the latest that a storage node has heard of.
func generationOf(n *pdext.RecoveryInfo) uint64 {
	if n.Kept == nil {
		return n.Fence.Generation
	}
	return max(n.Fence.Generation, n.Kept.Promised)
}

// AwaitPromises calls on the keepers, and asks everyone again, until final makes a plan from an
// answer or fails for another reason than ErrNotPromised.
func (s Survey) AwaitPromises(
	ctx context.Context, dialer port.Dialer, first Plan, final func(Survey) (Plan, error),
) (Plan, error) {
	var pending error
	for latest := s; ; time.Sleep(promisePollEvery) {
		failures := latest.callOnKeepers(ctx, dialer, first)
		latest = s.AskAgain(ctx, dialer)
		latest.failedCalls = failures
		if ctx.Err() != nil {
			return Plan{}, cmp.Or(pending, ctx.Err())
		}
		plan, err := final(latest)
		if !errors.Is(err, ErrNotPromised) {
			return plan, err
		}
		first.HasRoll = first.HasRoll || len(latest.keptRolls(first.Cluster)) > 0
		pending = err
	}
}

const (
	// PromiseTimeout is how long AwaitPromises should be given.
	PromiseTimeout   = 15 * time.Second
	promisePollEvery = 50 * time.Millisecond
)

// TimeForPromises is longer if no operator is waiting. On a congested network, one round of
// AwaitPromises can take most of PromiseTimeout.
func (o Orders) TimeForPromises() time.Duration {
	if o.Unattended {
		return 2 * PromiseTimeout
	}
	return PromiseTimeout
}

const generationsPerSecond = leadership.GenerationsPerSecond

// nextGeneration is derived from the time, so that it outranks even an earlier restore of which
// nobody here has heard. Its random part keeps two recoveries apart that begin in the same second,
// from the same facts.
func nextGeneration(known uint64, clockMillis int64, nonce uint64) uint64 {
	second := max(known/generationsPerSecond+1, uint64(clockMillis/1000))
	return second*generationsPerSecond + nonce%generationsPerSecond
}
