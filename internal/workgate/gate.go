package workgate

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

// Class is a kind of work.
type Class int

// The classes go from the most urgent to the least.
const (
	// Heartbeats are the calls by which storage nodes keep their leases.
	Heartbeats Class = iota
	Reports
	Lookups
	// RouteChanges are the route feed's polls and its making, and RoutePages its fetches.
	RouteChanges
	RoutePages
	Dashboard
	// Endorsements are for callers that reach no second member (package revocation).
	Endorsements
	// LookupFrames are the fast lane's. They would wait for a second behind a storm of Lookups.
	LookupFrames
	// Admissions are for gateways that start (package contactdesk), and Handshakes are those
	// gateways' too. Work that has begun goes first.
	Admissions
	Handshakes
	classCount
)

// weights says how classes that all have work waiting share the budget.
var weights = [classCount]int{
	Heartbeats: 64, Reports: 8, Lookups: 4, RouteChanges: 4, RoutePages: 1, Dashboard: 1,
	Endorsements: 1, LookupFrames: 8, Admissions: 8, Handshakes: 1,
}

func (c Class) String() string {
	return [...]string{
		"heartbeats", "reports", "lookups", "route_changes", "route_pages", "dashboard",
		"endorsements", "lookup_frames", "admissions", "handshakes",
	}[c]
}

const (
	// RetryAfter is how long a caller that was refused should stay away.
	RetryAfter = fastlane.RetryAfter
	// AdmissionCost is that of checking a signature, a key agreement, a key for proofs, and the
	// messages.
	AdmissionCost = 250 * time.Microsecond
	// One identity's waiting work in one class may take maxOwnBacklog of the budget. Once all of a
	// class's takes maxClassBacklog, only identities that have none may add to it. A caller thus
	// waits for less than the 3 s or 4 s after which clients give up.
	maxOwnBacklog   = time.Second
	maxClassBacklog = 2 * time.Second
	// maxCost bounds the time for which one piece of work can shut out all others.
	maxCost = 2 * time.Millisecond
	// The bucket is refilled every refillEvery, and holds the budget of burstTime. An idle Go
	// process rounds a sleep up to a millisecond, which must fit in.
	refillEvery = 200 * time.Microsecond
	burstTime   = 1500 * time.Microsecond
	// minBurst lets a few calls that come together pass even under the least budget.
	minBurst = maxCost
	// longWait is longer than work waits in an ordinary burst.
	longWait = 25 * time.Millisecond
)

// Work describes what a caller wants done.
type Work struct {
	Class Class
	Owner trust.Owner
	// Cost estimates all its processor time, from reading the request to writing the answer.
	Cost time.Duration
}

// Job is work that needs no goroutine while it waits. Its methods must not block or call the gate.
// It stays queued after its caller has left, when nobody is charged for it, so it must be small.
type Job interface {
	// HasLeft says that nobody waits for the job any more.
	HasLeft() bool
	// Start is called exactly once, even if the caller has left, so that the job can end.
	Start()
}

// BusyError refuses work whose queue is full. Nothing of it has been done.
type BusyError struct{ Class Class }

func (e BusyError) Error() string {
	return fmt.Sprintf("the server is busy, and its queue for %s is full: try again in %v",
		e.Class, RetryAfter)
}

// Gate is one process's budget. It is safe for concurrent use. A nil Gate lets all work start.
type Gate struct {
	mu sync.Mutex
	// cores is the budget, in seconds of processor time for each second. hasParked says that it has
	// run out since it was last adapted.
	cores     float64
	hasParked bool
	// tokens is negative after work that cost more than was left.
	tokens     time.Duration
	refilledAt time.Time
	queue      queue
	isDraining bool
	// lastWait is for how long each class's latest work had waited when it started.
	lastWait [classCount]time.Duration
	counts   [classCount]Counts
	// backlogAt is when work last started that had waited for longWait.
	backlogAt Moment
}

// Counts says what has become of one class's work since the process started.
type Counts struct{ Started, Refused, Abandoned uint64 }

// New returns a gate whose work may keep so many cores busy.
func New(cores float64) *Gate { return &Gate{cores: cores} }

