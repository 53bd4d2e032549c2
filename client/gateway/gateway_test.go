package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

const (
	// Each gateway is as busy as one of 2,500 at peak.
	gateways = 60
	peakPerS = 600
	// These bound a fault's stall, and the share of extra messages.
	maxStall = 150 * ms
	maxExtra = 0.10
)

// networks are a quiet one, and one as noisy as the real machines, where the p99 was 15 to 25 ms.
var networks = map[string]struct{ latency, jitter time.Duration }{
	"quiet": {ms / 10, ms / 20},
	"noisy": {ms / 2, 6 * ms / 10},
}

func onEachNetwork(t *testing.T, relays int, test func(*testing.T, *fleet)) {
	t.Parallel()
	for name, network := range networks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, relays)
			f.latency = network.latency
			f.jitter = network.jitter
			test(t, f)
		})
	}
}

// warmUp starts the gateways, and returns a period without a fault.
func (f *fleet) warmUp(perS float64) period {
	f.start(gateways, perS)
	f.run(2 * time.Second)
	return f.run(time.Second)
}

// rideOut checks the first seconds of a lasting fault, and returns those after the first.
func (f *fleet) rideOut(quiet period, stall time.Duration) period {
	f.t.Helper()
	first := f.run(time.Second)
	later := f.run(2 * time.Second)
	f.wantAtMost("the stall", max(first.worst(), later.worst()), stall)
	f.wantNormal(later, quiet)
	return later
}

func (f *fleet) wantNormal(p, quiet period) {
	f.t.Helper()
	f.wantAtMost("the p99", p.p99(), max(quiet.p99()*5/4, quiet.p99()+3*ms))
	f.wantBetween("the share of extra messages", p.extra(), 0, maxExtra)
}

func (f *fleet) wantAtMost(what string, got, limit time.Duration) {
	f.t.Helper()
	if got > limit {
		f.t.Errorf("%s is %v, over the limit of %v", what, got, limit)
	}
}

func (f *fleet) wantBetween(what string, got, least, most float64) {
	f.t.Helper()
	if got < least || got > most {
		f.t.Errorf("%s is %.3f, not between %.3f and %.3f", what, got, least, most)
	}
}

// wantSpread checks, second by second, that some frontends share all the load about equally. A
// frontend's load is its messages: one costs the same however many requests it stands for.
func (f *fleet) wantSpread(over ...*frontend) {
	f.t.Helper()
	fair := 1 / float64(len(over))
	for range 2 {
		p := f.run(time.Second)
		f.wantBetween("their share", p.share(over...), 0.95, 1)
		for _, fe := range over {
			share := float64(p.load[fe.listing.Addr]) / float64(p.messages)
			f.wantBetween(fe.listing.Addr+"'s share of the messages", share, fair/2, fair*7/4)
			f.wantBetween(fe.listing.Addr+"'s share", p.share(fe), fair/2, 1)
		}
	}
}

func TestGatewaysLeaveASickRelayAndComeBack(t *testing.T) {
	t.Parallel()
	every := func(f *fleet, gap time.Duration, do func()) {
		for at := time.Duration(0); at < 3*time.Second; at += gap {
			f.after(at, do)
		}
	}
	for name, sicken := range map[string]func(*fleet, *frontend){
		"8 ms slower": func(_ *fleet, fe *frontend) { fe.delay = 8 * ms },
		"5% loss":     func(_ *fleet, fe *frontend) { fe.loss = 0.05 },
		"frozen":      func(f *fleet, fe *frontend) { fe.frozenUntil = f.now + 3*time.Second },
		"cut off":     func(_ *fleet, fe *frontend) { fe.cutOff = true },
		"overloaded":  func(_ *fleet, fe *frontend) { fe.service = 2 * ms },
		"pausing": func(f *fleet, fe *frontend) {
			every(f, 400*ms, func() { fe.frozenUntil = f.now + 90*ms })
		},
		"short of CPU": func(f *fleet, fe *frontend) {
			every(f, 12*ms, func() { fe.frozenUntil = f.now + 8*ms })
		},
		"so short of CPU that it paces": func(f *fleet, fe *frontend) {
			every(f, 20*ms, func() { fe.frozenUntil = f.now + 16*ms })
			fe.listing.Interval = ms / 2
			f.after(3*time.Second, func() { fe.listing.Interval = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
				quiet := f.warmUp(peakPerS)
				sick := f.relays()[0]
				sicken(f, sick)
				during := f.rideOut(quiet, quiet.worst()+30*ms)
				f.wantBetween("the members' share", during.share(f.frontends[:3]...), 0, 0.05)
				*sick = frontend{listing: sick.listing}
				f.run(6 * time.Second)
				f.wantSpread(f.relays()...)
			})
		})
	}
}

