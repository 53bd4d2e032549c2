package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

// inNamedZones lays out zones 2 ms apart, which is too little for races to tell them apart.
func inNamedZones(t *testing.T, test func(*testing.T, *fleet)) {
	t.Parallel()
	for _, relays := range []int{0, 3, 9} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			onEachNetwork(t, relays, func(t *testing.T, f *fleet) {
				f.zoneGap = 2 * ms
				f.namesZones = true
				test(t, f)
			})
		})
	}
}

func (f *fleet) inZone(number int) (frontends []*frontend) {
	for _, fe := range f.frontends {
		if fe.zone == number {
			frontends = append(frontends, fe)
		}
	}
	return frontends
}

func TestGatewaysStartInTheirNamedZoneAndStay(t *testing.T) {
	inNamedZones(t, func(t *testing.T, f *fleet) {
		f.start(gateways, peakPerS)
		f.run(250 * ms)
		f.wantAtHome()
		f.run(5 * time.Second)
		f.wantAtHome()
	})
}

func TestGatewaysLeaveTheirNamedZoneAtOnceAndReturn(t *testing.T) {
	inNamedZones(t, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(peakPerS)
		for _, fe := range f.inZone(1) {
			fe.frozenUntil = f.now + 3*time.Second
		}
		// The second retry leaves the zone at the latest, 8 ms after the first.
		f.wantAtMost("the stall", f.run(3*time.Second).worst(), 2*quiet.worst()+12*ms)
		f.run(10 * time.Second)
		f.wantAtHome()
	})
}

func TestGatewaysLeaveANamedZoneThatIsSlowOrFull(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(*frontend){
		"slow": func(fe *frontend) { fe.delay = 15 * ms },
		"full": func(fe *frontend) { fe.capacityPerS = 100 },
	} {
		t.Run(name, func(t *testing.T) {
			inNamedZones(t, func(t *testing.T, f *fleet) {
				quiet := f.warmUp(peakPerS)
				for _, fe := range f.inZone(1) {
					sicken(fe)
				}
				f.run(4 * time.Second)
				f.wantAtMost("the p99", f.run(4*time.Second).p99(), quiet.p99()+12*ms)
			})
		})
	}
}

// During an upgrade, some frontends send rosters without zones.
func TestRostersWithoutZonesMoveNobody(t *testing.T) {
	inNamedZones(t, func(t *testing.T, f *fleet) {
		f.warmUp(peakPerS)
		f.frontends[1].censor = func(listings []gateway.Listing) []gateway.Listing {
			for i := range listings {
				listings[i].Zone = ""
			}
			return listings
		}
		// Gateways that forgot their zone would leave it for the less loaded ones.
		f.zoneGap = 0
		for _, fe := range f.inZone(1) {
			fe.lie = func(l *gateway.Listing) { l.Messages *= 3 }
		}
		for range 8 {
			f.run(time.Second)
			f.wantAtHome()
		}
	})
}

// A trial needs a few batches, however long those take to come. The failover has used up the tokens
// that would pay for its races.
func TestQuietGatewaysReturnToTheirNamedZone(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{time.Second / 2, 6 * time.Second, 15 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			inNamedZones(t, func(t *testing.T, f *fleet) {
				f.warmUp(1 / gap.Seconds())
				for _, fe := range f.inZone(1) {
					fe.unreachable = true
				}
				f.run(30 * gap)
				for _, fe := range f.inZone(1) {
					fe.unreachable = false
				}
				f.run(20*time.Second + 30*gap)
				f.wantAtHome()
			})
		})
	}
}
