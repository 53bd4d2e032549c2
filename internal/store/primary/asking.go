package primary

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
	// QuorumCheckTime is how long a leader waits for its followers before it refuses a read.
	QuorumCheckTime = 2 * time.Second
	// answerPatience is how long a question stays under way, even if its caller has given up. The
	// other node goes on with the quorum check in any case.
	answerPatience = QuorumCheckTime + 500*time.Millisecond
	// repeatQuestion is how soon a question is sent again, since a link may drop any message.
	repeatQuestion = 250 * time.Millisecond
	// QuestionBytes is added to a question's size, for the goroutine that answers it.
	QuestionBytes = 8 << 10
	// QuestionRoomBytes bounds the questions that a node is answering for one certificate. That is
	// about 4,000 of them.
	QuestionRoomBytes = 32 << 20
)

var errUnanswered = errors.New("the other node has not answered a question")

// askings is safe for concurrent use. Its zero value has no questions.
type askings struct {
	// sent maps a questionID to a chan []byte, which has room for one answer.
	sent sync.Map
	// Received has the questionID of each that is being answered.
	Received sync.Map

	mu sync.Mutex
	// permits has an entry while a question about a range waits or is under way.
	permits map[permitKey]*rangePermits
}

// questionID has a nonce for its number. The same question may have had another answer a moment
// ago, such as that a transaction is undecided.
type questionID struct{ peer, number, hash uint64 }

func newQuestionID(to uint64, question []byte, now time.Duration) questionID {
	return questionID{to, nonce.New(now), xxhash.Sum64(question)}
}

// permitKey has the range 0 for all questions whose range is unknown.
type permitKey struct{ to, region uint64 }

type rangePermits struct {
	places *semaphore.Weighted
	users  int
}

// awaitPermit waits for one of a range's places. A wrong idea of the range can cost only time.
func (s *askings) awaitPermit(ctx context.Context, key permitKey) (release func(), _ error) {
	s.mu.Lock()
	if s.permits == nil {
		s.permits = map[permitKey]*rangePermits{}
	}
	permits := s.permits[key]
	if permits == nil {
		permits = &rangePermits{places: semaphore.NewWeighted(MaxQuestions)}
		s.permits[key] = permits
	}
	permits.users++
	s.mu.Unlock()
	leave := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		permits.users--
		if permits.users == 0 {
			delete(s.permits, key)
		}
	}
	if err := permits.places.Acquire(ctx, 1); err != nil {
		leave()
		return nil, err
	}
	return func() {
		permits.places.Release(1)
		leave()
	}, nil
}

// askByMessage puts a question about a position to another node. It may arrive more than once.
func (a *Asker) askByMessage(
	ctx context.Context, to uint64, position, question []byte,
) ([]byte, error) {
	if len(question) > wire.MaxBodyBytes {
		return nil, errors.New("a question is too long") // The other node would close the link.
	}
	release, err := a.Askings.awaitPermit(ctx, permitKey{to, a.regionAt(ctx, position).GetId()})
	if err != nil {
		return nil, err
	}
	answers := make(chan []byte, 1)
	a.Background.Go(func() {
		defer release()
		answers <- a.exchange(to, question)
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
func (a *Asker) exchange(to uint64, question []byte) []byte {
	id := newQuestionID(to, question, a.Now())
	answers := make(chan []byte, 1)
	a.Askings.sent.Store(id, answers)
	defer a.Askings.sent.Delete(id)
	for range answerPatience / repeatQuestion {
		a.Send(to, wire.Message{Kind: wire.KindQuestion, Index: id.number, Body: question})
		select {
		case answer := <-answers:
			return answer
		case <-time.After(repeatQuestion):
		case <-a.Running.Done():
			return nil
		}
	}
	return nil
}

func (a *Asker) TakeAnswer(from uint64, m wire.Message) {
	answers, isAwaited := a.Askings.sent.LoadAndDelete(questionID{from, m.Index, m.Floor})
	if isAwaited {
		answers.(chan []byte) <- slices.Clone(m.Body)
	}
}

// TakeQuestion never waits, since the link's other messages would. It drops a question for which
// its sender has no room, and that is repeated.
func (a *Asker) TakeQuestion(ctx context.Context, from uint64, m wire.Message) {
	room := a.quotaOf(ctx, from).questionRoom
	size := int64(2*len(m.Body) + QuestionBytes)
	if len(m.Body) == 0 || !room.TryAcquire(size) {
		return
	}
	id := questionID{from, m.Index, xxhash.Sum64(m.Body)}
	_, isRepeated := a.Askings.Received.LoadOrStore(id, true)
	if isRepeated {
		room.Release(size)
		return
	}
	question := slices.Clone(m.Body)
	a.Background.Go(func() {
		defer room.Release(size)
		defer a.Askings.Received.Delete(id)
		answer, _ := a.answerAboutTxn(ctx, from, question[0], question[1:]) // It is then empty.
		a.Send(from,
			wire.Message{Kind: wire.KindAnswer, Index: id.number, Floor: id.hash, Body: answer})
	})
}

// maxExpiriesPerS bounds the rollback records that one certificate can have a node write.
const maxExpiriesPerS = 20
