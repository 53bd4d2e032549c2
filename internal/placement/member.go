package placement

import (
	"context"

	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/placement/mirror"
)

// Member is what placement needs of the consensus group. Tests put a group that they rule in its place.
type Member interface {
	Group() mirror.Group
	// LeaderAddr is "" if no leader is known.
	LeaderAddr() string
	// Records returns the log's records under a prefix, as applied here.
	Records(prefix string) map[string][]byte
	// Busy says whether timestamps take much of the members' cores.
	Busy() bool
	// Term returns the term in which this member leads, or nil.
	Term() Term
	AwaitTerm(context.Context) (Term, error)
}

// Term is one spell of leadership. Its methods are those of coordinator.Term.
type Term interface {
	Fence() leadership.Fence
	Done() <-chan struct{}
	Confirm(context.Context) error
	Commit(ctx context.Context, records map[string][]byte) error
	AllocIDs(ctx context.Context, n uint64) (first uint64, err error)
	RaiseIDs(ctx context.Context, floor uint64) error
}

// In is the Member for placement in a running coordinator.
func In(m *coordinator.Member) Member { return running{m} }

type running struct{ *coordinator.Member }

func (m running) Group() mirror.Group {
	status := m.Status()
	group := mirror.Group{ClusterID: status.Cluster, Self: status.Addr, Votes: map[string]bool{}, FromTheStart: m.FromTheStart()}
	for _, each := range status.Members {
		group.Votes[each.Addr] = !each.Learner
	}
	return group
}

func (m running) Busy() bool { return m.Door().Busy() }

func (m running) LeaderAddr() string { return m.Status().LeaderAddr }

func (m running) Term() Term {
	if term, err := m.Member.Term(); err == nil {
		return term
	}
	return nil
}

func (m running) AwaitTerm(ctx context.Context) (Term, error) { return m.Member.AwaitTerm(ctx) }
