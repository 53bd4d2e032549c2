package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// ErrNotPromised says that a survivor has yet to store its promise. Asking again may help.
var ErrNotPromised = errors.New("has yet to promise the new generation")

// survives says whether a member answered, and is of this cluster or of none yet. One with an empty
// or a restored directory has served nobody, but it could be running a recovery of its own.
func survives(m *leadership.RecoveryInfo, cluster uint64) bool {
	return m != nil && (m.Status.Cluster == cluster || m.Status.Cluster == 0)
}

// Survivors are the members that must promise a new generation of a cluster.
func (s Survey) Survivors(cluster uint64) leadership.Members {
	var survivors leadership.Members
	for _, addr := range slices.Sorted(maps.Keys(s.Members)) {
		m := s.Members[addr]
		if survives(m, cluster) {
			survivors = append(survivors, leadership.Member{
				Name: m.Status.Name,
				Addr: m.Status.Addr,
			})
		}
	}
	return survivors
}

// Promised makes the final plan for a generation that the survivors of an earlier survey have been
// asked to promise. It fails until all of them have stored that promise. From then on none of them
// can serve or change its log, so the floors from this survey cannot become out of date.
func (s Survey) Promised(earlier Survey, cluster, generation uint64) (Plan, error) {
	for _, addr := range slices.Sorted(maps.Keys(earlier.Members)) {
		was := earlier.Members[addr]
		is := s.Members[addr]
		switch {
		case !survives(was, cluster):
			// It has no part in either generation.
		case is != nil && is.Status.Generation > generation:
			return Plan{}, leadership.ErrOvertaken
		case is == nil || is.Status.Generation < generation || !is.Stored:
			return Plan{}, fmt.Errorf("member %s %w", was.Status.Name, ErrNotPromised)
		}
	}
	plan, err := s.Recovery()
	if err != nil {
		return Plan{}, err
	}
	if plan.knownGeneration > generation {
		var claimants []string
		for addr, n := range s.Nodes {
			if n != nil && n.Fence.Generation == plan.knownGeneration {
				claimants = append(claimants, addr)
			}
		}
		return Plan{}, fmt.Errorf("%w%s", leadership.ErrOvertaken, s.ifItLies(claimants...))
	}
	plan.Generation = generation
	plan.State.Generation = generation
	return plan, nil
}

const generationsPerSecond = leadership.GenerationsPerSecond

// nextGeneration is derived from the time, so that it outranks even an earlier restore of which
// nobody here has heard. Its random part keeps two recoveries apart that begin in the same second,
// from the same facts.
func nextGeneration(known uint64, clockMillis int64, nonce uint64) uint64 {
	second := max(known/generationsPerSecond+1, uint64(clockMillis/1000))
	return second*generationsPerSecond + nonce%generationsPerSecond
}
