package member

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// idBlock is how many IDs one entry of the log reserves in advance. A new leader skips those
	// that its predecessor had not used.
	idBlock = 1 << 14
	// maxIDs keeps a caller from using up, or wrapping, the space of IDs.
	maxIDs = math.MaxInt64

	// handoverTimeout is longer than Raft gives a successor to take over.
	handoverTimeout = time.Second
	retryPropose    = 5 * time.Millisecond
)

// ErrNoTakeover says that a handover was begun, and did not complete in time.
var ErrNoTakeover = errors.New("the successor did not take over in time, but still may")

// errMayBeReplaced is the answer of a leader whose roll has run out.
var errMayBeReplaced = errors.New("too few storage nodes have stored the latest roll, so a " +
	"recovery may have replaced this group: see `meridian status`")

// Term is one period in which this member leads. It begins once the member has applied all entries
// of earlier terms. A task that outlives its Term can do no harm, even if the member leads again
// later: whatever it then tries to commit or confirm fails with ErrNotLeader.
type Term struct {
	member *Member
	fence  leadership.Fence
	done   chan struct{}

	// idLock guards lastID, the last ID that was given out, and reservedID, the highest that the
	// log has reserved. lastID is never above reservedID. The lock is a channel so that a context
	// can end the wait for it.
	idLock             chan struct{}
	lastID, reservedID uint64
}

func newTerm(m *Member, fence leadership.Fence, reservedID uint64) *Term {
	return &Term{
		member:     m,
		fence:      fence,
		done:       make(chan struct{}),
		idLock:     make(chan struct{}, 1),
		lastID:     reservedID,
		reservedID: reservedID,
	}
}

// Term returns the present term, or ErrNotLeader unless this member leads.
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

// Handover gives leadership to a member, or to the best one if the name is empty, and waits until
// that one serves.
func (m *Member) Handover(ctx context.Context, to string) error {
	return m.HandOverBecause(ctx, to, "an operator asked for a handover")
}

// HandOverBecause is Handover, with the reason that `meridian status` will give.
func (m *Member) HandOverBecause(ctx context.Context, to, reason string) error {
	if status := m.Status(); to == status.Name && to == status.Leader {
		return nil
	}
	m.announce(to, reason)
	return m.handOver(ctx, to)
}

