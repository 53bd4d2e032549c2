package store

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

// This file carries the probes and answers of package notary, and holds a node's messages back
// until its notaries have countersigned them. It is also the node's side as a notary of others.
//
// Probes and answers bypass the loop, so a message leaves as soon as the deciding answer arrives,
// whatever the loop is doing. Only a notary's sync needs a turn, which serves all its nodes.
//
// A node has no notaries at format level 1, and so none under PD. Nothing is held back then.

const (
	// muteTicks is how long the notaries may fail to answer before the node withdraws from its
	// ranges. It is as long as a link waits before it takes a node for dead.
	muteTicks = 3 * ticksPerSecond
	// maxHeldBytes bounds the messages that are held back. Beyond it they are dropped, and Raft
	// sends them again. It is room for four turns that each send all they may to one node.
	maxHeldBytes = 4 * maxOutboxBytes
	// heldOverheadBytes estimates the memory of a held message, apart from its bytes.
	heldOverheadBytes = 64
)

var errMute = errors.New("too few of this node's notaries answer")

// notaries is safe for concurrent use, except where a comment says that it is for the loop.
type notaries struct {
	// send and expose are set before any probe is sent. expose ends the incarnation.
	send   func(to uint64, data []byte)
	expose func(evidence error)
	// holdsLease is set with them, and says whether the node holds a serving lease.
	holdsLease func() bool
	now        func() time.Duration
	// wake asks the loop for a turn. While loopWaits is set, every accepted probe does so.
	wake      chan struct{}
	loopWaits atomic.Bool
	// These let the loop ask for each message without a lock.
	active, unverified, stalled atomic.Bool

	// These fields belong to the loop. isAsked and hasNewMark say why a round is due.
	isAsked, hasNewMark bool
	// receipts wait for the sync that is under way.
	receipts []notary.Receipt

	mu     sync.Mutex
	rounds *notary.Rounds
	book   *notary.Book
	// promising waits for marks, and present for probes. Each queue passes in order.
	promising, present []heldMessage
	heldBytes          int
	// changed is closed at the next answer or stall. It is nil while nobody waits.
	changed chan struct{}
	// watched is the ticket by which a stall is noticed, and watchedAt is when it was taken.
	watched   notary.Ticket
	watchedAt tick
	log       logSeat
	letters   letters
}

type heldMessage struct {
	until notary.Ticket
	to    uint64
	data  []byte
}

// hasNotaries says whether every promise since some point in a disk's past was countersigned.
func hasNotaries(d *engine.Disk) bool {
	return d.Get(engine.Key(engine.KeyStanding), func([]byte) error { return nil })
}

// loadNotaries leaves any failure in the disk.
func loadNotaries(d *engine.Disk, history incarnation.History, now func() time.Duration) *notaries {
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
	return &notaries{
		now:    now,
		wake:   make(chan struct{}, 1),
		rounds: notary.NewRounds(history.Secret, standing, chain, draw),
		book:   notary.NewBook(marks),
		log:    newLogSeat(history.Current.Generation),
	}
}

// begin takes what a start has found out, before anything else can use s.
func (s *notaries) begin(a seats.Assignment, isUnverified bool, run uint64) {
	s.rounds.Adopt(a)
	s.active.Store(!s.rounds.Assignment().IsZero())
	if isUnverified && s.isActive() {
		s.rounds.Doubt(run)
	}
	s.unverified.Store(!s.rounds.IsVerified())
}

func (s *notaries) isActive() bool { return s.active.Load() }

// isStalled says that too few notaries have answered for muteTicks.
func (s *notaries) isStalled() bool { return s.stalled.Load() }

// mustAbstain says that the node may take no part in any range.
func (s *notaries) mustAbstain() bool { return s.unverified.Load() || s.isStalled() }

// adopt is for the loop.
func (s *notaries) adopt(a seats.Assignment, isGone func(node uint64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.Adopt(a)
	if s.rounds.Assignment().IsZero() {
		return
	}
	s.active.Store(true)
	s.rounds.NoteGone(isGone)
	s.release()
}

// assignment is the latest that the node has adopted.
func (s *notaries) assignment() seats.Assignment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds.Assignment()
}

