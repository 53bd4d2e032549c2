package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/trust"
)

// outboxSize messages wait for a node at most. Beyond that they are dropped: the planner repeats its steps,
// and a node that does not read its rejections does not want them.
const outboxSize = 256

// ErrReportAgain ends a session that lost reports through no fault of its node. A new one reports everything.
var ErrReportAgain = errors.New("some reports named a storage node before it had registered: report again")

// Message goes to a storage node: a command, the rejection of a report, or nothing but our fence.
type Message struct {
	Command  *Command
	Range    atlas.RangeID
	Rejected error
}

// Session is one storage node's stream of reports, and the way back for commands.
type Session struct {
	leader *Leader
	caller trust.Caller
	inbox  inbox
	outbox chan Message
	// ctx ends with the term, at Close, or for the cause ErrReportAgain.
	ctx context.Context
	end context.CancelCauseFunc
}

// OpenSession begins a stream. The caller must Close it.
func (l *Leader) OpenSession(caller trust.Caller) *Session {
	s := &Session{leader: l, caller: caller, inbox: inbox{emptied: make(chan struct{}, 1)}, outbox: make(chan Message, outboxSize)}
	s.ctx, s.end = context.WithCancelCause(l.ctx)
	return s
}

// Close ends the session.
func (s *Session) Close() { s.end(nil) }

// Done is closed when the session is over.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err says why the session is over.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// TellFence sends the node an empty message, from which it learns our fence without waiting for a heartbeat.
func (s *Session) TellFence() { s.send(Message{}) }

// Report queues a report, whose Fresh the caller has set. If it is rejected, now or later, Next says so.
func (s *Session) Report(r atlas.Range) {
	err := r.Check()
	if err == nil && r.Leader == 0 {
		err = fmt.Errorf("%w: range %d has no leader, and only its leader may report it", atlas.ErrMalformed, r.ID)
	}
	first := false
	if err == nil {
		first, err = s.inbox.add(s.leader.ctx, r)
	}
	if err != nil {
		s.Reject(r.ID, err)
	}
	if first {
		select {
		case s.leader.reporting <- s:
		case <-s.leader.ctx.Done():
		}
	}
}

// Reject tells the node why a report was not taken. It returns false if the outbox was full.
func (s *Session) Reject(id atlas.RangeID, why error) bool {
	s.leader.rejected.Add(1)
	return s.send(Message{Range: id, Rejected: why})
}

func (s *Session) send(m Message) bool {
	select {
	case s.outbox <- m:
		return true
	default:
		return false
	}
}

// Next waits for a message to the node. Its error says why the session is over.
func (s *Session) Next() (Message, error) {
	select {
	case m := <-s.outbox:
		return m, nil
	case <-s.ctx.Done():
		return Message{}, s.Err()
	}
}

// absorbReports is all the bulk work of a flood, on one goroutine, so that timestamps keep the other cores.
// While they are busy it also rests, which slows the decoding before it and the followers after it.
func (l *Leader) absorbReports() {
	const shift, restPerShift = time.Millisecond, 8
	var worked time.Duration
	for {
		if worked >= shift {
			if worked = 0; l.member.Busy() {
				time.Sleep(restPerShift * shift)
			}
		}
		select {
		case s := <-l.reporting:
			began := time.Now()
			s.inbox.empty(func(reports []atlas.Range) {
				l.mirror.With(func(v *atlas.View) {
					for i := range reports {
						l.absorb(v, &reports[i], s)
					}
				})
				l.reported.Add(uint64(len(reports)))
			})
			worked += time.Since(began)
		case <-l.ctx.Done():
			return
		}
		// Whatever was queued behind this goroutine on its processor has waited long enough.
		runtime.Gosched()
	}
}

func (l *Leader) absorb(v *atlas.View, r *atlas.Range, from *Session) {
	err := l.checkLeader(from.caller, r)
	if err == nil {
		err = v.Report(*r)
	}
	if err == nil {
		l.noteIDs(r)
		// Reports from a stream that has closed may be absorbed after those from its successor.
		if l.sessions[r.Leader] != from && from.Err() == nil {
			l.sessions[r.Leader] = from
		}
		return
	}
	if from.Reject(r.ID, err) || !errors.Is(err, atlas.ErrUnknownNode) {
		return
	}
	for _, replica := range r.Replicas {
		if v.Node(replica.Node) == nil {
			l.missed[from] = replica.Node
		}
	}
}

// recallMissed has nodes report again once the node that they named too early has registered.
func (l *Leader) recallMissed(v *atlas.View) {
	for session, node := range l.missed {
		if v.Node(node) != nil || session.ctx.Err() != nil {
			session.end(ErrReportAgain)
			delete(l.missed, session)
		}
	}
}

func (l *Leader) noteIDs(r *atlas.Range) {
	l.noteID(uint64(r.ID))
	for _, replica := range r.Replicas {
		l.noteID(replica.ID)
	}
}

// Reports counts, for this term, the reports that reached the view and those that were rejected.
func (l *Leader) Reports() (reported, rejected uint64) { return l.reported.Load(), l.rejected.Load() }

// MaySplit refuses a split of a range that the view knows to have changed since.
func (l *Leader) MaySplit(caller trust.Caller, r atlas.Range) error {
	return l.withView(func(v *atlas.View) error {
		if err := l.checkReplica(caller, &r); err != nil {
			return err
		}
		if known, ok := v.Range(r.ID); ok && r.Epoch.Before(known.Epoch) {
			return fmt.Errorf("%w: range %d is at epoch %v, not %v", atlas.ErrStale, r.ID, known.Epoch, r.Epoch)
		}
		l.noteIDs(&r)
		return r.Check()
	})
}

// LearnSplit takes the ranges that a split has just made, so that their keys have a route before each has
// elected a leader and reported.
func (l *Leader) LearnSplit(ctx context.Context, parts []atlas.Range) error {
	return l.Confirmed(ctx, l.withView(func(v *atlas.View) error {
		var parent atlas.Range
		for i := range parts {
			if err := cmp.Or(v.Check(&parts[i]), l.checkReplica(trust.CallerFrom(ctx), &parts[i])); err != nil {
				return err
			}
			if known, ok := v.Range(parts[i].ID); ok && known.Epoch.Before(parts[i].Epoch) {
				parent = known
			}
		}
		for _, part := range parts {
			// These are guesses until the part reports: the parent's leader is the first to stand in each.
			part.Bytes = parent.Bytes / int64(len(parts))
			if _, ok := part.On(parent.Leader); ok {
				part.Leader = parent.Leader
			}
			l.noteIDs(&part)
			v.Learn(part)
		}
		return nil
	}))
}
