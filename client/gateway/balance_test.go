package gateway_test

import (
	"testing"
	"time"
)

// Each member can answer a quarter of what the gateways would ask, as at the peak on ten cores.
func TestTheLeaderSharesTheLoadOnlyWhileTheFollowersPace(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0)
	for _, fe := range f.frontends {
		fe.capacityPerS = 18_000
	}
	leader := f.frontends[0]
	f.start(120, peakPerS)
	f.run(5 * time.Second)
	for range 3 {
		p := f.run(time.Second)
		f.wantBetween("the leader's share", p.share(leader), 0.26, 0.4)
		f.wantBetween("moves for each gateway", float64(p.moves)/120, 0, 0.1)
	}
	for _, fe := range f.frontends {
		fe.capacityPerS = 100_000
	}
	f.run(4 * time.Second)
	f.wantBetween("its share after the peak", f.run(time.Second).share(leader), 0, 0.02)
}
