// Package countersign carries the probes and answers of package notary, and holds a node's messages
// back until its notaries have countersigned them. It is also the node's side as a notary of
// others.
//
// Probes and answers bypass the loop, so a message leaves as soon as the deciding answer arrives,
// whatever the loop is doing. Only a notary's sync needs an iteration, which serves all its nodes.
//
// A node has no notaries at format level 1, and so none under PD. Nothing is held back then.
package countersign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/internal/store/bancheck"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/wire"
)

const (
	// ticksPerSecond is how often Tick is called.
	ticksPerSecond = 10
	// MaxIterationBytes is how much one iteration of the loop may send to one node.
	MaxIterationBytes = 32 << 20
	// muteTicks is how long the notaries may fail to answer before the node withdraws from its
	// ranges. It is as long as a link waits before it takes a node for dead.
	muteTicks = 3 * ticksPerSecond
	// maxHeldBytes bounds the messages that are held back. Beyond it they are dropped, and Raft
	// sends them again. It is room for four iterations that each send all they may to one node.
	maxHeldBytes = 4 * MaxIterationBytes
	// heldOverheadBytes estimates the memory of a held message, apart from its bytes.
	heldOverheadBytes = 64
)

var errMute = errors.New("too few of this node's notaries answer")

// Notaries is safe for concurrent use, except where a comment says that it is for the loop.
type Notaries struct {
	// Send and expose are set before any probe is sent. expose ends the incarnation.
	Send   func(to uint64, data []byte)
	expose func(evidence error)
	// HoldsLease is set with them, and says whether the node holds a serving lease.
	HoldsLease func() bool
	now        func() time.Duration
	// Wake asks the loop for an iteration. While LoopWaits is set, every accepted probe does so.
	Wake      chan struct{}
	LoopWaits atomic.Bool
	// These let the loop ask for each message without a lock.
	active, unverified, stalled atomic.Bool

	// These fields belong to the loop. isAsked and hasNewMark say why a round is due.
	isAsked, hasNewMark bool
	// isLate is as of the last tick.
	isLate bool
	// receipts wait for the sync that is under way.
	receipts []notary.Receipt

	mu     sync.Mutex
	Rounds *notary.Rounds
	book   *notary.Book
	// promising waits for marks, and present for probes. Each queue passes in order.
	promising, present []heldMessage
	heldBytes          int
	// changed is closed at the next answer or stall. It is nil while nobody waits.
	changed chan struct{}
	// watched is the milestone by which a stall is noticed, and watchedAt is when it was taken.
	watched   notary.Milestone
	watchedAt int64
	log       logSeat
	letters   letters
}

type heldMessage struct {
	until notary.Milestone
	to    uint64
	data  []byte
}

// HasNotaries says whether every promise since some point in a disk's past was countersigned.
func HasNotaries(d *engine.Disk) bool {
	return d.Get(engine.Key(engine.KeyStanding), func([]byte) error { return nil })
}

// Load leaves any failure in the disk.
func Load(d *engine.Disk, history incarnation.History, now func() time.Duration) *Notaries {
	standing := notary.Standing{Era: history.Current.Run}
	d.Get(engine.Key(engine.KeyStanding), func(value []byte) error {
		return json.Unmarshal(value, &standing)
	})
	var chain notary.Chain
	d.Get(engine.Key(engine.KeyChain), func(value []byte) (err error) {
		chain, err = notary.ReadChain(value)
		return err
	})
	marks := map[uint64]notary.Mark{}
	d.Each(engine.KeyMark, func(node uint64, value []byte) (err error) {
		marks[node], err = notary.ReadMark(value)
		return err
	})
	draw := func() uint64 { return nonce.New(now()) }
	return &Notaries{
		now:    now,
		Wake:   make(chan struct{}, 1),
		Rounds: notary.NewRounds(history.Secret, standing, chain, draw),
		book:   notary.NewBook(marks),
		log:    newLogSeat(history.Current.Generation),
	}
}

