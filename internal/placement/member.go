package placement

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/placement/routesyncer"
)

// Member is what placement needs from the consensus group. Tests replace it with a group that they
// control.
type Member interface {
	Group() routesyncer.Group
	// LeaderAddr is "" if no leader is known.
	LeaderAddr() string
	// Records returns the log's records under a prefix, as applied here.
	Records(prefix string) map[string][]byte
	// Record returns one of them, or nil.
	Record(key string) []byte
	// FormatLevel is the log's active format level, as applied here.
	FormatLevel() int
	// OracleTime bounds the oracle's time, in Unix milliseconds. No timestamp so far is above the
	// ceiling, and no later one is below the clock.
	OracleTime() (clockMillis, ceilingMillis int64)
	// Timestamp takes one from the oracle.
	Timestamp(context.Context) (timestamp.Timestamp, error)
	// OldestHold is the oldest running transaction that gateways have reported within some time.
	OldestHold(within time.Duration) gc.Hold
	// Busy says whether timestamp requests are using much of the members' CPU, so that background
	// work should slow down.
	Busy() bool
	// Term returns the term in which this member leads, or nil.
	Term() Term
	AwaitTerm(context.Context) (Term, error)
	// HandOverTo gives leadership to the member at an address.
	HandOverTo(ctx context.Context, addr, why string) error
}

// Term is one term in which this member leads. Its methods are those of member.Term.
type Term interface {
	Fence() leadership.Fence
	Done() <-chan struct{}
	Confirm(context.Context) error
	ConfirmGeneration(context.Context) error
	Commit(ctx context.Context, records map[string][]byte) error
	AllocIDs(ctx context.Context, n uint64) (first uint64, err error)
	RaiseIDs(ctx context.Context, floor uint64) error
	RaiseFormatLevel(ctx context.Context, limit int) error
}

// MemberOf returns the Member for a running coordinator.
func MemberOf(m *member.Member) Member { return running{m} }

type running struct{ *member.Member }

func (m running) Group() routesyncer.Group {
	status := m.Status()
	group := routesyncer.Group{
		ClusterID: status.Cluster,
		Founding:  status.Founding,
		Self:      status.Addr,
		Votes:     map[string]bool{},
	}
	for _, each := range status.Members {
		group.Votes[each.Addr] = !each.Learner
	}
	return group
}

func (m running) HandOverTo(ctx context.Context, addr, why string) error {
	for _, each := range m.Status().Members {
		if each.Addr == addr {
			return m.HandOverBecause(ctx, each.Name, why)
		}
	}
	return ErrNotFound
}

func (m running) FormatLevel() int { return m.State().ActiveFormatLevel() }

func (m running) Timestamp(ctx context.Context) (timestamp.Timestamp, error) {
	now, _, err := m.Frontend().Take(ctx, 1)
	return now, err
}

func (m running) OldestHold(within time.Duration) gc.Hold { return m.Frontend().OldestHold(within) }

func (m running) Busy() bool { return m.Frontend().Busy() }

func (m running) LeaderAddr() string { return m.Status().LeaderAddr }

func (m running) Term() Term {
	if term, err := m.Member.Term(); err == nil {
		return term
	}
	return nil
}

func (m running) AwaitTerm(ctx context.Context) (Term, error) { return m.Member.AwaitTerm(ctx) }
