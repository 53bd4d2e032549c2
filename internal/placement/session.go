package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// outboxSize is how many messages can wait to be sent to a node. Further ones are dropped, so that
// a node which does not read cannot block the leader. The planner repeats any step that is lost.
const outboxSize = 256

// receiptsPerS bounds the receipts for all nodes together, and so the packs that they send. A node
// sends a pack as soon as it has a receipt, however few reports are due. After the loss of a zone,
// hundreds of them would each send one in every round trip. Full packs at this rate have 512,000
// reports a second, which is more than the leader absorbs.
const receiptsPerS = 2000

// ErrReportAgain ends a session whose reports were lost through no fault of its node. The node then
// opens a new one, on which it makes up for them.
var ErrReportAgain = errors.New("some reports could not be kept: report again")

// Message goes to a storage node. It is one of: a command, the rejection of a range's report,
// questions about claims, the answer to a digest or to its items, a demand for quorum checks, a
// receipt, or the ranges that are wanted first. An empty one only tells the leader's fence.
type Message struct {
	Command               *Command
	Range                 rangemap.RangeID
	Rejected              error
	CorroborationRequests []protocol.CorroborationRequest
	Differing             *rangemap.BucketSet
	Unconfirmed           *[]rangemap.RangeID
	DemandsChecks         bool
	Receipt               uint64
	Wanted                []uint64
}

// Session is one storage node's stream of reports, and the way back for commands.
type Session struct {
	leader *Leader
	caller trust.Caller
	inbox  inbox
	// outbox has pointers, since each collection scans all of it, for every node.
	outbox chan *Message
	// leaderIsUpToDate and demandedChecks belong to the goroutine that calls TakesUnchecked.
	leaderIsUpToDate, demandedChecks bool
	// heldReceipt is sent at receiptDue, which is otherwise nil. Both belong to the caller of Next.
	heldReceipt uint64
	receiptDue  <-chan time.Time
	// unheardLists paces the calls of TakeUnheard.
	unheardLists *rate.Limiter
	// ctx is cancelled when the term ends, by Close, or with the cause ErrReportAgain.
	ctx context.Context
	end context.CancelCauseFunc
}

// OpenSession begins a stream. The caller must Close it.
func (l *Leader) OpenSession(caller trust.Caller) *Session {
	s := &Session{
		leader: l,
		caller: caller,
		inbox:  newInbox(),
		outbox: make(chan *Message, outboxSize),

		unheardLists: rate.NewLimiter(unheardListsPerS, unheardListsPerS),
	}
	s.ctx, s.end = context.WithCancelCause(l.ctx)
	return s
}

// Close ends the session.
func (s *Session) Close() { s.end(nil) }

// Done is closed when the session is over.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err says why the session is over.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// TellFence sends the node an empty message, from which it learns our fence without waiting for a
// heartbeat.
func (s *Session) TellFence() { s.send(Message{}) }

