package pdapi

// This file decides which frontend a stock client should use. It has no I/O: see steer.go.

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

const (
	// Between two relays or two members, one counts as slower if its best recent wait is more than
	// twice the other's worst, plus slowMargin.
	slowMargin = 3 * time.Millisecond
	// A relay hides the failure of any member from its clients, so it is worth a longer wait.
	// Clients move to a relay whose wait is within relayPreference of their member's. They move
	// back only if it exceeds twice the member's by relayTolerance.
	relayPreference = 10 * time.Millisecond
	relayTolerance  = 40 * time.Millisecond
	// settledAfter is how long a frontend must have run before existing clients are moved to it.
	// After a failed connection, a stock client may refuse to dial that address for 3.6 s, so it
	// could not yet use a process that has just restarted.
	settledAfter = 4 * time.Second
	// crowdedStreams is the number of streams at which the leader sends new clients to the
	// followers. Once every follower has as many, the leader takes a share again.
	crowdedStreams = 64
	// A frontend keeps waitSamples of its waits, with at least sampleGap between any two. While
	// there are clients, they span about a second.
	waitSamples = 4
	sampleGap   = 200 * time.Millisecond
)

// candidate is a member or relay that has just had an answer from a leader.
type candidate struct {
	addr              string
	zone              zone.Name
	isRelay, isLeader bool
	condition
	// measuredAt is when its condition arrived, which may have been cached since.
	measuredAt time.Time
}

// condition is a frontend's measurement of itself.
type condition struct {
	// BestWait and WorstWait are the extremes of its last few quorum checks. Each includes the wait
	// for a CPU and for Go's network poller, so they rise with overload too.
	BestWait  time.Duration `json:"best_wait_ns"`
	WorstWait time.Duration `json:"worst_wait_ns"`
	Uptime    time.Duration `json:"uptime_ns"`
	Streams   int           `json:"streams"`
}

// recentWaits holds a frontend's last few waits. They start as zeros, and one stall adds only one
// sample however many checks it delays. So the best wait is long only if the frontend has been slow
// for a while.
type recentWaits struct {
	samples [waitSamples]time.Duration
	endedAt time.Time
}

func (r *recentWaits) add(began, ended time.Time) (best, worst time.Duration) {
	wait := ended.Sub(began)
	if began.Sub(r.endedAt) >= sampleGap {
		copy(r.samples[1:], r.samples[:])
		r.samples[0] = wait
		r.endedAt = ended
	}
	return min(slices.Min(r.samples[:]), wait), max(slices.Max(r.samples[:]), wait)
}

func (f candidate) isSettled() bool { return f.Uptime >= settledAfter }

// dialable returns the frontends that a client without one can be expected to dial at once. Naming
// any other would leave the client without timestamps until it asks again, and then move it twice.
//
// A client backs off only from an address at which it has failed. So a frontend qualifies if it is
// settled, or was running already when the client started. clientStart is zero if that time is not
// known. If none qualifies, as in a cluster's first seconds, the client stays at self, which it has
// just reached.
func dialable(serving []candidate, self string, clientStart time.Time) []candidate {
	qualified := keep(serving, func(f candidate) bool {
		return f.isSettled() || f.measuredAt.Add(-f.Uptime).Before(clientStart)
	})
	if len(qualified) > 0 {
		return qualified
	}
	return prefer(serving, func(f candidate) bool { return f.addr == self })
}

// shouldYieldTo says whether a client of f would be clearly better off at other. It is never true
// in both directions, and there is a band in which it is true in neither. That hysteresis keeps
// clients from bouncing.
func (f candidate) shouldYieldTo(other candidate) bool {
	switch {
	case f.isRelay == other.isRelay:
		return f.BestWait > 2*other.WorstWait+slowMargin
	case f.isRelay:
		return f.BestWait > 2*other.WorstWait+relayTolerance
	default:
		return other.BestWait <= f.WorstWait+relayPreference
	}
}

// destinations returns the frontends to which self should move clients. It makes no exception for
// a relay that is about as young as self, since that one may have restarted too.
func destinations(self candidate, others []candidate) []candidate {
	return shortlist(keep(others, func(f candidate) bool {
		return f.isSettled() && self.shouldYieldTo(f)
	}))
}

// shortlist returns the frontends that are equally good for a client that has none.
func shortlist(all []candidate) []candidate {
	best := prefer(all, func(f candidate) bool {
		return !slices.ContainsFunc(all, f.shouldYieldTo)
	})
	best = prefer(best, func(f candidate) bool { return f.isRelay })
	// A stock client gets errors when its frontend dies. While the leader has room for all clients,
	// they stay there, so that the death of a follower costs them nothing.
	leadsWithRoom := func(f candidate) bool { return f.isLeader && f.Streams < crowdedStreams }
	if slices.ContainsFunc(best, leadsWithRoom) {
		return keep(best, leadsWithRoom)
	}
	hasRoom := func(f candidate) bool { return !f.isLeader && f.Streams < crowdedStreams }
	if slices.ContainsFunc(best, hasRoom) {
		return keep(best, func(f candidate) bool { return !f.isLeader })
	}
	return best
}

// sentClients counts where this frontend has sent clients in the last second. When a fleet of
// gateways starts at once, all are placed before any survey shows their streams. Without this count
// they would all go to the leader.
type sentClients struct {
	mu     sync.Mutex
	since  time.Time
	byAddr map[string]int
}

// choose returns the frontend for a client that has none. It changes the counts in serving.
func (s *sentClients) choose(now time.Time, serving []candidate) (addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countLocked(now, serving)
	addr = pick(shortlist(serving)).addr
	s.byAddr[addr]++
	return addr
}

// count raises the counts in serving to the clients that have just been sent.
func (s *sentClients) count(now time.Time, serving []candidate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countLocked(now, serving)
}

func (s *sentClients) countLocked(now time.Time, serving []candidate) {
	if now.Sub(s.since) > time.Second {
		s.since = now
		s.byAddr = map[string]int{}
	}
	for i, f := range serving {
		serving[i].Streams = max(f.Streams, s.byAddr[f.addr])
	}
}

// pick chooses at random. It ignores load, so a relay gains no clients by lying about its load.
func pick(among []candidate) candidate { return among[rand.IntN(len(among))] }

func keep(all []candidate, wanted func(candidate) bool) []candidate {
	return slices.DeleteFunc(slices.Clone(all), func(f candidate) bool { return !wanted(f) })
}

// prefer is keep, unless that would leave nothing.
func prefer(all []candidate, wanted func(candidate) bool) []candidate {
	if kept := keep(all, wanted); len(kept) > 0 {
		return kept
	}
	return all
}
