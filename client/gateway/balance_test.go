package gateway_test

import (
	"testing"
	"time"
)

// Each member can answer a quarter of what the gateways would ask, as at the peak on ten cores.
func TestTheMembersShareAPeakFromItsFirstSecond(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0)
	for _, fe := range f.frontends {
		fe.capacityPerS = 45_000
	}
	f.start(300, peakPerS)
	for range 4 {
		p := f.run(time.Second)
		for _, fe := range f.frontends {
			f.wantBetween(fe.listing.Addr+"'s share", p.share(fe), 0.26, 0.4)
		}
	}
	for range 3 {
		f.wantBetween("moves for each gateway", float64(f.run(time.Second).moves)/300, 0, 0.1)
	}
}