// Report queues a report, whose Fresh the caller has set. If it is rejected, now or later, Next
// says so.
func (s *Session) Report(r rangemap.Range) {
	err := r.Check()
	if err == nil && r.Leader == 0 {
		err = fmt.Errorf("%w: range %d has no leader, and only its leader may report it",
			rangemap.ErrMalformed, r.ID)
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

// OweReceipt has the node sent a receipt, once the reports that are queued have been absorbed.
func (s *Session) OweReceipt(serial uint64) { s.inbox.oweReceipt(serial) }

// Reject tells the node why a report was not accepted. It returns false if the outbox was full.
func (s *Session) Reject(id rangemap.RangeID, why error) bool {
	s.leader.rejected.Add(1)
	s.leader.rejections.note(id, why, s.leader.now())
	return s.send(Message{Range: id, Rejected: why})
}

func (s *Session) send(m Message) bool {
	select {
	case s.outbox <- &m:
		return true
	default:
		return false
	}
}

// Next waits for a message to the node. Its error says why the session is over.
func (s *Session) Next() (Message, error) {
	for {
		select {
		case m := <-s.outbox:
			return *m, nil
		case s.heldReceipt = <-s.inbox.receipts:
			if s.receiptDue == nil {
				s.receiptDue = time.After(s.leader.receipts.Reserve().Delay())
			}
		case <-s.receiptDue:
			s.receiptDue = nil
			return Message{Receipt: s.heldReceipt}, nil
		case <-s.ctx.Done():
			return Message{}, s.Err()
		}
	}
}

// absorbReports applies the reports of all sessions to the range map, until the term ends.
//
// It does so on one goroutine, so that a flood of reports leaves the other cores to the timestamps.
// While those are busy it also sleeps after each burst of work. Through the full inboxes that slows
// the decoding of reports too, and it slows the followers that pull the changes. It sleeps less
// once every range is fresh. A flood comes to an end however slowly it is handled, but periodic
// reports that fell behind would stay behind, and would delay the news of a lost replica.
//
// It sleeps longest while the followers lag. No changed route can be given out until one of them
// has caught up, which it never would if a flood were absorbed faster than it can pull.
func (l *Leader) absorbReports() {
	const (
		restInFlood      = 3 * time.Millisecond
		restForFollowers = 20 * time.Millisecond
		usualRest        = time.Millisecond
	)
	var worked time.Duration
	for {
		var first *Session
		select {
		case first = <-l.reporting:
		case <-l.ctx.Done():
			return
		}
		readyAt := time.Now()
		// Let the goroutines that are queued on this processor run first.
		runtime.Gosched()
		var followersLag, allFresh bool
		l.ranges.with(func(m *rangemap.Map) {
			worked += l.absorbBatch(m, first, time.Since(readyAt))
			followersLag = l.routes.FollowersLag()
			allFresh = m.AllFresh()
		})
		if worked < burst {
			continue
		}
		worked = 0
		switch {
		case followersLag:
			time.Sleep(restForFollowers)
		case !l.member.Busy():
			// The timestamps have processors to spare.
		case allFresh:
			time.Sleep(usualRest)
		default:
			time.Sleep(restInFlood)
		}
	}
}

// absorbBatch empties one inbox, and then others for as long as the caller has waited for the
// processor and the lock. So reports keep their share however many others queue for those. It
// returns the time that it took.
func (l *Leader) absorbBatch(m *rangemap.Map, s *Session, waited time.Duration) time.Duration {
	const longestBatch = 10 * time.Millisecond
	began := time.Now()
	claims := &l.corroboration.claims
	claims.isBatching = l.isFlooded()
	for {
		s.inbox.empty(func(reports []rangemap.Range) {
			m.PrefetchReports(reports)
			for i := range reports {
				l.absorb(m, &reports[i], s, l.ranges.takenAt)
			}
			l.reported.Add(uint64(len(reports)))
		})
		isOver := time.Since(began) >= min(waited, longestBatch)
		if isOver || len(l.reporting) == 0 || l.routes.FollowersLag() {
			break
		}
		s = <-l.reporting // Nobody else takes from it.
	}
	if !claims.isBatching {
		claims.sendQuestions(l.now())
	}
	return time.Since(began)
}

// isFlooded says that many streams have reports waiting, or that questions have lately gone beyond
// their budget. A leader that keeps up with a flood has no streams waiting.
func (l *Leader) isFlooded() bool {
	return len(l.reporting) >= floodStreams || l.now() < l.corroboration.claims.overBudgetUntil
}

// absorb applies one report, or rejects it. If a report named an unknown or unvetted node and the
// rejection could not be sent, the session is asked to report again once that node is in.
func (l *Leader) absorb(m *rangemap.Map, r *rangemap.Range, from *Session, now time.Duration) {
	err := l.nodes.CheckLeader(from.caller, r)
	if leader := l.nodes[r.Leader]; err == nil && leader != nil {
		// Its range may be one that was rebuilt, whose route would keep out the new one.
		err = leader.Record.CheckNotBanned()
	}
	if err == nil {
		err = l.registry.CheckVetted(r, r.Leader)
	}
	if err == nil {
		err = l.corroboration.screen(m, r, from, now)
	}
	if err == nil {
		return
	}
	if from.Reject(r.ID, err) {
		return
	}
	for _, replica := range r.Replicas {
		isUnknown := m.Node(replica.Node) == nil && errors.Is(err, rangemap.ErrUnknownNode)
		if isUnknown || l.nodes.IsInDoubt(replica.Node) {
			l.awaitingNode[from] = replica.Node
		}
	}
}

// retryAwaitingSessions has each session in awaitingNode report again, once its node has
// registered and been vetted.
func (l *Leader) retryAwaitingSessions(m *rangemap.Map) {
	for session, node := range l.awaitingNode {
		if (m.Node(node) != nil && !l.nodes.IsInDoubt(node)) || session.ctx.Err() != nil {
			session.end(ErrReportAgain)
			delete(l.awaitingNode, session)
		}
	}
}

// Reports counts, for this term, the reports that were taken from the inboxes, and those that were
// rejected.
func (l *Leader) Reports() (reported, rejected uint64) {
	return l.reported.Load(), l.rejected.Load()
}

// MaySplit refuses a node's request to split a range, if the range map has a later epoch for it.
func (l *Leader) MaySplit(caller trust.Caller, r rangemap.Range) error {
	return l.withMap(func(m *rangemap.Map) error {
		if err := l.nodes.CheckReplica(caller, &r); err != nil {
			return err
		}
		if known, ok := m.Range(r.ID); ok && r.Epoch.Before(known.Epoch) {
			return fmt.Errorf("%w: range %d is at epoch %v, not %v",
				rangemap.ErrStale, r.ID, known.Epoch, r.Epoch)
		}
		l.ids.noteIDs(&r)
		return r.Check()
	})
}

// LearnSplit takes the ranges that a split has just made, so that their keys have a route before
// each has elected a leader and reported.
func (l *Leader) LearnSplit(ctx context.Context, parts []rangemap.Range) error {
	return l.Confirmed(ctx, l.withMap(func(m *rangemap.Map) error {
		var parent rangemap.Range
		caller := trust.CallerFrom(ctx)
		for i := range parts {
			err := cmp.Or(m.Check(&parts[i]), l.nodes.CheckReplica(caller, &parts[i]))
			if err != nil {
				return err
			}
			l.registry.Vouch(&parts[i]) // The part that vouches for the others may come last.
		}
		for i := range parts {
			err := l.registry.CheckVetted(&parts[i], l.nodes.SpeakerOf(caller, &parts[i]))
			if err != nil {
				return err
			}
			if known, ok := m.Range(parts[i].ID); ok && known.Epoch.Before(parts[i].Epoch) {
				parent = known
			}
		}
		for _, part := range parts {
			// The size and the leader are guesses until the part reports. The parent's leader is
			// the first to campaign in each part, so it usually wins.
			part.Bytes = parent.Bytes / int64(len(parts))
			if _, ok := part.On(parent.Leader); ok {
				part.Leader = parent.Leader
			}
			// A part that would need corroboration gets its route once it has reported.
			c := newClaim(&part, l.nodes.SpeakerOf(caller, &part), l.ranges.takenAt)
			if opposing, err := l.corroboration.opposing(m, &c); err == nil && len(opposing) == 0 {
				l.ids.noteIDs(&part)
				l.corroboration.noteVacated(m, &c)
				m.Learn(part)
			}
		}
		return nil
	}))
}

// asNode calls use under the map lock, if the session's certificate may speak for the node.
func (s *Session) asNode(node rangemap.NodeID, use func(*rangemap.Map) error) error {
	l := s.leader
	return l.withMap(func(m *rangemap.Map) error {
		if l.nodes[node] == nil {
			// A restore can lose a node's record. The node registers again, and must then repeat
			// this message on a new stream.
			l.awaitingNode[s] = node
			return nil
		}
		if err := l.nodes[node].Record.CheckHolder(s.caller); err != nil {
			return err
		}
		return use(m)
	})
}