// SetCores changes the budget of a gate that New has made.
func (g *Gate) SetCores(cores float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cores = cores
}

// Submit starts a job now or later, unless it returns a BusyError. It estimates the wait.
func (g *Gate) Submit(work Work, job Job) (wait time.Duration, err error) {
	mayStart := true
	if g != nil {
		work.Cost = min(work.Cost, maxCost)
		mayStart, wait, err = g.payOrPark(work, job)
	}
	if mayStart {
		job.Start()
	}
	return wait, err
}

func (g *Gate) payOrPark(work Work, job Job) (isPaid bool, wait time.Duration, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if !g.isDraining {
		g.refill(now)
		if g.tokens > 0 {
			g.pay(work, 0)
			return true, 0, nil
		}
	}
	own, all := g.queue.backlog(work)
	if own > g.budgetOf(maxOwnBacklog) || (own > 0 && all > g.budgetOf(maxClassBacklog)) {
		g.counts[work.Class].Refused++
		return false, 0, BusyError{work.Class}
	}
	g.queue.add(parked{Work: work, job: job, since: now})
	g.hasParked = true
	if !g.isDraining {
		g.isDraining = true
		go g.drain()
	}
	return false, max(time.Duration(float64(own)/g.cores), g.lastWait[work.Class]), nil
}

func (g *Gate) budgetOf(span time.Duration) time.Duration {
	return time.Duration(float64(span) * g.cores)
}

// refill needs g.mu to be held, and so does pay.
func (g *Gate) refill(now time.Time) {
	earned := g.budgetOf(min(now.Sub(g.refilledAt), time.Hour))
	g.tokens = min(g.tokens+earned, max(g.budgetOf(burstTime), minBurst))
	g.refilledAt = now
}

func (g *Gate) pay(work Work, waited time.Duration) {
	g.tokens -= work.Cost
	g.lastWait[work.Class] = waited
	g.counts[work.Class].Started++
	if waited >= longWait {
		g.backlogAt.Set(g.refilledAt)
	}
}

// BacklogAt is when there was last more work than the budget allowed.
func (g *Gate) BacklogAt() time.Time { return g.backlogAt.Get() }

// drain runs for as long as any work is parked.
func (g *Gate) drain() {
	var due []Job
	for hasMore := true; hasMore; {
		time.Sleep(refillEvery)
		due, hasMore = g.takeDue(due[:0])
		for _, job := range due {
			job.Start()
		}
		clear(due)
	}
}

func (g *Gate) takeDue(due []Job) (_ []Job, hasMore bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.refill(now)
	for g.tokens > 0 && !g.queue.isEmpty() {
		next := g.queue.take()
		due = append(due, next.job)
		if next.job.HasLeft() {
			g.counts[next.Class].Abandoned++
		} else {
			g.pay(next.Work, now.Sub(next.since))
		}
	}
	g.isDraining = !g.queue.isEmpty()
	return due, g.isDraining
}

// Admit returns nil once the calling goroutine may do its work. Otherwise it returns a BusyError at
// once, or the context's error.
func (g *Gate) Admit(ctx context.Context, work Work) error {
	caller := &waitingCaller{ctx.Done(), make(chan struct{})}
	if _, err := g.Submit(work, caller); err != nil {
		return err
	}
	select {
	case <-caller.started:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Await is Admit for a message on a stream, which is never refused. Its sender is held back by the
// stream's flow control instead.
func (g *Gate) Await(ctx context.Context, work Work) error {
	for g.Admit(ctx, work) != nil {
		select {
		case <-time.After(RetryAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Departure is the Done channel of a caller's context. A Job keeps this in place of the context,
// through which all the buffers of a closed connection would stay reachable.
type Departure <-chan struct{}

// HasLeft implements that method of Job.
func (d Departure) HasLeft() bool {
	select {
	case <-d:
		return true
	default:
		return false
	}
}

type waitingCaller struct {
	Departure
	started chan struct{}
}

func (w *waitingCaller) Start() { close(w.started) }

// Counts is indexed by Class.
func (g *Gate) Counts() [classCount]Counts {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.counts
}