func TestAGatewayWithLittleLoadLeavesASlowRelayToo(t *testing.T) {
	onEachNetwork(t, 10, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(50)
		f.relays()[0].delay = 8 * ms
		f.rideOut(quiet, maxStall)
	})
}

func TestGatewaysFallBackOnAnyFrontend(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*fleet){
		"the relays are cut off from the members": func(f *fleet) {
			for _, fe := range f.relays() {
				fe.cutOff = true
			}
		},
		"only the leader can be reached": func(f *fleet) {
			for _, fe := range f.frontends[1:] {
				fe.unreachable = true
			}
		},
		"only a follower can be reached": func(f *fleet) {
			for i, fe := range f.frontends {
				fe.unreachable = i != 2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
				quiet := f.warmUp(peakPerS)
				strike(f)
				f.rideOut(quiet, maxStall)
				for _, fe := range f.frontends {
					fe.cutOff = false
					fe.unreachable = false
				}
				f.run(6 * time.Second)
				f.wantSpread(f.relays()...)
			})
		})
	}
}

// A gateway has no session with most of the relays, so this takes longer than the other faults.
func TestGatewaysFindTheLastRelayOfTen(t *testing.T) {
	onEachNetwork(t, 10, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(100)
		for _, fe := range f.frontends[:len(f.frontends)-1] {
			fe.unreachable = true
		}
		f.wantAtMost("the stall", f.run(3*time.Second).worst(), 2500*ms)
		f.wantNormal(f.run(2*time.Second), quiet)
	})
}

func TestHedgesHideOnePercentLoss(t *testing.T) {
	onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(peakPerS)
		f.loss = 0.01
		lossy := f.run(4 * time.Second)
		f.wantAtMost("the p99", lossy.p99(), max(quiet.p99()*3/2, quiet.p99()+4*ms))
		f.wantBetween("the share of extra messages", lossy.extra(), 0, maxExtra)
		f.wantSpread(f.relays()...)
	})
}

func TestAnElectionCausesNoStorm(t *testing.T) {
	onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(peakPerS)
		f.leaderlessUntil = f.now + 25*ms
		during := f.run(50 * ms)
		f.wantAtMost("the stall", during.worst(), 25*ms+quiet.worst())
		rate := float64(20*during.messages) / float64(quiet.messages)
		f.wantBetween("the rate of messages, against the usual", rate, 0, 1.1)
		f.wantBetween("moves for each gateway", float64(during.moves)/gateways, 0, 0.05)
		f.wantBetween("dials for each gateway", float64(during.dials)/gateways, 0, 0.05)
		f.wantNormal(f.run(time.Second), quiet)
	})
}

func TestGatewaysDoNotRushBackToAFrontendThatHasWoken(t *testing.T) {
	onEachNetwork(t, 0, func(t *testing.T, f *fleet) {
		f.warmUp(peakPerS)
		f.frontends[1].frozenUntil = f.now + 500*ms
		f.run(500 * ms)
		f.wantBetween("moves for each gateway", float64(f.run(15*ms).moves)/gateways, 0, 0.05)
		f.run(8 * time.Second)
		f.wantSpread(f.frontends...)
	})
}

// A hedge to another zone takes two round trips, after a wait of one and a quarter. No request
// should pay that wait a second time.
func TestAFrozenFrontendInAFarZoneCostsOneHedge(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0)
	f.zoneGap = 60 * ms
	f.warmUp(peakPerS)
	f.run(20 * time.Second)
	f.frontends[1].frozenUntil = f.now + time.Second
	f.wantAtMost("the stall", f.run(time.Second).worst(), f.zoneGap*7/2)
	f.run(time.Second)
	f.wantAtHome()
}

// The followers can answer a tenth of what the gateways would ask, and are too old to say so.
// Every gateway sees long waits, and the leader looks idle.
func TestRetriesDoNotFeedAnOverloadAndNobodyStampedes(t *testing.T) {
	onEachNetwork(t, 0, func(t *testing.T, f *fleet) {
		for _, fe := range f.frontends {
			fe.neverPaces = true
		}
		f.warmUp(peakPerS)
		for _, fe := range f.frontends {
			fe.service = 400 * time.Microsecond
		}
		f.run(2 * time.Second)
		for range 20 {
			p := f.run(200 * ms)
			f.wantBetween("the share of extra messages", p.extra(), 0, maxExtra)
			for _, fe := range f.frontends[1:] {
				f.wantBetween(fe.listing.Addr+"'s share", p.share(fe), 0.2, 0.55)
			}
		}
		for _, fe := range f.frontends {
			fe.service = 0
		}
		f.run(6 * time.Second)
		f.wantSpread(f.frontends...)
	})
}

