package leadership

import (
	"testing"
	"time"
)

func TestAFalseAlarmIsNoNoiseIfThePathStaysLonger(t *testing.T) {
	const ms = time.Millisecond
	for longFor, isNoisy := range map[time.Duration]bool{100 * ms: true, time.Second: false} {
		d := newDetector(0)
		d.overdueRoundTrip = ms
		d.noisyUntil = noiseMemory
		for now := ms; now < time.Second; now += ms {
			roundTrip := ms
			if now < longFor {
				roundTrip = 60 * ms
			}
			d.look(now, 0, roundTrip)
		}
		if d.noisy() != isNoisy {
			t.Errorf("after round trips that were long for %v, noisy is %v", longFor, d.noisy())
		}
	}
}
