package quorum

import (
	"sync/atomic"
	"time"
)

const (
	// A frontend wakes its member once a poll has been unanswered for overdueAfter longer than the
	// last one took. The member decides whether that is long.
	overdueAfter = time.Millisecond
	// A follower whose own frontend has no requests, but that answers other frontends' polls, polls
	// the leader itself every checkEvery, so that it notices a failure as soon as they do. While
	// that poll is unanswered the frontend repeats it, so another is needed only after
	// recheckEvery.
	checkEvery   = 2 * time.Millisecond
	recheckEvery = 100 * time.Millisecond
	// checkBurst is how many checks may follow each other at once (a rate limit by GCRA). Where
	// polls are sparse, a failure just after a check would otherwise go unnoticed until the other
	// frontend polls again.
	checkBurst = 4
)

// Polls is what a follower's frontend knows about its polls of the leader.
type Polls struct {
	// Fence is that of the last grant, and Took is the round trip of the newest answered poll.
	Fence Fence
	Took  time.Duration
	// UnansweredSince is when the first poll after that one left, or zero if none has.
	UnansweredSince time.Duration
	// LastSent is when the latest poll left.
	LastSent time.Duration
}

// PollWatch gathers the evidence for the failure detector in a follower's frontend. Unlike a
// Poller it is safe for concurrent use, since all the frontend's loops share it.
type PollWatch struct {
	// These are the fields of Polls.
	fence                           atomic.Pointer[Fence]
	unansweredSince, lastSent, took atomic.Int64
	// checksPaidUntil is the state of the rate limit on checks: GCRA's theoretical arrival time.
	checksPaidUntil atomic.Int64
	// answeredUpTo is when the newest poll that the leader has answered left.
	answeredUpTo atomic.Int64
	// sentIn is a ring with a slot for each millisecond, which has when its last poll left.
	sentIn [256]atomic.Int64
}

// Polls is the evidence for leadership.Node.ObservePolls.
func (w *PollWatch) Polls() Polls {
	polls := Polls{
		Took:            time.Duration(w.took.Load()),
		UnansweredSince: time.Duration(w.unansweredSince.Load()),
		LastSent:        time.Duration(w.lastSent.Load()),
	}
	if fence := w.fence.Load(); fence != nil {
		polls.Fence = *fence
	}
	return polls
}

// NotePoll records that the frontend has polled the others. It says whether an earlier poll is
// overdue, in which case the node should observe the polls at once.
func (w *PollWatch) NotePoll(now time.Duration) (overdue bool) {
	w.lastSent.Store(int64(now))
	w.slot(now.Milliseconds()).Store(int64(now))
	since := time.Duration(w.unansweredSince.Load())
	if since == 0 {
		w.unansweredSince.CompareAndSwap(0, int64(now))
		return false
	}
	return now-since >= overdueAfter+time.Duration(w.took.Load())
}

func (w *PollWatch) slot(millis int64) *atomic.Int64 {
	return &w.sentIn[millis%int64(len(w.sentIn))]
}

// firstSentAfter returns zero if no poll has left since a moment. On a long path many polls are in
// flight, so the wait for the next answer began a round trip before the last one came.
func (w *PollWatch) firstSentAfter(moment time.Duration) time.Duration {
	last := time.Duration(w.lastSent.Load()).Milliseconds()
	first := max(moment.Milliseconds(), last-int64(len(w.sentIn))+1)
	for millis := first; millis <= last; millis++ {
		if sent := time.Duration(w.slot(millis).Load()); sent > moment {
			return sent
		}
	}
	return 0
}

// NoteGrant records that a leader has answered a poll that left at sentAt.
func (w *PollWatch) NoteGrant(now, sentAt time.Duration, fence Fence) {
	known := w.fence.Load()
	if known != nil && fence.Before(*known) {
		return
	}
	// An answer that later ones have overtaken was delayed by chance, and says nothing about the
	// link.
	if int64(sentAt) > w.answeredUpTo.Load() {
		w.answeredUpTo.Store(int64(sentAt))
		w.took.Store(int64(now - sentAt))
	}
	if known == nil || *known != fence {
		w.fence.Store(new(fence))
	}
	w.unansweredSince.Store(int64(w.firstSentAfter(time.Duration(w.answeredUpTo.Load()))))
}

// StartCheck says whether a follower that has just answered another frontend's poll should poll the
// leader itself, only to see that it is alive. Of several concurrent callers, only one gets true.
func (w *PollWatch) StartCheck(now time.Duration) bool {
	if w.unansweredSince.Load() != 0 && now-time.Duration(w.lastSent.Load()) < recheckEvery {
		return false
	}
	paid := w.checksPaidUntil.Load()
	due := max(time.Duration(paid), now) + checkEvery
	return due-now <= checkBurst*checkEvery && w.checksPaidUntil.CompareAndSwap(paid, int64(due))
}
