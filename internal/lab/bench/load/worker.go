package load

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/eventloop"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

const (
	// maxWaiting is the most requests that may be waiting at once. Further ones are sent late. None
	// is dropped, and each is still timed from when it was due.
	maxWaiting = 1 << 20
	// maxSendsInARow is the most requests that are handed to clients before the clients get a turn
	// to read their answers.
	maxSendsInARow = 1024
	// Reading the clock, or memory that other workers write, costs as much as a request does. So
	// requests that are made in a row, or answered together, share a reading, up to this many.
	requestsPerReading = 8
	// Waking for every request would cost more than the request, so a busy worker sleeps at least
	// minSleep. This is part of every wait, and shows as lag.
	minSleep = 20 * time.Microsecond
	// maxSleep is how late a worker may notice a failed request, or the end of its context.
	maxSleep = 2 * time.Millisecond
	// drainTimeout is how long answers are awaited after the last request fell due.
	drainTimeout = 10 * time.Second
	// stopDrainTimeout replaces drainTimeout when a run is interrupted, since a person is then
	// waiting for it to end.
	stopDrainTimeout = time.Second

	dialTimeout = 10 * time.Second
	maxDialing  = 16
)

// worker drives a share of the gateways. Its times are measured from start, and so are negative
// during the warm-up.
type worker struct {
	share     share
	dial      dialFunc
	orders    <-chan Order
	stateDirs stateDirs
	rates     []float64 // The requests a second of each gateway.
	// firstQuiet is the index of the first gateway whose waits count as QuietWaits.
	firstQuiet int32
	// life ends at close, which waits for the lookups and restarts in background.
	life       context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
	// lookups counts the lookups that are waiting, and starting the gateways that are.
	lookups, starting atomic.Int64
	highest           *highest
	loop              *eventloop.Loop // It is nil unless the clients are polled.
	spare             chan *tick      // Ticks that have been sent, to be used again.

	// scheduleMu guards the next six fields. The schedule is nil except while run is running.
	scheduleMu sync.Mutex
	// gateways has nil for each that is being restarted.
	gateways []gateway
	// lookupsDue grows with each request by the lookups that there are for one request.
	lookupsDue float64
	schedule   *schedule
	end        time.Duration
	// droveUntil is when the event loop's last stint ended.
	droveUntil time.Duration
	// retryAt is when failed requests are next sent again.
	retryAt time.Duration

	mu    sync.Mutex // Never held while calling a gateway, which may answer at once.
	start time.Time
	// requests is indexed by tag. Each entry is either listed in free, or in flight at its client,
	// or listed in failed.
	requests []request
	free     []uint32
	failed   map[int32][]uint32 // By gateway.
	failures int                // The attempts that have failed since the last retry.
	current  *tick              // The tick that is being filled.
	// recent counts the waiting requests that fell due since the current tick began, at
	// tickBeganAt. All other waiting requests have waited through the whole tick.
	recent      int
	tickBeganAt time.Duration
	// floor is the highest timestamp that anyone is known to have received.
	floor     uint64
	unsampled int   // The requests that have been made since the last sample or trace.
	alarms    int64 // How many of stock.Alarms have been counted as violations.
	// sent is guarded by scheduleMu.
	sent sentMeter
}

type request struct {
	due time.Duration
	// made is when the request was first handed to its client. It is zero unless that is traced.
	made time.Duration
	// floor is the highest timestamp that anyone had received when the latest attempt was sent.
	floor   uint64
	gateway int32
	state   requestState
}

type requestState uint8

const (
	unused requestState = iota
	inFlight
	toRetry
)

