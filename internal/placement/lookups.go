package placement

// This file answers the fast lane's Lookup frames. A few workers each take all that are waiting,
// read their routes under one hold of the lock, and make one quorum check for them all. While
// lookups are many, a batch is taken only once in a tick (workgate.GatherTime).

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// lookupWorkers mostly wait for their quorum checks. With several, a lookup seldom waits for
	// the round trip of an earlier batch.
	lookupWorkers = 4
	// maxBatchKeyBytes bounds a batch, so that it holds the lock for under a millisecond.
	maxBatchKeyBytes = 8 << 10
)

// Lookup is a fastlane.Lookup that has passed the work gate.
type Lookup interface {
	Keys() []byte
	// Either Answer or Decline must be called, once. They do not block, and keep none of the
	// answer. Decline says that this member does not lead, or cannot show that it does.
	Answer(answer []byte)
	Decline()
}

// lookupQueue is bounded by the number of sessions, each of which has only a few lookups open.
type lookupQueue struct {
	// wake is signalled once each time that lookups begin to wait, so only one worker gathers them.
	// It has room for that signal.
	wake chan struct{}

	mu      sync.Mutex
	waiting []Lookup
	// underWay counts the lookups that the workers have. The next batch is not taken before tickAt.
	underWay int
	tickAt   time.Time
}

// LookUp has a lookup answered or declined soon.
func (s *Service) LookUp(lookup Lookup) { s.lookups.add(lookup) }

func (q *lookupQueue) add(lookup Lookup) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, lookup)
	if len(q.waiting) == 1 {
		q.wake <- struct{}{}
	}
}

// draft is the answer to a lookup, before it may be given.
type draft struct {
	Lookup
	answer []byte
	// newest is the latest change of route in the answer.
	newest rangemap.Stamp
}

// takeBatch is for the worker that has taken the signal. It waits for the tick. The batch's quorum
// check begins after that, and so after each of its lookups has arrived. Call finish afterwards.
func (q *lookupQueue) takeBatch(batch []draft) []draft {
	q.mu.Lock()
	defer q.mu.Unlock()
	if pause := time.Until(q.tickAt); pause > 0 {
		q.mu.Unlock()
		time.Sleep(pause)
		q.mu.Lock()
	}
	for keyBytes := 0; len(batch) < len(q.waiting) && keyBytes < maxBatchKeyBytes; {
		next := q.waiting[len(batch)]
		keyBytes += len(next.Keys())
		batch = append(batch, draft{Lookup: next})
	}
	q.waiting = slices.Delete(q.waiting, 0, len(batch))
	q.underWay += len(batch)
	if len(q.waiting) > 0 {
		q.wake <- struct{}{} // After a full batch, waiting would gather no more.
	} else {
		q.tickAt = time.Now().Add(workgate.GatherTime(q.underWay))
	}
	return batch
}

func (q *lookupQueue) finish(batch []draft) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.underWay -= len(batch)
	clear(batch)
}

// serveLookups is one worker. It reuses its buffers, since garbage collections delay timestamps.
func (s *Service) serveLookups(ctx context.Context) {
	var batch []draft
	var answers []byte
	for {
		select {
		case <-s.lookups.wake:
		case <-ctx.Done():
			return
		}
		batch = s.lookups.takeBatch(batch[:0])
		l, err := s.Leader(ctx)
		if err == nil {
			answers, err = l.draftAnswers(batch, answers[:0])
		}
		if err == nil {
			l.giveAnswers(batch)
		} else {
			declineLookups(batch)
		}
		s.lookups.finish(batch)
	}
}

// draftAnswers appends the answers of a batch to a buffer, and returns that.
func (rr *routeReader) draftAnswers(batch []draft, buffer []byte) ([]byte, error) {
	isEarly, err := rr.routes.AwaitReadable(rr.ctx)
	upToDate := isEarly
	if err == nil && !isEarly {
		upToDate, err = rr.routes.Open(rr.ctx)
	}
	if err != nil {
		return buffer, err
	}
	var find routeFinder
	if isEarly {
		find = rr.previewAll(batch)
	}
	rr.ranges.readRoutes(func(m *rangemap.Map) {
		if !isEarly {
			find = m.At
		}
		for i := range batch {
			buffer = batch[i].fill(rr, m, find, upToDate, buffer)
		}
	})
	return buffer, nil
}

type routeFinder func(key []byte) (_ rangemap.Range, isKnown bool)

// previewAll reads a batch's routes from the file, which must not be done under the lock.
func (rr *routeReader) previewAll(batch []draft) routeFinder {
	found := map[string]rangemap.Range{}
	for _, d := range batch {
		for key := range fastlane.Keys(d.Keys()) {
			if route, isKnown := rr.routes.Preview(key); isKnown {
				found[string(key)] = route
			}
		}
	}
	return func(key []byte) (rangemap.Range, bool) {
		route, isKnown := found[string(key)]
		return route, isKnown
	}
}

// fill follows the rules of routeReader.Route.
func (d *draft) fill(
	rr *routeReader, m *rangemap.Map, find routeFinder, upToDate bool, buffer []byte,
) []byte {
	start := len(buffer)
	buffer = fastlane.BeginLookupAnswer(buffer, fastlane.LookupAnswered)
	for key := range fastlane.Keys(d.Keys()) {
		r, isKnown := find(key)
		if !isKnown || (!upToDate && !r.Fresh) {
			if isKnown {
				rr.want(r.ID)
			}
			buffer = append(buffer, fastlane.NoRoute)
			continue
		}
		rr.hints.apply(&r)
		longer := appendRoute(buffer, m, &r)
		if len(longer)-start > fastlane.MaxLookupAnswer {
			break
		}
		buffer = longer
		d.newest = max(d.newest, r.Stamp)
	}
	d.answer = buffer[start:]
	return buffer
}

// appendRoute is answerFor in the fast lane's encoding.
func appendRoute(b []byte, m *rangemap.Map, r *rangemap.Range) []byte {
	var room [8]routeReplica
	replicas := appendReplicas(room[:0], m, r)
	b = fastlane.AppendRoute(b,
		uint64(r.ID), r.Epoch.Version, r.Epoch.ConfVer, r.Start, r.End, len(replicas))
	for _, replica := range replicas {
		b = fastlane.AppendReplica(b, uint64(replica.ID), uint64(replica.Node), replica.Addr)
	}
	return b
}

// giveAnswers sets aside the drafts with a route that has only just changed. They must wait for a
// write to the log, and the others should not.
func (rr *routeReader) giveAnswers(batch []draft) {
	var late []draft
	prompt := slices.DeleteFunc(batch, func(d draft) bool {
		mustWait := !rr.routes.IsKnownAllowed(d.newest)
		if mustWait {
			late = append(late, draft{d.Lookup, slices.Clone(d.answer), d.newest})
		}
		return mustWait
	})
	if len(late) > 0 {
		go rr.giveWhenAllowed(late)
	}
	if len(prompt) > 0 {
		rr.giveWhenAllowed(prompt)
	}
}

func (rr *routeReader) giveWhenAllowed(batch []draft) {
	var newest rangemap.Stamp
	for _, d := range batch {
		newest = max(newest, d.newest)
	}
	if rr.awaitMayGiveOut(rr.ctx, newest) != nil || rr.quorum.confirmGeneration(rr.ctx) != nil {
		declineLookups(batch)
		return
	}
	for _, d := range batch {
		d.Answer(d.answer)
	}
}

func declineLookups(batch []draft) {
	for _, d := range batch {
		d.Decline()
	}
}
