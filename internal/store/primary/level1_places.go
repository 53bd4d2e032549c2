package primary

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// This file is for format level 1, where each question takes a connection. asking.go succeeds it.
//
// A node has at most MaxQuestions questions about transactions under way to any other. One about a
// range that has just lost its majority keeps its place for a whole quorum check. If the places
// were simply given out in order, a busy range in that state would take them all, and hold up the
// questions about its leader's other ranges.
//
// So the last few places go only to a range that has no question under way. This changes only the
// order in which questions are sent. None is refused, and a wrong idea of a range's bounds can cost
// only time.

// sharedPlaces is how many places any question may take. With the other four, a sound range is
// still asked about beside four stalled ones.
const sharedPlaces = MaxQuestions - 4

// questionPlaces bounds the questions to one node. It is safe for concurrent use.
type questionPlaces struct {
	mu       sync.Mutex
	underWay []*questionPlace
	// waiting has a queue for each range, and they take turns. Only a queue's first question is
	// looked at, since thousands can wait: as many as the clients' requests that the node serves.
	waiting []*questionQueue
}

type questionQueue struct {
	// regionID is 0 for the questions whose range is unknown.
	regionID uint64
	// places has *questionPlace, with the oldest first. It is never empty.
	places list.List
}

type questionPlace struct {
	// position is that of the transaction's primary key.
	position []byte
	// region has that position, or is nil if the range is unknown. It and granted are set only for
	// a question that has found no shared place.
	region  *metapb.Region
	granted chan struct{}
	// queue and inQueue are set while the question waits.
	queue   *questionQueue
	inQueue *list.Element
}

// take waits for a place, which the caller must release. It calls findRegion only if the shared
// places are taken.
func (p *questionPlaces) take(
	ctx context.Context, position []byte, findRegion func() *metapb.Region,
) (*questionPlace, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	place := &questionPlace{position: position}
	if p.takeShared(place) {
		return place, nil
	}
	place.region = findRegion()
	place.granted = make(chan struct{})
	p.enqueue(place)
	select {
	case <-place.granted:
		return place, nil
	case <-ctx.Done():
		p.release(place)
		return nil, ctx.Err()
	}
}

// takeShared overtakes nobody, since no question waits while a shared place is free.
func (p *questionPlaces) takeShared(place *questionPlace) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isFree := len(p.underWay) < sharedPlaces
	if isFree {
		p.underWay = append(p.underWay, place)
	}
	return isFree
}

func (p *questionPlaces) enqueue(place *questionPlace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tryGrant(place) {
		return
	}
	id := place.region.GetId()
	i := slices.IndexFunc(p.waiting, func(q *questionQueue) bool { return q.regionID == id })
	if i < 0 {
		i = len(p.waiting)
		p.waiting = append(p.waiting, &questionQueue{regionID: id})
	}
	place.queue = p.waiting[i]
	place.inQueue = place.queue.places.PushBack(place)
}

// release gives up a place, or the wait for one.
func (p *questionPlaces) release(place *questionPlace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if queue := place.queue; queue != nil {
		queue.remove(place)
		if queue.places.Len() == 0 {
			p.waiting = slices.DeleteFunc(p.waiting, func(q *questionQueue) bool {
				return q == queue
			})
		}
		return
	}
	p.underWay = slices.DeleteFunc(p.underWay, func(o *questionPlace) bool { return o == place })
	for i := 0; i < len(p.waiting) && len(p.underWay) < MaxQuestions; {
		queue := p.waiting[i]
		next := queue.places.Front().Value.(*questionPlace)
		if !p.tryGrant(next) {
			i++
			continue
		}
		queue.remove(next)
		p.waiting = slices.Delete(p.waiting, i, i+1)
		if queue.places.Len() > 0 {
			p.waiting = append(p.waiting, queue)
		}
	}
}

func (q *questionQueue) remove(place *questionPlace) {
	q.places.Remove(place.inQueue)
	place.queue = nil
	place.inQueue = nil
}

// tryGrant lets a question go if there is a place for it. The caller holds mu.
func (p *questionPlaces) tryGrant(place *questionPlace) bool {
	mayShareRange := func(other *questionPlace) bool {
		return place.region == nil ||
			rangedesc.Descriptor{Region: place.region}.Contains(other.position)
	}
	taken := len(p.underWay)
	if taken == MaxQuestions ||
		(taken >= sharedPlaces && slices.ContainsFunc(p.underWay, mayShareRange)) {
		return false
	}
	p.underWay = append(p.underWay, place)
	close(place.granted)
	return true
}

// askByConnection keeps the question's place until it is no longer under way. That can be after it
// has returned: see answerPatience.
func (a *Asker) askByConnection(
	ctx context.Context, to uint64, position, question []byte,
) ([]byte, error) {
	stored, _ := a.questionsTo.LoadOrStore(to, new(questionPlaces))
	places := stored.(*questionPlaces)
	place, err := places.take(ctx, position, func() *metapb.Region {
		return a.regionAt(ctx, position)
	})
	if err != nil {
		return nil, err
	}
	type reply struct {
		answer []byte
		err    error
	}
	replies := make(chan reply, 1)
	asking, hangUp := context.WithCancel(a.Running)
	hangUpAt := time.Now().Add(answerPatience)
	a.Background.Go(func() {
		defer places.release(place)
		defer hangUp()
		answer, err := a.Mesh.AskOften(asking, to, question)
		replies <- reply{answer, err}
	})
	select {
	case r := <-replies:
		return r.answer, r.err
	case <-ctx.Done():
		time.AfterFunc(time.Until(hangUpAt), hangUp)
		return nil, ctx.Err()
	}
}