// connect gives each of the share's gateways its client.
func connect(ctx context.Context, s share, h *highest) (*worker, error) {
	rates, busy := s.gateways()
	w := &worker{
		failed:     map[int32][]uint32{},
		rates:      rates,
		firstQuiet: int32(busy),
		share:      s,
		gateways:   make([]gateway, len(rates)),
		highest:    h,
		current:    new(tick).reset(),
		spare:      make(chan *tick, 2),
		alarms:     stock.Alarms(),
	}
	w.dial = s.Plan.dial
	if w.dial == nil {
		var err error
		w.dial, err = dialer(s.Plan)
		if err != nil {
			return nil, err
		}
	}
	if s.Plan.Client == PolledClient {
		var err error
		w.loop, err = eventloop.New()
		if err != nil {
			return nil, err
		}
	}
	w.life, w.stop = context.WithCancel(context.Background())
	began := time.Now()
	dialing, ctx := errgroup.WithContext(ctx)
	dialing.SetLimit(maxDialing)
	for i := range w.gateways {
		dialing.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			w.gateways[i], err = w.dial(ctx, s.Plan.Addrs, w)
			w.note(func(t *tick) { t.Starts.add(time.Since(began)) })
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
	w.stop()
	w.background.Wait()
	for _, g := range w.gateways {
		if g != nil {
			g.close()
		}
	}
	if w.loop != nil {
		w.loop.Close()
	}
}

// run plays the schedule, with time zero at start, and emits every tick.
func (w *worker) run(ctx context.Context, start time.Time, emit func(*tick)) error {
	timer, err := newPreciseTimer(w.spins())
	if err != nil {
		return err
	}
	defer timer.close()
	if w.loop != nil {
		running, stop := context.WithCancel(w.life)
		defer stop()
		w.background.Go(func() { w.interruptGoroutines(running) })
	}
	w.mu.Lock()
	// Convert start to a monotonic time, so that a later step of the wall clock has no effect.
	w.start = time.Now().Add(time.Until(start))
	w.mu.Unlock()

	w.scheduleMu.Lock()
	defer w.scheduleMu.Unlock()
	w.schedule = newSchedule(w.rates, max(-WarmUp, time.Since(w.start)))
	w.end = w.share.Plan.length()
	w.schedule.burst = w.share.Plan.Burst
	defer func() { w.schedule = nil }()
	schedule := w.schedule
	giveUp := w.end + drainTimeout
	w.retryAt = -WarmUp
	var began time.Duration
	for {
		now := time.Since(w.start)
		if ctx.Err() != nil && began+tickLength < w.end {
			if now < 0 {
				return ctx.Err()
			}
			w.end = began + tickLength
			giveUp = w.end + stopDrainTimeout
		}
		select {
		case order := <-w.orders:
			w.obey(order)
		default:
		}
		w.sendDue(now)
		w.retryIfDue(now)
		w.sent.read(w.gateways, now-began)
		if now >= began+tickLength {
			allSent := began+tickLength >= w.end && schedule.next() >= w.end
			last := began+tickLength >= giveUp || (allSent && w.waiting() == 0)
			if last {
				w.abandon(schedule, w.end, now)
			}
			tick := w.endTick(start.Add(began), began >= w.end)
			tick.Sent = w.sent.take()
			tick.Starting = w.starting.Load()
			emit(tick)
			began += tickLength
			if last {
				return nil
			}
		}
		if w.loop != nil {
			w.drive()
			w.scheduleMu.Unlock()
			err = timer.sleep(0)
			w.scheduleMu.Lock()
		} else {
			err = w.sleep(timer)
		}
		if err != nil {
			return err
		}
	}
}

func (w *worker) spins() bool { return w.share.Cores != nil || w.loop != nil }

// sleep lets the clients run. The timer is read through the same poller as their sockets, so it is
// noticed as late as a stock client's answer is.
func (w *worker) sleep(timer *preciseTimer) error {
	pause := maxSleep
	if next := w.schedule.next(); next < w.end {
		pause = min(max(next-time.Since(w.start), minSleep), maxSleep)
	}
	wakeAt := time.Since(w.start)
	if !w.spins() {
		wakeAt += pause
	}
	w.scheduleMu.Unlock()
	err := timer.sleep(pause)
	w.scheduleMu.Lock()
	if w.share.Plan.Client == StockClient {
		w.note(func(*tick) { w.sampleReadLag(time.Since(w.start) - wakeAt) })
	}
	return err
}

// sampleReadLag counts a lag once for every so many requests that have been made since the last.
// The caller holds mu.
func (w *worker) sampleReadLag(lag time.Duration) {
	const requestsPerSample = 32
	for ; w.unsampled >= requestsPerSample; w.unsampled -= requestsPerSample {
		w.current.ReadLags.add(lag)
	}
}

// sendDue returns how many requests had fallen due.
func (w *worker) sendDue(now time.Duration) (count int) {
	until := min(now, w.end)
	for ; count < maxSendsInARow && w.schedule.next() < until; count++ {
		if count%requestsPerReading == 0 {
			if w.shareFloor() >= maxWaiting {
				break
			}
			if count > 0 {
				now = time.Since(w.start)
			}
		}
		due, index := w.schedule.take()
		g := w.gateways[index]
		if g == nil {
			continue // A gateway takes no requests until it has started.
		}
		w.hand(g, w.addRequest(now, due, index))
		w.lookUpIfDue(g, due)
	}
	return count
}

// shareFloor exchanges the floor with the other workers. It returns how many requests wait.
func (w *worker) shareFloor() (waiting int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.floor = w.highest.raise(w.floor)
	return len(w.requests) - len(w.free)
}

// sendOverdue is called between answers, and sends the requests that have fallen due. A burst of
// answers takes milliseconds to handle. Without this, a request that fell due in that time would
// miss its gateway's next batch, only because the gateways share a thread here.
func (w *worker) sendOverdue() {
	if w.scheduleMu.TryLock() {
		defer w.scheduleMu.Unlock()
		if w.schedule != nil {
			w.sendDue(time.Since(w.start))
		}
	}
}

func (w *worker) waiting() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.requests) - len(w.free)
}

