package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

// The thief has two relays, so that a gateway's first substitute may be the thief's as well.
func TestRelaysThatDemandLongPausesHoldUpNoRequest(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ every, more uint64 }{{1, 0}, {8, 0}, {32, 0}, {64, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := newFleet(t, 5)
			f.warmUp(peakPerS)
			for _, liar := range f.relays()[:2] {
				liar.lie = seemIdle
				liar.pausesEvery = c.every
				liar.morePauses = c.more
			}
			if worst := f.run(10 * time.Second).worst(); worst > 10*ms {
				t.Errorf("a request was held up for %v", worst)
			}
		})
	}
}

// A pause of under 20 ms gets no substitute, so it may cost its own length, and no more.
func TestNoLengthOfPauseHoldsARequestUpForLong(t *testing.T) {
	t.Parallel()
	for pause, limit := range map[time.Duration]time.Duration{
		19 * ms: 29 * ms, 20 * ms: 10 * ms, 80 * ms: 10 * ms,
	} {
		f := newFleet(t, 5)
		f.warmUp(peakPerS)
		for _, liar := range f.relays()[:2] {
			liar.lie = seemIdle
			liar.pausesEvery = 1
			liar.pause = pause
		}
		if worst := f.run(3 * time.Second).worst(); worst > limit {
			t.Errorf("pauses of %v made a request wait for %v", pause, worst)
		}
	}
}

func TestNoLengthOfLingerHoldsARequestUpForLong(t *testing.T) {
	t.Parallel()
	for linger, limit := range map[time.Duration]time.Duration{
		19 * ms: 29 * ms, 20 * ms: 10 * ms, 250 * ms: 10 * ms,
	} {
		f := newFleet(t, 5)
		f.warmUp(peakPerS)
		for _, liar := range f.relays()[:2] {
			liar.lie = seemIdle
			liar.pausesEvery = 1
			liar.pause = linger
			liar.lingers = true
		}
		if worst := f.run(3 * time.Second).worst(); worst > limit {
			t.Errorf("a linger of %v made a request wait for %v", linger, worst)
		}
	}
}

func seemIdle(l *gateway.Listing) {
	l.Cores = 255
	l.Messages = 0
}

// A member that has just come back demands no pause, but cannot answer yet.
func TestASilentSubstituteCostsOneHedge(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0)
	f.warmUp(peakPerS)
	f.frontends[2].frozenUntil = time.Hour
	for _, fe := range f.frontends[:2] {
		fe.listing.Interval = 25 * ms
	}
	p := f.run(500 * ms)
	f.wantAtMost("the stall", p.worst(), 30*ms)
	f.wantBetween("the number of repeats", float64(p.repeats), 0, 0)
	asked := float64(f.run(time.Second).load["member2"]) / gateways
	f.wantBetween("its messages from each gateway", asked, 0, 3)
}