// Begin takes what a start has found out, before anything else can use s.
func (s *Notaries) Begin(a seats.Assignment, isUnverified bool, run uint64) {
	s.Rounds.Adopt(a)
	s.active.Store(!s.Rounds.Assignment().IsZero())
	if isUnverified && s.IsActive() {
		s.Rounds.Doubt(run)
	}
	s.unverified.Store(!s.Rounds.IsVerified())
}

// Connect must come before the first probe is sent or taken. expose ends the incarnation.
func (s *Notaries) Connect(
	send func(to uint64, data []byte), expose func(evidence error), holdsLease func() bool,
) {
	s.Send = send
	s.expose = expose
	s.HoldsLease = holdsLease
}

// IterationWanted tells the loop that the end of an iteration has something to do.
func (s *Notaries) IterationWanted() <-chan struct{} { return s.Wake }

// SetLoopWaits says whether the loop wants an iteration at every accepted probe.
func (s *Notaries) SetLoopWaits(waits bool) { s.LoopWaits.Store(waits) }

// Inspect is for tests. It takes no lock, since the simulator may have paused the holder. watched
// is zero until the first round.
func (s *Notaries) Inspect() (_ *notary.Rounds, watched notary.Milestone) {
	return s.Rounds, s.watched
}

// IsActive says that the node has notaries.
func (s *Notaries) IsActive() bool { return s.active.Load() }

// IsStalled says that too few notaries have answered for muteTicks.
func (s *Notaries) IsStalled() bool { return s.stalled.Load() }

// IsLate is for the loop. It says that at the last tick, a round had taken a whole tick already.
func (s *Notaries) IsLate() bool { return s.isLate }

// MustAbstain says that the node may take no part in any range.
func (s *Notaries) MustAbstain() bool { return s.unverified.Load() || s.IsStalled() }

// Adopt is for the loop.
func (s *Notaries) Adopt(a seats.Assignment, isGone func(node uint64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Rounds.Adopt(a)
	if s.Rounds.Assignment().IsZero() {
		return
	}
	s.active.Store(true)
	s.Rounds.NoteGone(isGone)
	s.release()
}

// Assignment is the latest that the node has adopted.
func (s *Notaries) Assignment() seats.Assignment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Rounds.Assignment()
}

// BeforeHeartbeat returns the consent for it to carry, and the milestone for AfterHeartbeat.
func (s *Notaries) BeforeHeartbeat() (seats.Consent, notary.Milestone) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Rounds.Consent(), s.Rounds.AfterNow()
}

// AfterHeartbeat is for one that was accepted, which shows that no later process had been started.
func (s *Notaries) AfterHeartbeat(sent notary.Milestone, generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Rounds.Trust(sent, generation)
	s.release()
}

// Awaited returns the nodes for which this one abstains.
func (s *Notaries) Awaited() []uint64 {
	if !s.MustAbstain() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Rounds.Awaited(s.watched)
}

// Stage is for the loop, just before each commit. A batch that must be synced is a promise. If it
// is, or wantsSync is set, or the notaries need a sync, stage adds their records and demands one.
func (s *Notaries) Stage(d *engine.Disk, wantsSync bool) (isMarked bool) {
	isPromise := d.MustSync && s.IsActive()
	var content uint64
	if isPromise {
		content = xxhash.Sum64(d.Batch.Repr())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isPromise {
		s.Rounds.Promise(content)
	}
	d.MustSync = d.MustSync || wantsSync || s.book.HasUnsaved()
	if isPromise || s.Rounds.WantsSync() {
		chain, standing, hasMark := s.Rounds.Stage()
		d.Set(engine.Key(engine.KeyChain), chain.Append(nil))
		if standing != nil {
			d.Set(engine.Key(engine.KeyStanding), wire.EncodeJSON(standing))
		}
		d.MustSync = true
		isMarked = hasMark
	}
	s.receipts = s.book.Unsaved()
	for _, receipt := range s.receipts {
		d.Set(engine.Key(engine.KeyMark, receipt.Node), receipt.Held.Append(nil))
	}
	s.hasNewMark = s.hasNewMark || isMarked
	return isMarked
}

// NoteSynced is for the loop, once what stage has added is on the disk.
func (s *Notaries) NoteSynced() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Rounds.Synced()
	for _, receipt := range s.receipts {
		s.book.Synced(receipt)
		s.Answer(receipt.Node, receipt.Answer)
	}
	s.receipts = nil
}

