package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
)

const (
	// idBlock is how many IDs one entry of the log reserves. A failover skips the rest.
	idBlock = 1 << 14
	// maxIDs keeps a caller from using up, or wrapping, the space of IDs.
	maxIDs = math.MaxInt64

	// handoverTime is a little more than Raft gives a successor.
	handoverTime = time.Second
	retryPropose = 5 * time.Millisecond
)

// Term is one leadership of this member, from the moment that it has applied everything before it. A task that
// outlives its Term can do no harm: every method then fails with ErrNotLeader.
type Term struct {
	member *Member
	fence  leadership.Fence
	done   chan struct{}

	// idLock guards lastID <= reservedID, the second of which is committed. It is a channel so that a context can end the wait.
	idLock             chan struct{}
	lastID, reservedID uint64
}

func newTerm(m *Member, fence leadership.Fence, reservedID uint64) *Term {
	return &Term{member: m, fence: fence, done: make(chan struct{}), idLock: make(chan struct{}, 1), lastID: reservedID, reservedID: reservedID}
}

// Term fails unless this member leads.
func (m *Member) Term() (*Term, error) {
	if t := m.published.Load().term; t != nil {
		return t, nil
	}
	return nil, ErrNotLeader
}

// AwaitTerm waits until this member leads.
func (m *Member) AwaitTerm(ctx context.Context) (term *Term, err error) {
	err = m.await(ctx, func(v *published) bool { term = v.term; return term != nil })
	return term, err
}

// Handover gives leadership to a member, or to the best one if the name is empty, and waits until that one serves.
func (m *Member) Handover(ctx context.Context, to string) error {
	if status := m.Status(); to == status.Name && to == status.Leader {
		return nil
	}
	err := m.call(ctx, func(t leadership.Time) error { return m.node.Handover(t, to) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	err = m.await(ctx, func(v *published) bool {
		leader := v.status.Leader
		return leader != "" && leader != v.status.Name && (to == "" || leader == to)
	})
	if err != nil {
		return fmt.Errorf("the successor did not take over (%v): see `meridian status`", err)
	}
	return nil
}

// call runs a function on the loop, and returns its error.
func (m *Member) call(ctx context.Context, f func(leadership.Time) error) error {
	result := make(chan error, 1)
	m.do(func(t leadership.Time) { result <- f(t) })
	return m.receive(ctx, result)
}

func (m *Member) receive(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-m.stopped:
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Fence is what the term's commands carry.
func (t *Term) Fence() leadership.Fence { return t.fence }

// Done is closed when this member learns that the term is over, which may be long after it was.
func (t *Term) Done() <-chan struct{} { return t.done }

// Confirm shows that no later term had begun when it was called, just as for a timestamp.
func (t *Term) Confirm(ctx context.Context) error {
	if t.member.published.Load().term != t {
		return ErrNotLeader
	}
	_, fence, err := t.member.door.Take(ctx, 0)
	if fence == t.fence || ctx.Err() != nil {
		return err
	}
	return ErrNotLeader
}

// Commit stores records, or deletes those with a nil value, all or none. After an error they may still take effect.
func (t *Term) Commit(ctx context.Context, records map[string][]byte) error {
	return t.propose(ctx, func(now leadership.Time, ticket uint64) error {
		return t.member.node.Propose(now, t.fence.Term, ticket, 0, records)
	})
}

// AddMember adds a learner, which becomes a voter once it has been started and has caught up.
func (t *Term) AddMember(ctx context.Context, name, addr string) error {
	return t.propose(ctx, func(now leadership.Time, ticket uint64) error {
		return t.member.node.AddMember(now, ticket, name, addr)
	})
}

// RemoveMember removes any member but the leader.
func (t *Term) RemoveMember(ctx context.Context, name string) error {
	return t.propose(ctx, func(now leadership.Time, ticket uint64) error {
		return t.member.node.RemoveMember(now, ticket, name)
	})
}

func (t *Term) propose(ctx context.Context, propose func(now leadership.Time, ticket uint64) error) error {
	m := t.member
	for {
		applied := make(chan error, 1)
		m.do(func(now leadership.Time) {
			m.ticket++
			m.tickets[m.ticket] = applied
			if m.published.Load().term != t {
				m.settleTicket(m.ticket, ErrNotLeader)
			} else if err := propose(now, m.ticket); err != nil {
				m.settleTicket(m.ticket, err)
			}
		})
		if err := m.receive(ctx, applied); !errors.Is(err, leadership.ErrBusy) {
			return err
		}
		time.Sleep(retryPropose)
	}
}

func (m *Member) settleTicket(ticket uint64, err error) {
	if applied := m.tickets[ticket]; applied != nil {
		applied <- err
		delete(m.tickets, ticket)
	}
}

// AllocIDs returns the first of n consecutive IDs that have never been given, and never will be again.
func (t *Term) AllocIDs(ctx context.Context, n uint64) (first uint64, err error) {
	last, err := t.advanceIDs(ctx, 0, n)
	if err != nil {
		return 0, err
	}
	return last - n + 1, t.Confirm(ctx)
}

// RaiseIDs makes every later ID higher than floor.
func (t *Term) RaiseIDs(ctx context.Context, floor uint64) error {
	_, err := t.advanceIDs(ctx, floor, 0)
	return err
}

func (t *Term) advanceIDs(ctx context.Context, floor, n uint64) (last uint64, err error) {
	select {
	case t.idLock <- struct{}{}:
		defer func() { <-t.idLock }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if last = max(t.lastID, floor); last > maxIDs || n > maxIDs-last {
		return 0, fmt.Errorf("%d IDs above %d are more than there are: ask for fewer", n, last)
	}
	if last += n; last > t.reservedID {
		err := t.propose(ctx, func(now leadership.Time, ticket uint64) error {
			return t.member.node.Propose(now, t.fence.Term, ticket, last+idBlock, nil)
		})
		if err != nil {
			return 0, err
		}
		t.reservedID = last + idBlock
	}
	t.lastID = last
	return last, nil
}