func TestGatewaysFindTheirOwnZone(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{0, 3, 10} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			onEachNetwork(t, relays, func(t *testing.T, f *fleet) {
				f.zoneGap = 10 * ms
				f.warmUp(peakPerS)
				f.wantAtHome()
				f.run(20 * time.Second)
				settled := f.run(10 * time.Second)
				f.wantAtHome()
				dialsPerS := float64(settled.dials) / gateways / 10
				f.wantBetween("dials a second for each gateway", dialsPerS, 0, 0.15)
				f.wantBetween("the share of extra messages", settled.extra(), 0, maxExtra)
				if relays >= 4 {
					f.wantBetween("the relays' share", settled.share(f.relays()...), 0.95, 1)
				}

				for _, fe := range f.frontends {
					fe.unreachable = fe.zone == 2
				}
				lost := f.run(time.Second)
				f.wantAtMost("the stall after a zone's frontends are lost", lost.worst(), maxStall)
			})
		})
	}
}

func TestGatewaysFindTheirZoneWithinASecondOfTheZonesComingApart(t *testing.T) {
	onEachNetwork(t, 4, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(peakPerS)
		f.zoneGap = 10 * ms
		f.run(time.Second)
		soon := f.run(2 * time.Second)
		f.run(3 * time.Second)
		f.wantNormal(soon, f.run(time.Second))
		f.wantAtHome()
		if f.jitter < ms/10 {
			// Only a steady path earns enough batches in flight for this limit.
			f.wantAtMost("the p99", soon.p99(), f.zoneGap*5/4+quiet.p99())
		}
	})
}

func TestGatewaysFindTheirZoneWhereItHasNoMember(t *testing.T) {
	onEachNetwork(t, 9, func(t *testing.T, f *fleet) {
		f.zoneGap = 10 * ms
		f.frontends[2].zone = 0
		f.warmUp(peakPerS)
		f.run(6 * time.Second)
		f.wantAtHome()
	})
}

func (f *fleet) wantAtHome() {
	f.t.Helper()
	abroad := 0
	for _, c := range f.gateways {
		if f.find(c.core.Current().Addr).zone != c.zone {
			abroad++
		}
	}
	f.wantBetween("the share of gateways outside their zone", float64(abroad)/gateways, 0, 0)
}

func TestALyingRelayCausesNoLastingSlowdown(t *testing.T) {
	t.Parallel()
	seemIdle := func(l *gateway.Listing) {
		l.Cores = 255
		l.Messages = 0
	}
	for name, lie := range map[string]func(*fleet, *frontend){
		"it is slow, and claims to be huge and idle": func(_ *fleet, liar *frontend) {
			liar.delay = 8 * ms
			liar.lie = seemIdle
		},
		"it is small, and claims to be huge and idle": func(_ *fleet, liar *frontend) {
			liar.service = ms / 10
			liar.lie = seemIdle
		},
		"it is slow, and says that it alone exists and leads": func(_ *fleet, liar *frontend) {
			liar.delay = 8 * ms
			liar.censor = func([]gateway.Listing) []gateway.Listing {
				return []gateway.Listing{{Addr: liar.listing.Addr, Member: true, Leader: true}}
			}
		},
		"it is slow, and says that all others are down": func(_ *fleet, liar *frontend) {
			liar.delay = 8 * ms
			liar.censor = func(listings []gateway.Listing) []gateway.Listing {
				for i := range listings {
					listings[i].Down = listings[i].Addr != liar.listing.Addr
				}
				return listings
			}
		},
		"it announces frontends that do not exist": func(f *fleet, _ *frontend) {
			for i := range 90 {
				invented := gateway.Listing{Addr: fmt.Sprint("invented", i), Cores: 255}
				f.falseListings = append(f.falseListings, invented)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
				quiet := f.warmUp(peakPerS)
				lie(f, f.relays()[0])
				f.rideOut(quiet, maxStall)
				f.wantNormal(f.run(6*time.Second), quiet)
			})
		})
	}
}