// addRequest records a request that is about to be handed to its client, and returns its tag.
func (w *worker) addRequest(now, due time.Duration, gateway int) (tag uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.free) - 1; last >= 0 {
		tag = w.free[last]
		w.free = w.free[:last]
	} else {
		tag = uint32(len(w.requests))
		w.requests = append(w.requests, request{})
	}
	w.requests[tag] = request{due: due, floor: w.floor, gateway: int32(gateway), state: inFlight}
	if due >= w.tickBeganAt {
		w.recent++
	}
	if due >= 0 {
		w.current.Lags.add(now - due)
		w.unsampled++
		if w.loop != nil && w.unsampled == requestsPerTrace {
			w.unsampled = 0
			w.requests[tag].made = time.Since(w.start)
		}
	}
	return tag
}

// resend is hand for a request that has failed.
func (w *worker) resend(tag uint32) bool {
	w.mu.Lock()
	r := &w.requests[tag]
	r.floor = w.highest.raise(w.floor)
	r.state = inFlight
	g := w.gateways[r.gateway]
	w.mu.Unlock()
	return w.hand(g, tag)
}

// hand gives a request to its client, and says whether that took it.
func (w *worker) hand(g gateway, tag uint32) bool {
	err := errRestarting
	if g != nil {
		err = g.request(uint64(tag))
	}
	if err != nil {
		w.answer(uint64(tag), 0, err)
	}
	return err == nil
}

