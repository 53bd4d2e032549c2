package store

// This file carries questions about transactions as messages on the link between two nodes.
//
// A question about a range that has lost its majority waits for a whole quorum check. So it must
// hold nothing that questions about other ranges need. It holds a place of its own range at the
// asker, and a few kilobytes of its certificate's room at the leader.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/store/wire"
)

const (
	// askByMessageLevel is the format level from which every node reads these messages.
	askByMessageLevel = 2
	// answerPatience is how long a question stays under way, even if its caller has given up. The
	// other node goes on with the quorum check in any case.
	answerPatience = time.Duration(quorumCheckTicks)*tickInterval + 500*time.Millisecond
	// repeatQuestion is how soon a question is sent again, since a link may drop any message.
	repeatQuestion = 250 * time.Millisecond
	// questionBytes is added to a question's size, for the goroutine that answers it.
	questionBytes = 8 << 10
	// questionRoomBytes bounds the questions that a node is answering for one certificate. That is
	// about 4,000 of them.
	questionRoomBytes = 32 << 20
)

var errUnanswered = errors.New("the other node has not answered a question")

// askings is safe to use outside the loop. Its zero value has no questions.
type askings struct {
	// sent maps a questionID to a chan []byte, which has room for one answer.
	sent sync.Map
	// received has the questionID of each that is being answered.
	received sync.Map

	mu sync.Mutex
	// turns has an entry while a question about a range waits or is under way.
	turns map[turnKey]*rangeTurns
}

// questionID has a nonce for its number. The same question may have had another answer a moment
// ago, such as that a transaction is undecided.
type questionID struct{ peer, number, hash uint64 }

func newQuestionID(to uint64, question []byte, now time.Duration) questionID {
	return questionID{to, nonce.New(now), xxhash.Sum64(question)}
}

// turnKey has the range 0 for all questions whose range is unknown.
type turnKey struct{ to, region uint64 }

type rangeTurns struct {
	places *semaphore.Weighted
	users  int
}

// awaitTurn waits for one of a range's places. A wrong idea of the range can cost only time.
func (a *askings) awaitTurn(ctx context.Context, key turnKey) (release func(), _ error) {
	a.mu.Lock()
	if a.turns == nil {
		a.turns = map[turnKey]*rangeTurns{}
	}
	turns := a.turns[key]
	if turns == nil {
		turns = &rangeTurns{places: semaphore.NewWeighted(maxQuestions)}
		a.turns[key] = turns
	}
	turns.users++
	a.mu.Unlock()
	leave := func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		turns.users--
		if turns.users == 0 {
			delete(a.turns, key)
		}
	}
	if err := turns.places.Acquire(ctx, 1); err != nil {
		leave()
		return nil, err
	}
	return func() {
		turns.places.Release(1)
		leave()
	}, nil
}

// askByMessage puts a question about a position to another node. It may arrive more than once.
func (p *process) askByMessage(
	ctx context.Context, to uint64, position, question []byte,
) ([]byte, error) {
	if len(question) > wire.MaxBodyBytes {
		return nil, errors.New("a question is too long") // The other node would close the link.
	}
	release, err := p.askings.awaitTurn(ctx, turnKey{to, p.regionAt(ctx, position).GetId()})
	if err != nil {
		return nil, err
	}
	answers := make(chan []byte, 1)
	p.background.Go(func() {
		defer release()
		answers <- p.exchange(to, question)
	})
	select {
	case answer := <-answers:
		if len(answer) == 0 {
			return nil, errUnanswered
		}
		return answer, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// exchange returns an empty answer if the other node has none, or gives none in time.
func (p *process) exchange(to uint64, question []byte) []byte {
	id := newQuestionID(to, question, p.Machine.Now())
	answers := make(chan []byte, 1)
	p.askings.sent.Store(id, answers)
	defer p.askings.sent.Delete(id)
	for range answerPatience / repeatQuestion {
		p.sendNow(to, wire.Message{Kind: wire.KindQuestion, Index: id.number, Body: question})
		select {
		case answer := <-answers:
			return answer
		case <-time.After(repeatQuestion):
		case <-p.backgroundCtx.Done():
			return nil
		}
	}
	return nil
}

func (p *process) takeAnswer(from uint64, m wire.Message) {
	answers, isAwaited := p.askings.sent.LoadAndDelete(questionID{from, m.Index, m.Floor})
	if isAwaited {
		answers.(chan []byte) <- slices.Clone(m.Body)
	}
}

// takeQuestion never waits, since the link's other messages would. It drops a question for which
// its sender has no room, and that is repeated.
func (p *process) takeQuestion(ctx context.Context, from uint64, m wire.Message) {
	room := p.peerLane(ctx, from).questionRoom
	size := int64(2*len(m.Body) + questionBytes)
	if len(m.Body) == 0 || !room.TryAcquire(size) {
		return
	}
	id := questionID{from, m.Index, xxhash.Sum64(m.Body)}
	_, isRepeated := p.askings.received.LoadOrStore(id, true)
	if isRepeated {
		room.Release(size)
		return
	}
	question := slices.Clone(m.Body)
	p.background.Go(func() {
		defer room.Release(size)
		defer p.askings.received.Delete(id)
		answer, _ := p.answerAboutTxn(ctx, from, question[0], question[1:]) // It is then empty.
		p.sendNow(from,
			wire.Message{Kind: wire.KindAnswer, Index: id.number, Floor: id.hash, Body: answer})
	})
}
