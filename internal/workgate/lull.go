package workgate

// Short run queues are not enough. A goroutine that is woken goes to the local queue of its waker's
// processor. If the waker never yields, as a frontend's loop and a worker of the garbage collector
// do not, another processor must steal the goroutine. But a processor steals only when it finds no
// other work, and turnstiles could supply some for ever. A loop whose stack had just been scanned
// was seen to wait for 350 ms so. Hence busy turnstiles stop now and then, until no goroutine is
// left waiting for a processor.

import (
	"runtime/metrics"
	"time"
)

const (
	// lullEvery is below the 6 ms after which a member takes over from a silent one.
	lullEvery = 4 * time.Millisecond
	// Work that passes no turnstile can keep a lull from coming, so the wait ends after
	// maxLullWait.
	maxLullWait = 10 * time.Millisecond
	// The first pause is so short that it is over before the sleeper's processor has gone idle,
	// which would round it up to a millisecond. Later ones double, or the sleepers could themselves
	// keep a slow processor from stealing.
	firstLullPause = 20 * time.Microsecond
)

// Lulls makes turnstiles stop together. The zero value is ready, and is safe for concurrent use.
type Lulls struct {
	// lastAt is when the last lull came or was given up.
	lastAt Moment
}

// NewTurnstile returns a turnstile that keeps these lulls.
func (l *Lulls) NewTurnstile() *Turnstile {
	t := NewTurnstile()
	t.lulls = l
	return t
}

// awaitIfDue returns once any turnstile has lately seen the run queues empty.
func (l *Lulls) awaitIfDue() {
	began := time.Now()
	for pause := firstLullPause; time.Since(l.lastAt.Get()) > lullEvery; pause *= 2 {
		if time.Since(began) > maxLullWait || runnableGoroutines() == 0 {
			l.lastAt.Set(time.Now())
			return
		}
		time.Sleep(pause)
	}
}

func runnableGoroutines() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