// Ask is for the loop. Its milestone passes once a majority has accepted a probe of this iteration
// or a later one. So no other branch of this node had gone on, and a majority had not banned it.
func (s *Notaries) Ask() notary.Milestone {
	if !s.IsActive() {
		return notary.Milestone{}
	}
	s.isAsked = true
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Rounds.AfterNow()
}

// RoundAfterNow is for the loop, when a request arrives. It asks for no round, since every read and
// every write causes one.
func (s *Notaries) RoundAfterNow() bancheck.Round {
	if !s.IsActive() {
		return nil
	}
	s.mu.Lock()
	milestone := s.Rounds.AfterNow()
	s.mu.Unlock()
	return func() (bancheck.Verdict, <-chan struct{}) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.Rounds.Vouched(milestone) {
			return bancheck.Vouched, nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		if s.Rounds.Passed(milestone) {
			return bancheck.Answered, s.changed
		}
		return bancheck.Unanswered, s.changed
	}
}

// AfterPromises returns a milestone that passes once all committed iterations are countersigned.
func (s *Notaries) AfterPromises() notary.Milestone {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Rounds.AfterPromises()
}

// Passed says whether enough notaries have answered for a milestone.
func (s *Notaries) Passed(t notary.Milestone) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Rounds.Passed(t)
}

