package feedserver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/workgate"
)

const answerBytes = 128 << 10

// link is a network with an endless queue. As a workgate.Job, it sends one answer.
type link struct {
	bytesPerS float64
	roundTrip time.Duration
	// hiccup is added to every third probe, whatever is sent.
	hiccup time.Duration
	probes int

	mu        sync.Mutex
	busyUntil time.Time
	sentBytes float64
}

func (l *link) HasLeft() bool { return false }

func (l *link) Start() {
	l.mu.Lock()
	defer l.mu.Unlock()
	takes := time.Duration(answerBytes / l.bytesPerS * float64(time.Second))
	l.busyUntil = time.Now().Add(max(time.Until(l.busyUntil), 0) + takes)
	l.sentBytes += answerBytes
}

func (l *link) state() (queued time.Duration, sentBytes float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(time.Until(l.busyUntil), 0), l.sentBytes
}

func (l *link) probe(ctx context.Context) {
	queued, _ := l.state()
	l.probes++
	if l.probes%3 == 0 {
		queued += l.hiccup
	}
	machine.Sleep(ctx, l.roundTrip+queued)
}

func TestPagesUseALinkButLeaveItsQueueShort(t *testing.T) {
	for _, l := range []*link{
		{bytesPerS: 12e6, roundTrip: 2 * time.Millisecond},
		{bytesPerS: 120e6, roundTrip: 200 * time.Microsecond},
		{bytesPerS: 300e6, roundTrip: 2 * time.Millisecond},
		{bytesPerS: 300e6, roundTrip: time.Millisecond, hiccup: 10 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 10
			throttle := newThrottle()
			go throttle.run(t.Context(), l.probe)
			time.Sleep(time.Second)
			for began := time.Now(); time.Since(began) < seconds*time.Second; {
				for throttle.submit(workgate.Work{}, answerBytes, l) == nil {
				}
				time.Sleep(time.Millisecond)
				queued, _ := l.state()
				if time.Since(began) > time.Second && queued > 40*time.Millisecond {
					t.Errorf("at %g bytes a second, the queue takes %v", l.bytesPerS, queued)
					break
				}
			}
			// Where a single answer makes a probe late, the rate rightly stays near its least.
			wanted := leastRate
			if answerBytes/l.bytesPerS < (l.roundTrip + delaySlack).Seconds() {
				wanted = l.bytesPerS / 3
			}
			if _, sent := l.state(); sent < wanted*seconds {
				t.Errorf("at %g bytes a second, only %g were sent", l.bytesPerS, sent)
			}
			time.Sleep(10 * time.Minute)
		})
	}
}

func TestAThrottleThatIgnoresDelayIsCaught(t *testing.T) {
	const dir = "internal/placement/feedserver"
	mutant.Caught(t, "./"+dir, "TestPagesUse", "the queue takes",
		mutant.Edit{File: dir + "/throttle.go", Old: "lateProbes >= lateRun", New: "false"})
}
