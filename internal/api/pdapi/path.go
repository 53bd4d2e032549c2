package pdapi

// This file finds a working path to the leader, for calls that only the leader can answer.
//
// The obvious way is to send each call to the member that is believed to lead. That fails if the
// leader is frozen, since the call then waits until its deadline, and also if only our link to the
// leader is broken. Hedging every late call to several members would fix both, but would repeat
// expensive calls, such as a scan of 640,000 ranges.
//
// So all calls take one path, and we hedge only a cheap probe. While any call is late, we send a
// quorum-checked read through every member at once, which this file calls a race. If another member
// clearly wins a race, or brings an answer from a newer leader, it becomes the path.
// journal/forwarding.md has the measurements.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// raceInterval is how long a call may wait before a race starts, and the time between races.
	raceInterval = 10 * time.Millisecond
	// maxRaceGap bounds how long slow answers can put the next race off.
	maxRaceGap = 250 * time.Millisecond
	// Where a round trip exceeds raceInterval, every call is late, so all relays would race all the
	// time. They share 100 races a second while their paths answer, and 1,000 while those do not.
	answeredGapPerRelay = 10 * time.Millisecond
	raceGapPerRelay     = time.Millisecond
	// raceTimeout is how long a member has to answer in a race.
	raceTimeout = time.Second
	// switchMargin is how much faster another path must be to replace the current one. It is
	// hysteresis, so that noise changes nothing.
	switchMargin = 20 * time.Millisecond
	// maxProbeAge is how recently a path must have answered a probe to be given a call that cannot
	// be repeated.
	maxProbeAge = 100 * time.Millisecond
	// reviewInterval is the time between races while calls keep coming and none is late. These
	// races find a direct link again after it has healed.
	reviewInterval = time.Second
	// stockPatience is how long a call waits for any path, or for the members' ruling. It is within
	// a stock client's deadline of 3 s.
	stockPatience = 2 * time.Second
)

var (
	errNoPath = errors.New("no leader: no member that this process reaches has a leader: " +
		"see `meridian status`")
	errPathLost = errors.New("not leader: the way to the leader has changed, " +
		"and the call may or may not have taken effect")
)

// probeResult is a leader's answer to a probe that was sent to the member at addr.
type probeResult struct {
	addr  string
	fence leadership.Fence
	// direct means that the member is the leader, and did not forward the probe.
	direct bool
	took   time.Duration
}

// path is the member to which calls are sent.
type path struct {
	probeResult
	// left is cancelled when another path is chosen. Calls that can be repeated then move there.
	left  context.Context
	leave context.CancelFunc
	// lost is cancelled when the path has stopped answering, or its leader's term is over. All
	// calls on it then end.
	lost context.Context
	lose context.CancelFunc
}

// pathFinder chooses the path for one process. It is safe for concurrent use, and sends nothing
// while there are no calls.
type pathFinder struct {
	members func() []string
	probe   func(ctx context.Context, addr string) (probeResult, error)
	// relays counts the processes with which races are shared. It may be nil.
	relays func() int
	// turnstile spreads out the calls that a change of path wakes together.
	turnstile *workgate.Turnstile

	mu      sync.Mutex
	current *path
	// changed wakes waiting calls. It is closed when a race is answered, and made again on demand.
	changed chan struct{}
	racedAt time.Time
	// answeredRaceAt is the start of the latest race that the current path answered, and roundTrip
	// is how long that answer took.
	answeredRaceAt time.Time
	roundTrip      time.Duration
	// lastAnswerAt is when any path last answered a probe.
	lastAnswerAt time.Time
	// term is the parent of every lost context under the current fence.
	term    context.Context
	endTerm context.CancelFunc
}

// do runs call on the current path. call returns true if it got the leader's answer. If it did not,
// and is repeatable, do runs it again on each path that answers a race, for up to stockPatience.
func (f *pathFinder) do(
	ctx context.Context, repeatable bool, call func(ctx context.Context, addr string) bool,
) error {
	began := time.Now()
	var answeredAfter time.Time
	if !repeatable {
		answeredAfter = began.Add(-maxProbeAge)
	}
	var failed *path
	for {
		p, err := f.await(ctx, failed, answeredAfter, began)
		if err != nil {
			return err
		}
		ends := p.lost
		if repeatable {
			ends = p.left
		}
		callOnPath := func(ctx context.Context) bool { return call(ctx, p.addr) }
		if f.attempt(ctx, ends, began, callOnPath) {
			return nil
		}
		if !repeatable {
			f.race()
			return errPathLost
		}
		if ctx.Err() != nil || time.Since(began) > stockPatience {
			return errors.Join(ctx.Err(), errNoPath)
		}
		f.turnstile.Pass()
		failed = p
		answeredAfter = time.Now()
	}
}