// The relay claims to be idle, and answers at once. But most of a gateway's time there is a pause.
func TestGatewaysLeaveARelayThatPausesThemNowAndThen(t *testing.T) {
	t.Parallel()
	for _, every := range []uint64{4, 8, 64} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
				f.warmUp(peakPerS)
				liar := f.relays()[0]
				liar.lie = func(l *gateway.Listing) {
					l.Cores = 255
					l.Messages = 0
				}
				liar.pausesEvery = every
				f.run(10 * time.Second)
				p := f.run(10 * time.Second)
				f.wantBetween("the liar's share", p.share(liar), 0, 0.1)
			})
		})
	}
}

func TestGatewaysLeaveARelayThatPausesThemInRuns(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ every, more uint64 }{{8, 1}, {64, 1}, {64, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
				f.warmUp(peakPerS)
				liar := f.relays()[0]
				liar.lie = func(l *gateway.Listing) {
					l.Cores = 255
					l.Messages = 0
				}
				liar.pausesEvery = c.every
				liar.morePauses = c.more
				f.run(10 * time.Second)
				f.wantBetween("the liar's share", f.run(10*time.Second).share(liar), 0, 0.1)
			})
		})
	}
}

// No frontend is better than another, though a gateway feels the pacing of only its own.
func TestBurstsOfPacingEverywhereDriveNobodyToTheMembers(t *testing.T) {
	onEachNetwork(t, 6, func(t *testing.T, f *fleet) {
		f.warmUp(peakPerS)
		f.run(5 * time.Second)
		for at := time.Duration(0); at < 6*time.Second; at += time.Second {
			for _, fe := range f.frontends {
				f.after(at, func() { fe.listing.Interval = 40 * ms })
				f.after(at+300*ms, func() { fe.listing.Interval = 0 })
			}
		}
		p := f.run(6 * time.Second)
		f.wantBetween("the members' share", p.share(f.frontends[:3]...), 0, 0.15)
		f.wantBetween("moves for each gateway", float64(p.moves)/gateways, 0, 1)
	})
}

func TestGatewaysSpreadByCapacityAndSpareTheMembers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		relays  int
		arrange func(*fleet)
		want    []float64
	}{
		"no relays": {0, func(*fleet) {}, []float64{1. / 3, 1. / 3, 1. / 3}},
		"a member is down": {0, func(f *fleet) {
			f.frontends[2].listing.Down = true
			f.frontends[2].unreachable = true
		}, []float64{0.5, 0.5, 0}},
		"two relays":  {2, func(*fleet) {}, []float64{1. / 7, 1. / 7, 1. / 7, 2. / 7, 2. / 7}},
		"four relays": {4, func(*fleet) {}, []float64{0, 0, 0, 0.25, 0.25, 0.25, 0.25}},
		"a relay on the gateways' machine": {2, func(f *fleet) {
			f.relays()[1].listing.Local = true
		}, []float64{0, 0, 0, 0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, c.relays)
			c.arrange(f)
			f.start(400, 40)
			f.run(10 * time.Second)
			p := f.run(5 * time.Second)
			for i, fe := range f.frontends {
				want := c.want[i]
				slack := max(want*0.2, 0.01)
				f.wantBetween(fe.listing.Addr+"'s share", p.share(fe), want-slack, want+slack)
			}
		})
	}
}

// The members differ in speed, and together can answer under half of what gateways would ask.
func TestSaturatedFrontendsEndUpWithEqualIntervals(t *testing.T) {
	onEachNetwork(t, 0, func(t *testing.T, f *fleet) {
		for i, perS := range []int{8000, 5000, 10_000} {
			f.frontends[i].capacityPerS = perS
		}
		f.start(200, peakPerS)
		f.run(8 * time.Second)
		for range 10 {
			p := f.run(300 * ms)
			leader := f.frontends[0]
			slow := f.frontends[1]
			fast := f.frontends[2]
			f.wantBetween("the leader's share", p.share(leader), 0.15, 0.45)
			f.wantBetween("the slow follower's share", p.share(slow), 0.12, 0.36)
			ratio := float64(slow.listing.Interval) / float64(fast.listing.Interval)
			f.wantBetween("the ratio of the followers' intervals", ratio, 1/1.4, 1.4)
			f.wantBetween("moves for each gateway", float64(p.moves)/200, 0, 0.05)
		}
	})
}

// Both followers are saturated, and in turn lose their cores for 4 ms. A hedge would only move
// the queue to the other. Once packets are lost as well, hedges must be quick again.
func TestHedgesAreLazyAtSaturationUnlessPacketsAreLost(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0)
	for i, fe := range f.frontends[1:] {
		fe.capacityPerS = 12_000
		for at := time.Duration(i) * 25 * ms; at < 10*time.Second; at += 50 * ms {
			f.after(at, func() { fe.frozenUntil = f.now + 4*ms })
		}
	}
	quiet := f.warmUp(peakPerS)
	f.wantBetween("the share of extra messages", quiet.extra(), 0, 0.015)
	f.loss = 0.01
	f.run(time.Second)
	lossy := f.run(2 * time.Second)
	f.wantAtMost("the p99", lossy.p99(), quiet.p99()+4*ms)
	f.wantBetween("the share of extra messages", lossy.extra(), 0, maxExtra)
}