func (m *Member) handOver(ctx context.Context, to string) error {
	err := m.call(ctx, func(t leadership.Time) error { return m.node.Handover(t, to) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	err = m.await(ctx, func(v *published) bool {
		leader := v.status.Leader
		return leader != "" && leader != v.status.Name && (to == "" || leader == to)
	})
	if err != nil {
		return fmt.Errorf("%w (%v): see `meridian status`", ErrNoTakeover, err)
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

// Fence is the fencing token that the term's commands to storage nodes carry.
func (t *Term) Fence() leadership.Fence { return t.fence }

// Done is closed when this member learns that the term is over, which may be long after it was.
func (t *Term) Done() <-chan struct{} { return t.done }

// Confirm answers "am I still the leader?". It returns nil only if no later term had begun when it
// was called, which it shows by a quorum check of Raft's term. Call it after reading the
// leader's state and before acting on what was read.
func (t *Term) Confirm(ctx context.Context) error {
	if t.member.published.Load().term != t {
		return ErrNotLeader
	}
	fence, err := t.member.frontend.ConfirmTerm(ctx)
	return confirmation(ctx, t.fence, fence, err)
}

// ConfirmGeneration returns nil only if no recovery had replaced the group when it was called. Like
// a request for a timestamp it waits a little, in case a roll is about to be settled.
func (t *Term) ConfirmGeneration(ctx context.Context) error {
	m := t.member
	now := m.config.Machine.Now
	for began := now(); m.ServingState().MayBeReplaced(now()); time.Sleep(retryPropose) {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case m.published.Load().term != t:
			return ErrNotLeader
		case now()-began > holdTimeout:
			return errMayBeReplaced
		}
	}
	return nil
}

// ConfirmLeader returns the fence of the member that leads now, by a quorum check. Until an upgrade
// is finalized, that member may run release 0.1.1, and is also the one that grants timestamps.
func (m *Member) ConfirmLeader(ctx context.Context) (leadership.Fence, error) {
	if m.State().ActiveFormatLevel() == 1 {
		return m.frontend.ConfirmLeader(ctx)
	}
	return m.frontend.ConfirmTerm(ctx)
}

// confirmation judges the outcome of a quorum check. Only a grant under this term's own fence
// confirms it.
func confirmation(ctx context.Context, own, granted leadership.Fence, err error) error {
	switch {
	case err == nil && granted == own:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return ErrNotLeader
}

// Commit stores records, or deletes those with a nil value, all or none. After an error the change
// may still take effect.
func (t *Term) Commit(ctx context.Context, records map[string][]byte) error {
	return t.propose(ctx, func(now leadership.Time, commandID uint64) error {
		return t.member.node.Propose(now, t.fence.Term, commandID, 0, records)
	})
}

// AddMember adds a learner, which becomes a voter once it has been started and has caught up.
func (t *Term) AddMember(ctx context.Context, name, addr string) error {
	return t.propose(ctx, func(now leadership.Time, commandID uint64) error {
		return t.member.node.AddMember(now, commandID, name, addr)
	})
}

// RemoveMember removes any member but the leader.
func (t *Term) RemoveMember(ctx context.Context, name string) error {
	return t.propose(ctx, func(now leadership.Time, commandID uint64) error {
		return t.member.node.RemoveMember(now, commandID, name)
	})
}

// RaiseFormatLevel finalizes an upgrade: it lets the group use the newest format that its members
// read, up to a limit. It fails unless all of them are up and read that format.
func (t *Term) RaiseFormatLevel(ctx context.Context, limit int) error {
	return t.propose(ctx, func(now leadership.Time, commandID uint64) error {
		return t.member.node.RaiseFormatLevel(now, commandID, limit)
	})
}

// propose runs a proposal on the loop, again and again while the node is busy, and waits until its
// command has been applied or the term has ended.
func (t *Term) propose(
	ctx context.Context, propose func(now leadership.Time, commandID uint64) error,
) error {
	m := t.member
	for {
		applied := make(chan error, 1)
		m.do(func(now leadership.Time) {
			m.lastCommandID++
			m.pendingCommands[m.lastCommandID] = applied
			if m.published.Load().term != t {
				m.finishCommand(m.lastCommandID, ErrNotLeader)
			} else if err := propose(now, m.lastCommandID); err != nil {
				m.finishCommand(m.lastCommandID, err)
			}
		})
		if err := m.receive(ctx, applied); !errors.Is(err, leadership.ErrBusy) {
			return err
		}
		time.Sleep(retryPropose)
	}
}

func (m *Member) finishCommand(commandID uint64, err error) {
	if applied := m.pendingCommands[commandID]; applied != nil {
		applied <- err
		delete(m.pendingCommands, commandID)
	}
}

// AllocIDs returns the first of n consecutive IDs that have never been given out, and never will be
// again.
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

// advanceIDs takes n IDs above both floor and the last one, and returns the highest of them.
func (t *Term) advanceIDs(ctx context.Context, floor, n uint64) (last uint64, err error) {
	select {
	case t.idLock <- struct{}{}:
		defer func() { <-t.idLock }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	last = max(t.lastID, floor)
	if last > maxIDs || n > maxIDs-last {
		return 0, fmt.Errorf("%d IDs above %d are more than there are: ask for fewer", n, last)
	}
	last += n
	if wait := t.member.State().WaitForIDs(last, n); wait > 0 && !machine.Sleep(ctx, wait) {
		return 0, ctx.Err()
	}
	if last > t.reservedID {
		// The proposal must not read last. Returning overwrites that, and the loop may run the
		// proposal after this call has given up and returned.
		reserved := last + idBlock
		err := t.propose(ctx, func(now leadership.Time, commandID uint64) error {
			return t.member.node.Propose(now, t.fence.Term, commandID, reserved, nil)
		})
		if err != nil {
			return 0, err
		}
		t.reservedID = reserved
	}
	t.lastID = last
	return last, nil
}

// RaiseFloors is that of leadership.Node, and raises the IDs too.
func (t *Term) RaiseFloors(ctx context.Context, floors leadership.Floors) error {
	if err := t.RaiseIDs(ctx, floors.ID()); err != nil {
		return err
	}
	return t.member.call(ctx, func(now leadership.Time) error {
		if t.member.published.Load().term != t {
			return ErrNotLeader
		}
		t.member.node.RaiseFloors(now, floors)
		return nil
	})
}

// HearKeepersClocks is that of leadership.Node. It does nothing if the context has ended.
func (t *Term) HearKeepersClocks(ctx context.Context, walls []int64, keepers int) {
	_ = t.member.call(ctx, func(now leadership.Time) error {
		t.member.node.HearKeepersClocks(now, walls, keepers)
		return nil
	})
}

// IsOnEveryMember says whether every member has stored the log up to an index. It is false too if
// the term or the context has ended.
func (t *Term) IsOnEveryMember(ctx context.Context, index uint64) bool {
	return t.member.call(ctx, func(leadership.Time) error {
		if t.member.published.Load().term != t || !t.member.node.IsOnEveryMember(index) {
			return ErrNotLeader
		}
		return nil
	}) == nil
}
