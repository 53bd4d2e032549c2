package load

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/lab/stock"
)

const (
	// At maxWaiting the schedule is held back. No request is dropped, and each is still timed from when it was due.
	maxWaiting = 1 << 20
	// maxBurst requests at most are handed over before the clients get a turn to read their answers.
	maxBurst = 1024
	// Waking for every request would cost more than the request, so a busy worker sleeps at least minSleep.
	// This is part of every wait, and shows as lag.
	minSleep = 20 * time.Microsecond
	// maxSleep is how late a worker may notice a failed request, or the end of its context.
	maxSleep = 2 * time.Millisecond
	// grace is how long answers are awaited after the last request fell due.
	grace = 10 * time.Second
	// stopGrace is the same for a run that is stopped: somebody is waiting.
	stopGrace = time.Second

	dialTimeout = 10 * time.Second
	maxDialing  = 16
)

// worker drives a share of the gateways. Times are since start, and negative during the warm-up.
type worker struct {
	share    share
	gateways []gateway
	highest  *highest
	spare    chan *tick // Ticks that have been sent, to be used again.

	// pacing guards the schedule, which is nil outside run, and its end.
	pacing   sync.Mutex
	schedule *schedule
	end      time.Duration

	mu    sync.Mutex // Never held while calling a gateway, which may answer at once.
	start time.Time
	// requests is indexed by tag. Every entry is free, with its client, or in failed.
	requests []request
	free     []uint32
	failed   []uint32
	tally    *tick // The one in the making.
	// recent counts the waiting requests that fell due since the last tick was cut, at cutAt.
	recent int
	cutAt  time.Duration
	alarms int64 // The stock client's, as far as they have been counted.
}

type request struct {
	due time.Duration
	// floor is the highest timestamp that anyone had received when the latest attempt was sent.
	floor   uint64
	gateway int32
	state   requestState
}

type requestState uint8

const (
	unused requestState = iota
	asked
	toRetry
)

// connect gives each of the share's gateways its client.
func connect(ctx context.Context, s share, h *highest) (*worker, error) {
	w := &worker{share: s, gateways: make([]gateway, len(s.rates())), highest: h, tally: new(tick).reset(), spare: make(chan *tick, 2), alarms: stock.Alarms()}
	dial := s.Plan.dial
	if dial == nil {
		var err error
		if dial, err = dialer(s.Plan); err != nil {
			return nil, err
		}
	}
	dialing, ctx := errgroup.WithContext(ctx)
	dialing.SetLimit(maxDialing)
	for i := range w.gateways {
		dialing.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			w.gateways[i], err = dial(ctx, s.addrs(i), w)
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *worker) close() {
	for _, g := range w.gateways {
		if g != nil {
			g.close()
		}
	}
}

// run plays the schedule, with time zero at start, and emits every tick.
func (w *worker) run(ctx context.Context, start time.Time, emit func(*tick)) error {
	alarm, err := newAlarm(w.share.Cores != nil)
	if err != nil {
		return err
	}
	defer alarm.close()
	w.mu.Lock()
	w.start = time.Now().Add(time.Until(start)) // From here on the wall clock may step.
	w.mu.Unlock()

	w.pacing.Lock()
	defer w.pacing.Unlock()
	w.schedule, w.end = newSchedule(w.share.rates(), max(-warmUp, time.Since(w.start))), w.share.Plan.length()
	defer func() { w.schedule = nil }()
	schedule, giveUp := w.schedule, w.end+grace
	var began, retryAt time.Duration = 0, -warmUp
	for {
		now := time.Since(w.start)
		if ctx.Err() != nil && began+tickLength < w.end {
			if now < 0 {
				return ctx.Err()
			}
			w.end = began + tickLength
			giveUp = w.end + stopGrace
		}
		w.askDue(now)
		if now >= retryAt {
			// The pause grows with the backlog, or a client that refuses everything would take the whole core.
			retryAt = now + time.Millisecond + time.Duration(w.retry())*2*time.Microsecond
		}
		if now >= began+tickLength {
			last := began+tickLength >= giveUp || began+tickLength >= w.end && schedule.next() >= w.end && w.waiting() == 0
			if last {
				w.abandon(schedule, w.end, now)
			}
			emit(w.cut(start.Add(began), began >= w.end))
			if began += tickLength; last {
				return nil
			}
		}
		pause := maxSleep
		if next := schedule.next(); next < w.end {
			pause = min(max(next-time.Since(w.start), minSleep), maxSleep)
		}
		w.pacing.Unlock()
		err := alarm.sleep(pause)
		if w.pacing.Lock(); err != nil {
			return err
		}
	}
}

func (w *worker) askDue(now time.Duration) {
	for n := 0; n < maxBurst && w.schedule.next() < min(now, w.end) && w.waiting() < maxWaiting; n++ {
		w.ask(w.enter(w.schedule.take()))
	}
}

// keepPace is called between answers. A burst of those takes milliseconds, and a request that fell due meanwhile
// would miss its gateway's next question only because the gateways share a thread.
func (w *worker) keepPace() {
	if w.pacing.TryLock() {
		defer w.pacing.Unlock()
		if w.schedule != nil {
			w.askDue(time.Since(w.start))
		}
	}
}

func (w *worker) waiting() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.requests) - len(w.free)
}