// The pacer takes some rounds to drain a queue. Meanwhile gateways must not take the queue for a
// long path, which would earn them more batches in flight.
func TestASuddenQueueAtAPacingFrontendIsNotFed(t *testing.T) {
	onEachNetwork(t, 0, func(_ *testing.T, f *fleet) { f.meetSuddenQueue() })
}

// In these seeds gateways once took the queue for silence, and sent each batch twice.
func TestASuddenQueueIsNotTakenForSilence(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 5, 10} {
		newSeededFleet(t, 0, seed).meetSuddenQueue()
	}
}

func (f *fleet) meetSuddenQueue() {
	quiet := f.warmUp(peakPerS)
	for _, fe := range f.frontends {
		fe.service = 400 * time.Microsecond
		fe.capacityPerS = 2300
	}
	// One batch from each gateway, all at one frontend, is the longest queue that is fair.
	oneRound := gateways * 400 * time.Microsecond
	f.wantAtMost("the stall", f.run(time.Second).worst(), 3*oneRound+quiet.worst())
	for range 10 {
		p := f.run(300 * ms)
		f.wantAtMost("the p99", p.p99(), oneRound+quiet.p99())
		f.wantBetween("the share of extra messages", p.extra(), 0, maxExtra)
	}
}

func TestAGatewayWithNoFrontendLeftCallsEveryMemberThatItHasHeardOf(t *testing.T) {
	t.Parallel()
	for name, led := range map[string]bool{"with a leader": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4)
			f.frontends[0].listing.Leader = led
			for _, fe := range f.relays() {
				fe.listing.Member = true
			}
			for _, fe := range f.frontends[1:] {
				fe.listing.Down = true
				fe.unreachable = true
			}
			f.start(1, 100)
			f.run(3 * time.Second)
			last := f.frontends[6]
			last.unreachable = false
			f.frontends[0].unreachable = true
			f.run(3 * time.Second)
			f.wantBetween("the last member's share", f.run(time.Second).share(last), 0.9, 1)
		})
	}
}

// A session that ended in the middle of a round of retries once made a gateway skip another.
func TestNoFrontendMissesItsTurnWhenASessionEnds(t *testing.T) {
	onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
		f.warmUp(peakPerS)
		for _, fe := range f.frontends[1:] {
			fe.unreachable = true
		}
		for i, c := range f.gateways {
			f.after(20*ms+time.Duration(i)*ms, func() {
				for _, to := range c.called {
					if to.Addr == "member1" {
						c.core.Down(f.now, to)
					}
				}
			})
		}
		f.wantAtMost("the stall", f.run(time.Second).worst(), maxStall)
	})
}

// Jitter keeps the path from looking steady, and the frontends pace their gateways a little.
// Neither is a reason to wait for one answer from another zone before asking again.
func TestAFarLeaderCostsOneRoundTripOnANoisyNetworkToo(t *testing.T) {
	onEachNetwork(t, 6, func(t *testing.T, f *fleet) {
		for _, fe := range f.frontends {
			fe.listing.Interval = ms / 4
		}
		oneZone := f.warmUp(peakPerS)
		f.zoneGap = 10 * ms
		f.run(5 * time.Second)
		f.wantAtMost("the p99", f.run(2*time.Second).p99(), (f.zoneGap+oneZone.p99())*5/4)
	})
}

func TestAnOutageCausesNoStormOfHandshakes(t *testing.T) {
	onEachNetwork(t, 24, func(t *testing.T, f *fleet) {
		quiet := f.warmUp(100)
		f.leaderlessUntil = f.now + 5*time.Second
		during := f.run(5500 * ms)
		f.wantBetween("dials for each gateway", float64(during.dials)/gateways, 1, 4)
		f.wantNormal(f.run(2*time.Second), quiet)
	})
}

func TestBusyRelaysKeepTheirGateways(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6)
	f.latency = 2 * ms
	f.warmUp(peakPerS)
	for _, fe := range f.relays() {
		fe.listing.Interval = 18 * ms
	}
	f.run(10 * time.Second)
	f.wantBetween("the members' share", f.run(2*time.Second).share(f.frontends[:3]...), 0, 0.05)
}
