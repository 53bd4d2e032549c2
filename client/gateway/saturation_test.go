package gateway_test

import (
	"testing"
	"time"
)

// newSaturatedFleet has members that all demand a linger of 5 ms, as at the peak.
func newSaturatedFleet(t *testing.T) *fleet {
	t.Parallel()
	f := newFleet(t, 0)
	for _, fe := range f.frontends {
		fe.lingers = true
		fe.listing.Interval = 5 * ms
	}
	f.start(200, 100)
	f.run(3 * time.Second)
	return f
}

func TestAPauseOfSaturatedFrontendsCastsNoDoubtOnThePath(t *testing.T) {
	f := newSaturatedFleet(t)
	for _, fe := range f.frontends {
		fe.frozenUntil = f.now + 100*ms
	}
	f.wantBetween("the number of doubts", float64(f.run(time.Second).doubts), 0, 0)
}

func TestAStandingQueueCastsNoDoubtOnThePath(t *testing.T) {
	f := newSaturatedFleet(t)
	for _, fe := range f.frontends {
		fe.delay = 300 * ms
	}
	f.run(2 * time.Second)
	f.wantBetween("the number of doubts", float64(f.run(time.Second).doubts), 0, 0)
}

func TestALastingSilenceOfSaturatedFrontendsIsDoubtedSoon(t *testing.T) {
	f := newSaturatedFleet(t)
	f.loss = 1
	doubts := f.run(220 * ms).doubts
	f.wantBetween("doubts for each gateway", float64(doubts)/float64(len(f.gateways)), 1.9, 3)
}

func TestEquallySaturatedFrontendsAreSeldomRaced(t *testing.T) {
	f := newSaturatedFleet(t)
	p := f.run(12 * time.Second)
	f.wantBetween("the share of extra messages", p.extra(), 0, 0.01)
}

func TestGatewaysLeaveASlowFrontendAtSaturationToo(t *testing.T) {
	f := newSaturatedFleet(t)
	slow := f.frontends[1]
	slow.delay = 7 * ms
	f.run(3 * time.Second)
	f.wantBetween("its share", f.run(time.Second).share(slow), 0, 0.05)
}

func TestALateReaderSendsNoMoreThanOneBatchInARoundTrip(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0)
	f.unread = 10 * ms
	f.start(20, 2000)
	f.run(2 * time.Second)
	f.wantBetween("batches from each gateway", float64(f.run(time.Second).batches)/20, 50, 100)
}

// A pause makes no answer late. If hedges waited for it too, a failure would cost it twice.
func TestAFrozenFrontendCostsItsPacedGatewaysOnePause(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{14 * ms, 30 * ms, 50 * ms} {
		f := newFleet(t, 0)
		f.warmUp(peakPerS)
		for _, fe := range f.frontends {
			fe.listing.Interval = pause
			fe.lingers = true
		}
		f.run(time.Second)
		f.frontends[2].frozenUntil = time.Hour
		p := f.run(time.Second)
		f.wantAtMost("the stall beside a pause", p.worst(), pause+11*ms)
		f.wantBetween("the share of extra messages", p.extra(), 0, maxExtra)
	}
}