// attempt runs call once, and cancels it when ends is cancelled. It starts races for as long as the
// call is late.
func (f *pathFinder) attempt(
	ctx, ends context.Context, began time.Time, call func(context.Context) bool,
) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ends, cancel)()
	late := time.AfterFunc(raceInterval, func() {
		for ctx.Err() == nil {
			if !f.hasJustAnswered() {
				f.race()
			}
			if f.silentFor(began) > stockPatience {
				cancel()
			}
			time.Sleep(racePause(began))
		}
	})
	defer late.Stop()
	return call(ctx)
}

// hasJustAnswered says that a late call is no reason to doubt the current path.
func (f *pathFinder) hasJustAnswered() bool {
	gap := min(f.sharedGap(answeredGapPerRelay), 2*maxRaceGap)
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.answeredRaceAt) < gap
}

func (f *pathFinder) sharedGap(perRelay time.Duration) time.Duration {
	if f.relays == nil {
		return 0
	}
	return time.Duration(f.relays()) * perRelay
}

// racePause grows with a call's age, so that a long outage or a long scan costs few races.
func racePause(began time.Time) time.Duration {
	return min(max(raceInterval, time.Since(began)/10), reviewInterval)
}

// silentFor is how long no member has answered a race, counted from since at the earliest.
func (f *pathFinder) silentFor(since time.Time) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return min(time.Since(since), time.Since(f.lastAnswerAt))
}

// await returns the current path, once it has answered a race that began after answeredAfter, or
// has replaced the path that failed.
func (f *pathFinder) await(
	ctx context.Context, failed *path, answeredAfter, began time.Time,
) (*path, error) {
	for {
		f.mu.Lock()
		if f.changed == nil {
			f.changed = make(chan struct{})
		}
		p := f.current
		changed := f.changed
		replaced := failed != nil && p != failed
		usable := replaced || f.answeredRaceAt.After(answeredAfter)
		mustReview := usable && time.Since(f.racedAt) > reviewInterval
		f.mu.Unlock()
		if mustReview || !usable {
			f.race()
		}
		if usable {
			return p, nil
		}
		if time.Since(began) > stockPatience {
			return nil, errNoPath
		}
		select {
		case <-changed:
		case <-time.After(racePause(began)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		f.turnstile.Pass()
	}
}

// race sends a probe to every member, unless a race has only just begun. It does not wait for the
// answers. Where even the best path is slow, every call is late, and races must not add to that
// load. So about two are under way at a time.
func (f *pathFinder) race() {
	shared := f.sharedGap(raceGapPerRelay)
	f.mu.Lock()
	defer f.mu.Unlock()
	began := time.Now()
	if began.Sub(f.racedAt) < min(max(raceInterval/2, f.roundTrip/2, shared), maxRaceGap) {
		return
	}
	f.racedAt = began
	for _, addr := range f.members() {
		go func() {
			answer, err := f.probeWithTimeout(addr)
			answer.took = time.Since(began)
			if err != nil || f.offer(answer, began, false) {
				return
			}
			time.Sleep(switchMargin)
			f.offer(answer, began, true)
		}()
	}
}

func (f *pathFinder) probeWithTimeout(addr string) (probeResult, error) {
	ctx, cancel := context.WithTimeout(context.Background(), raceTimeout)
	defer cancel()
	return f.probe(ctx, addr)
}

// offer takes one answer in a race, and may make its member the current path. It returns false if
// the answer has beaten the current path, but not yet by switchMargin. The caller then waits that
// long, and offers it again with afterMargin set.
func (f *pathFinder) offer(
	answer probeResult, raceBegan time.Time, afterMargin bool,
) (settled bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.current
	if old != nil && answer.fence.Before(old.fence) {
		return true
	}
	f.lastAnswerAt = time.Now()
	switch {
	case old == nil || old.fence.Before(answer.fence):
		// There is a new leader, so every call to the old one ends.
		if f.endTerm != nil {
			f.endTerm()
		}
		f.term, f.endTerm = context.WithCancel(context.Background())
		f.choose(answer)
	case answer.addr == old.addr:
		// The current path still works.
	case answer.direct && answer.took < f.roundTrip+switchMargin/2:
		// The direct link is about as fast as the path through a follower, so save the hop.
		f.choose(answer)
	case !f.answeredRaceAt.Before(raceBegan):
		// The current path has answered this race too.
		return true
	case !afterMargin:
		return false
	default:
		f.choose(answer)
		go f.loseIfSilent(old)
	}
	f.roundTrip = answer.took
	if raceBegan.After(f.answeredRaceAt) {
		f.answeredRaceAt = raceBegan
	}
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
	return true
}

// choose makes a member the current path. The caller holds f.mu.
func (f *pathFinder) choose(answer probeResult) {
	if f.current != nil {
		f.current.leave()
	}
	p := &path{probeResult: answer}
	p.lost, p.lose = context.WithCancel(f.term)
	p.left, p.leave = context.WithCancel(p.lost)
	f.current = p
}

// loseIfSilent ends the calls on a former path, but only if it fails one more probe. Streams on a
// path that was merely slow are left alone, because a storage node whose stream ends has to report
// all its ranges again.
func (f *pathFinder) loseIfSilent(old *path) {
	if _, err := f.probeWithTimeout(old.addr); err != nil {
		old.lose()
	}
}