// Await returns nil once a milestone has passed, and gives up when the node stalls.
func (s *Notaries) Await(ctx context.Context, t notary.Milestone) error {
	for {
		s.mu.Lock()
		hasPassed := s.Rounds.Passed(t)
		isStalled := s.IsStalled()
		if !hasPassed && s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		if hasPassed {
			return nil
		}
		if isStalled {
			return errMute
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// SendRound is for the loop. It probes every notary, if the iteration has given a reason to.
func (s *Notaries) SendRound() {
	if !s.isAsked && !s.hasNewMark {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.probe(s.isAsked)
	s.isAsked = false
	s.hasNewMark = false
}

// probe needs s.mu to be held.
func (s *Notaries) probe(isUrgent bool) {
	probe := s.Rounds.Probe(isUrgent)
	s.letters.probe = probe.Append(nil)
	data := wire.Message{Kind: wire.KindNotarize, Body: s.letters.probe}.Encode()
	for _, node := range s.Rounds.Notaries().Nodes() {
		s.Send(node, data)
	}
	if s.Rounds.Notaries().Has(seats.Log) {
		s.log.offer(probe, s.Rounds.Latest(), s.now())
		s.askToForward(probe)
	}
}

// SendAfterPromises is for the loop, and takes the messages of an iteration that has been
// committed. Hints leave at once.
func (s *Notaries) SendAfterPromises(outbox []wire.Envelope) {
	until := s.AfterPromises()
	for _, e := range outbox {
		if e.Message.IsHint() {
			s.Send(e.To, e.Message.Encode())
		} else {
			s.hold(&s.promising, until, e)
		}
	}
}

// SendAfterRound is for the loop, and takes an answer that speaks of the present.
func (s *Notaries) SendAfterRound(to uint64, m wire.Message) {
	s.hold(&s.present, s.Ask(), wire.Envelope{To: to, Message: m})
}

func (s *Notaries) hold(queue *[]heldMessage, until notary.Milestone, e wire.Envelope) {
	e.Message.IsCountersigned = s.IsActive()
	data := e.Message.Encode()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Rounds.Passed(until) {
		s.Send(e.To, data)
	} else if s.heldBytes < maxHeldBytes && !s.IsStalled() {
		s.heldBytes += len(data) + heldOverheadBytes
		*queue = append(*queue, heldMessage{until, e.To, data})
	}
}

// TakeProbe answers as a notary. The mesh delivers nothing from a node that this one has banned.
func (s *Notaries) TakeProbe(from uint64, body []byte) error {
	probe, err := notary.ReadProbe(body)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if answer, isDue := s.book.Take(from, probe); isDue {
		s.Answer(from, answer)
	}
	if s.book.HasUnsaved() {
		signal(s.Wake)
	}
	return nil
}

// Answer needs s.mu to be held.
func (s *Notaries) Answer(to uint64, a notary.Answer) {
	s.Send(to, wire.Message{Kind: wire.KindNotarized, Body: s.encodeAnswer(a)}.Encode())
}

// encodeAnswer needs s.mu to be held.
func (s *Notaries) encodeAnswer(a notary.Answer) []byte {
	a.Era = s.Rounds.Era()
	a.MayMissBans = !s.HoldsLease() || !s.Rounds.IsVerified()
	return a.Append(nil)
}

// TakeAnswer takes one that a notary has sent on its own link.
func (s *Notaries) TakeAnswer(from uint64, body []byte) error {
	answer, err := notary.ReadAnswer(body)
	// A peer that calls itself node 0 must not pass for the log.
	if err == nil && from != seats.Log {
		s.noteDirectAnswer(from)
		s.hear(from, answer)
	}
	return err
}

func (s *Notaries) hear(from uint64, answer notary.Answer) { s.hearBy(s.Rounds.Hear, from, answer) }

func (s *Notaries) hearBy(
	take func(uint64, notary.Answer) error, from uint64, answer notary.Answer,
) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if from == seats.Log && answer.Era < s.log.generation {
		return // That group was replaced before this process started.
	}
	if err := take(from, answer); err != nil {
		s.expose(fmt.Errorf("notary %d has proof that %w", from, err))
		return
	}
	s.log.timeNodes(s.Rounds, s.now)
	s.release()
}

// release lets go of all that has passed. It needs s.mu to be held.
func (s *Notaries) release() {
	s.unverified.Store(!s.Rounds.IsVerified())
	if s.Rounds.Passed(s.watched) {
		s.stalled.Store(false)
	}
	for _, queue := range []*[]heldMessage{&s.promising, &s.present} {
		for len(*queue) > 0 && s.Rounds.Passed((*queue)[0].until) {
			m := (*queue)[0]
			s.Send(m.to, m.data)
			s.heldBytes -= len(m.data) + heldOverheadBytes
			(*queue)[0] = heldMessage{}
			*queue = (*queue)[1:]
		}
	}
	s.wakeWaiters()
	if s.LoopWaits.Load() || s.Rounds.WantsSync() {
		signal(s.Wake)
	}
}

func (s *Notaries) wakeWaiters() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// Tick is for the loop. It repeats a round that may have been lost, and notices a stall. Even an
// idle node makes a round each second, from which it learns its notaries' eras.
func (s *Notaries) Tick(now int64) {
	if !s.IsActive() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isFirst := s.watched == notary.Milestone{}
	if !isFirst && now-s.watchedAt >= muteTicks {
		s.Rounds.GiveUpFormer()
		s.release()
	}
	isOverdue := !s.Rounds.Passed(s.watched)
	s.isLate = isOverdue
	s.log.isForwarded = s.log.isForwarded || (isOverdue && now-s.watchedAt >= forwardTicks)
	if isFirst || isOverdue || now%ticksPerSecond == 0 {
		s.probe(false)
	}
	if isFirst || !isOverdue {
		s.watched = s.Rounds.Latest()
		s.watchedAt = now
	} else if now-s.watchedAt >= muteTicks {
		s.stalled.Store(true)
		s.promising = nil
		s.present = nil
		s.heldBytes = 0
		s.wakeWaiters()
	}
}

// signal wakes whoever waits on a channel with room for one, and never blocks.
func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