// beforeHeartbeat returns the consent for it to carry, and the ticket for afterHeartbeat.
func (s *notaries) beforeHeartbeat() (seats.Consent, notary.Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds.Consent(), s.rounds.AfterNow()
}

// afterHeartbeat is for one that was accepted, which shows that no later process had been started.
func (s *notaries) afterHeartbeat(sent notary.Ticket, generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.Trust(sent, generation)
	s.release()
}

// awaited returns the nodes for which this one abstains.
func (s *notaries) awaited() []uint64 {
	if !s.mustAbstain() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds.Awaited(s.watched)
}

// stage is for the loop, just before each commit. A batch that must be synced is a promise. If it
// is, or wantsSync is set, or the notaries need a sync, stage adds their records and demands one.
func (s *notaries) stage(d *engine.Disk, wantsSync bool) (isMarked bool) {
	isPromise := d.MustSync && s.isActive()
	var content uint64
	if isPromise {
		content = xxhash.Sum64(d.Batch.Repr())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isPromise {
		s.rounds.Promise(content)
	}
	d.MustSync = d.MustSync || wantsSync || s.book.HasUnsaved()
	if isPromise || s.rounds.WantsSync() {
		chain, standing, hasMark := s.rounds.Stage()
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

// noteSynced is for the loop, once what stage has added is on the disk.
func (s *notaries) noteSynced() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.Synced()
	for _, receipt := range s.receipts {
		s.book.Synced(receipt)
		s.answer(receipt.Node, receipt.Answer)
	}
	s.receipts = nil
}

// ask is for the loop. Its ticket passes once a majority has accepted a probe of this turn or a
// later one. So no other branch of this node had gone on, and a majority had not banned it.
func (s *notaries) ask() notary.Ticket {
	if !s.isActive() {
		return notary.Ticket{}
	}
	s.isAsked = true
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds.AfterNow()
}

// roundAfterNow is for the loop, when a request arrives. It asks for no round, since every read and
// every write causes one.
func (s *notaries) roundAfterNow() bancheck.Round {
	if !s.isActive() {
		return nil
	}
	s.mu.Lock()
	ticket := s.rounds.AfterNow()
	s.mu.Unlock()
	return func() (bancheck.Verdict, <-chan struct{}) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.rounds.Vouched(ticket) {
			return bancheck.Vouched, nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		if s.rounds.Passed(ticket) {
			return bancheck.Answered, s.changed
		}
		return bancheck.Unanswered, s.changed
	}
}

// afterPromises returns a ticket that passes once all committed turns are countersigned.
func (s *notaries) afterPromises() notary.Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds.AfterPromises()
}

func (s *notaries) passed(t notary.Ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds.Passed(t)
}

// await returns nil once a ticket has passed, and gives up when the node stalls.
func (s *notaries) await(ctx context.Context, t notary.Ticket) error {
	for {
		s.mu.Lock()
		hasPassed := s.rounds.Passed(t)
		isStalled := s.isStalled()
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

// sendRound is for the loop. It probes every notary, if the turn has given a reason to.
func (s *notaries) sendRound() {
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
func (s *notaries) probe(isUrgent bool) {
	probe := s.rounds.Probe(isUrgent)
	s.letters.probe = probe.Append(nil)
	data := wire.Message{Kind: wire.KindNotarize, Body: s.letters.probe}.Encode()
	for _, node := range s.rounds.Notaries().Nodes() {
		s.send(node, data)
	}
	if s.rounds.Notaries().Has(seats.Log) {
		s.log.offer(probe, s.rounds.Latest(), s.now())
		s.askToForward(probe)
	}
}

// sendAfterPromises is for the loop, and takes the messages of a turn that has been committed.
// Those between nodes are only hints, and leave at once.
func (s *notaries) sendAfterPromises(outbox []envelope) {
	until := s.afterPromises()
	for _, e := range outbox {
		if e.message.Range == 0 {
			s.send(e.to, e.message.Encode())
		} else {
			s.hold(&s.promising, until, e)
		}
	}
}

// sendAfterRound is for the loop, and takes an answer that speaks of the present.
func (s *notaries) sendAfterRound(to uint64, m wire.Message) {
	s.hold(&s.present, s.ask(), envelope{to, m})
}

func (s *notaries) hold(queue *[]heldMessage, until notary.Ticket, e envelope) {
	e.message.IsCountersigned = s.isActive()
	data := e.message.Encode()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rounds.Passed(until) {
		s.send(e.to, data)
	} else if s.heldBytes < maxHeldBytes && !s.isStalled() {
		s.heldBytes += len(data) + heldOverheadBytes
		*queue = append(*queue, heldMessage{until, e.to, data})
	}
}

// takeProbe answers as a notary. The mesh delivers nothing from a node that this one has banned.
func (s *notaries) takeProbe(from uint64, body []byte) error {
	probe, err := notary.ReadProbe(body)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if answer, isDue := s.book.Take(from, probe); isDue {
		s.answer(from, answer)
	}
	if s.book.HasUnsaved() {
		signal(s.wake)
	}
	return nil
}

// answer needs s.mu to be held.
func (s *notaries) answer(to uint64, a notary.Answer) {
	s.send(to, wire.Message{Kind: wire.KindNotarized, Body: s.encodeAnswer(a)}.Encode())
}

// encodeAnswer needs s.mu to be held.
func (s *notaries) encodeAnswer(a notary.Answer) []byte {
	a.Era = s.rounds.Era()
	a.MayMissBans = !s.holdsLease() || !s.rounds.IsVerified()
	return a.Append(nil)
}

func (s *notaries) takeAnswer(from uint64, body []byte) error {
	answer, err := notary.ReadAnswer(body)
	// A peer that calls itself node 0 must not pass for the log.
	if err == nil && from != seats.Log {
		s.noteDirectAnswer(from)
		s.hear(from, answer)
	}
	return err
}

func (s *notaries) hear(from uint64, answer notary.Answer) { s.hearBy(s.rounds.Hear, from, answer) }

func (s *notaries) hearBy(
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
	s.log.timeNodes(s.rounds, s.now)
	s.release()
}

// release lets go of all that has passed. It needs s.mu to be held.
func (s *notaries) release() {
	s.unverified.Store(!s.rounds.IsVerified())
	if s.rounds.Passed(s.watched) {
		s.stalled.Store(false)
	}
	for _, queue := range []*[]heldMessage{&s.promising, &s.present} {
		for len(*queue) > 0 && s.rounds.Passed((*queue)[0].until) {
			m := (*queue)[0]
			s.send(m.to, m.data)
			s.heldBytes -= len(m.data) + heldOverheadBytes
			(*queue)[0] = heldMessage{}
			*queue = (*queue)[1:]
		}
	}
	s.wakeWaiters()
	if s.loopWaits.Load() || s.rounds.WantsSync() {
		signal(s.wake)
	}
}

func (s *notaries) wakeWaiters() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// tick is for the loop. It repeats a round that may have been lost, and notices a stall. Even an
// idle node makes a round each second, from which it learns its notaries' eras.
func (s *notaries) tick(now tick) {
	if !s.isActive() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isFirst := s.watched == notary.Ticket{}
	if !isFirst && now-s.watchedAt >= muteTicks {
		s.rounds.GiveUpFormer()
		s.release()
	}
	isOverdue := !s.rounds.Passed(s.watched)
	s.log.isForwarded = s.log.isForwarded || (isOverdue && now-s.watchedAt >= forwardTicks)
	if isFirst || isOverdue || now%ticksPerSecond == 0 {
		s.probe(false)
	}
	if isFirst || !isOverdue {
		s.watched = s.rounds.Latest()
		s.watchedAt = now
	} else if now-s.watchedAt >= muteTicks {
		s.stalled.Store(true)
		s.promising = nil
		s.present = nil
		s.heldBytes = 0
		s.wakeWaiters()
	}
}