// retryIfDue sends failed requests again, until their client refuses one. After an outage the
// busiest gateway has millions, so there is no pause while its client takes them all.
func (w *worker) retryIfDue(now time.Duration) {
	if now < w.retryAt {
		return
	}
	w.mu.Lock()
	gateways := slices.Collect(maps.Keys(w.failed))
	w.mu.Unlock()
	pause := time.Millisecond
	for _, gateway := range gateways {
		if w.retry(gateway) == maxSendsInARow {
			pause = 0
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// The pause grows by 2 µs for each failed request. Otherwise a client that refuses every
	// request at once would keep this core busy with retries.
	w.retryAt = now + pause + time.Duration(w.failures)*2*time.Microsecond
	w.failures = 0
}

// retry returns how many of a gateway's failed requests its client has taken.
func (w *worker) retry(gateway int32) (count int) {
	for ; count < maxSendsInARow; count++ {
		tag, found := w.takeFailed(gateway)
		if !found || !w.resend(tag) {
			break
		}
	}
	return count
}

func (w *worker) takeFailed(gateway int32) (tag uint32, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	queue := w.failed[gateway]
	if len(queue) == 0 {
		delete(w.failed, gateway)
		return 0, false
	}
	w.failed[gateway] = queue[1:]
	return queue[0], true
}

// answer takes a client's answer to the request with this tag.
func (w *worker) answer(tag, ts uint64, err error) { w.answerAndTrace(tag, ts, err, nil) }

// answerAndTrace also begins the request's trace at a gateway, unless that is nil.
func (w *worker) answerAndTrace(tag, ts uint64, err error, g *ownGateway) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if tag >= uint64(len(w.requests)) || w.requests[tag].state != inFlight {
		w.current.violate("a client answered a request that was not waiting, with %d", ts)
		return
	}
	r := &w.requests[tag]
	if err != nil {
		w.current.fail(err)
		r.state = toRetry
		w.failures++
		w.failed[r.gateway] = append(w.failed[r.gateway], uint32(tag))
		return
	}
	if ts <= r.floor {
		w.current.violate("timestamp %d answered a request sent after %d had been received",
			ts, r.floor)
	}
	// The rest of a batch's timestamps are shared later. A wrong answer that is below one of those,
	// and not below the first, is a duplicate, which the merge catches.
	if ts != w.floor+1 && ts > w.floor {
		w.highest.raise(ts)
	}
	w.floor = max(w.floor, ts)
	w.current.saw(ts)
	var now time.Duration
	if g != nil {
		now = g.noteDelivery(r)
	} else {
		now = time.Since(w.start)
	}
	if r.due >= 0 {
		w.current.Answered++
		wait := now - r.due
		w.current.waited(wait)
		if r.gateway >= w.firstQuiet {
			w.current.QuietWaits.add(wait)
		}
	}
	if r.due >= w.tickBeganAt {
		w.recent--
	}
	r.state = unused
	w.free = append(w.free, uint32(tag))
}

// abandon ends a run that has requests left. It counts each as unanswered, with its wait so far,
// whether or not it was sent.
func (w *worker) abandon(schedule *schedule, end, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.requests {
		if r.state != unused {
			w.current.Unanswered++
			w.current.waited(now - r.due)
		}
	}
	for schedule.next() < end {
		due, _ := schedule.take()
		w.current.Unanswered++
		w.current.waited(now - due)
	}
}

// overdue counts the requests that have waited through the whole tick, and for Plan.Transit before
// it. The caller holds mu.
func (w *worker) overdue() int64 {
	count := int64(len(w.requests) - len(w.free) - w.recent)
	if count == 0 || w.share.Plan.Transit == 0 {
		return count
	}
	count = 0
	for _, r := range w.requests {
		if r.state != unused && r.due < w.tickBeganAt-w.share.Plan.Transit {
			count++
		}
	}
	return count
}

// endTick returns the current tick, which began at the given time, and starts the next one.
func (w *worker) endTick(at time.Time, draining bool) *tick {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; w.alarms < stock.Alarms(); w.alarms++ {
		w.current.violate("a stock client saw a timestamp go back")
	}
	t := w.current
	select {
	case w.current = <-w.spare:
	default:
		w.current = new(tick)
	}
	w.current.reset()
	t.At = at
	t.Draining = draining
	t.Overdue = w.overdue()
	w.recent = 0
	w.tickBeganAt = time.Since(w.start)
	return t
}