// enter books a request that has fallen due, and returns its tag.
func (w *worker) enter(due time.Duration, gateway int) (tag uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.free) - 1; last >= 0 {
		tag, w.free = w.free[last], w.free[:last]
	} else {
		tag, w.requests = uint32(len(w.requests)), append(w.requests, request{})
	}
	w.requests[tag] = request{due: due, gateway: int32(gateway)}
	if due >= w.cutAt {
		w.recent++
	}
	if due >= 0 {
		w.tally.Lags.add(time.Since(w.start) - due)
	}
	return tag
}

func (w *worker) ask(tag uint32) {
	w.mu.Lock()
	r := &w.requests[tag]
	r.floor, r.state = w.highest.Load(), asked
	g := w.gateways[r.gateway]
	w.mu.Unlock()
	if err := g.request(uint64(tag)); err != nil {
		w.answer(uint64(tag), 0, err)
	}
}

func (w *worker) retry() int {
	w.mu.Lock()
	failed := w.failed
	w.failed = nil
	w.mu.Unlock()
	for _, tag := range failed {
		w.ask(tag)
	}
	return len(failed)
}

// answer takes a client's answer to the request with this tag.
func (w *worker) answer(tag, ts uint64, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if tag >= uint64(len(w.requests)) || w.requests[tag].state != asked {
		w.tally.violate("a client answered a request that was not waiting, with %d", ts)
		return
	}
	r := &w.requests[tag]
	if err != nil {
		if w.tally.Errors++; w.tally.FirstError == "" {
			w.tally.FirstError = err.Error()
		}
		r.state, w.failed = toRetry, append(w.failed, uint32(tag))
		return
	}
	if ts <= r.floor {
		w.tally.violate("timestamp %d answered a request sent after %d had been received", ts, r.floor)
	}
	w.highest.raise(ts)
	w.tally.saw(ts)
	if r.due >= 0 {
		w.tally.Answered++
		w.tally.waited(time.Since(w.start) - r.due)
	}
	if r.due >= w.cutAt {
		w.recent--
	}
	r.state, w.free = unused, append(w.free, uint32(tag))
}

// abandon counts the waits so far of the requests that will get no answer, sent or not.
func (w *worker) abandon(schedule *schedule, end, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.requests {
		if r.state != unused {
			w.tally.Unanswered++
			w.tally.waited(now - r.due)
		}
	}
	for schedule.next() < end {
		due, _ := schedule.take()
		w.tally.Unanswered++
		w.tally.waited(now - due)
	}
}

func (w *worker) cut(at time.Time, draining bool) *tick {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; w.alarms < stock.Alarms(); w.alarms++ {
		w.tally.violate("a stock client saw a timestamp go back")
	}
	t := w.tally
	select {
	case w.tally = <-w.spare:
	default:
		w.tally = new(tick)
	}
	w.tally.reset()
	t.At, t.Draining = at, draining
	t.Overdue = int64(len(w.requests) - len(w.free) - w.recent)
	w.recent, w.cutAt = 0, time.Since(w.start)
	return t
}
