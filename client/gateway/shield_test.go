package gateway_test

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

// The simulated gateways are a sample of a fleet of targetFleet.
const (
	targetFleet = gateway.Fleet(10_000)
	sampled     = 300
)

// newLargeFleet has run for some seconds, in three zones, on a network like the real machines'.
func newLargeFleet(t *testing.T, relays int) (f *fleet, quiet period) {
	t.Parallel()
	f = newFleet(t, relays)
	f.size = targetFleet
	f.namesZones = true
	f.latency = 2 * ms
	f.jitter = ms
	f.start(sampled, 50)
	f.run(4 * time.Second)
	return f, f.run(2 * time.Second)
}

// membersLoad is the messages that the whole fleet would have sent them.
func (p period) membersLoad() float64 { return float64(p.byMember*int(targetFleet)) / sampled }

// runShielded lets time pass, and checks in each quarter of a second that the whole fleet would
// have sent the members no more than its turns, with room for chance.
func (f *fleet) runShielded(d time.Duration) (stall time.Duration) {
	f.t.Helper()
	const step = 250 * ms
	for range d / step {
		p := f.run(step)
		perS := p.membersLoad() / step.Seconds()
		f.wantBetween("the members' messages a second", perS, 0, 15_000)
		stall = max(stall, p.worst())
	}
	return stall
}

func (f *fleet) wantMembersLeftAlone(d time.Duration) period {
	f.t.Helper()
	p := f.run(d)
	f.wantBetween("the members' messages", float64(p.byMember), 0, 0)
	return p
}

func TestALargeFleetSendsTheMembersNothingWhileSomeRelaysServe(t *testing.T) {
	for name, strike := range map[string]func(*fleet, *frontend){
		"no fault":    func(*fleet, *frontend) {},
		"long pauses": func(_ *fleet, fe *frontend) { fe.listing.Interval = 40 * ms },
		"an election": func(f *fleet, _ *frontend) { f.leaderlessUntil = f.now + 60*ms },
		"a zone freezes and returns": func(f *fleet, fe *frontend) {
			if fe.zone == 1 {
				fe.frozenUntil = f.now + 3*time.Second
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLargeFleet(t, 12)
			for _, fe := range f.relays() {
				strike(f, fe)
			}
			f.wantAtMost("the stall", f.wantMembersLeftAlone(6*time.Second).worst(), maxStall)
		})
	}
}

func TestALargeFleetOnlyProbesTheMembersInAnOutage(t *testing.T) {
	f, quiet := newLargeFleet(t, 12)
	for range 2 {
		f.leaderlessUntil = f.now + 5*time.Second
		for _, fe := range f.relays() { // They need a moment to reach the members again.
			fe.frozenUntil = f.leaderlessUntil + 1500*ms
		}
		f.runShielded(7 * time.Second)
	}
	f.wantMembersLeftAlone(8 * time.Second)
	f.wantNormal(f.wantMembersLeftAlone(time.Second), quiet)
}

func TestALargeFleetProbesEverLessInALongOutage(t *testing.T) {
	f, _ := newLargeFleet(t, 12)
	f.leaderlessUntil = f.now + time.Minute
	f.run(12 * time.Second)
	perS := f.run(8*time.Second).membersLoad() / 8
	f.wantBetween("the members' messages a second", perS, 1000, 1600)
}

func TestALargeFleetStartsAtTheRelaysEvenIfThoseAreSlowToConnect(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 12)
	f.size = targetFleet
	for _, fe := range f.relays() {
		fe.handshake = 900 * ms
	}
	f.start(sampled, 50)
	p := f.run(2 * time.Second)
	f.wantBetween("the members' messages from each gateway", float64(p.byMember)/sampled, 0, 2)
	f.wantAtMost("the stall", p.worst(), time.Second)
}

func TestALargeFleetFallsBackOnTheMembersAndReturns(t *testing.T) {
	for name, strike := range map[string]func(*frontend){
		"silent":  func(fe *frontend) { fe.unreachable = true },
		"cut off": func(fe *frontend) { fe.cutOff = true },
		"slow, and lying": func(fe *frontend) {
			fe.delay = 3 * time.Second
			fe.censor = func(listings []gateway.Listing) []gateway.Listing {
				listings[3].Leader = true
				return listings[3:]
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, quiet := newLargeFleet(t, 12)
			for _, fe := range f.relays() {
				strike(fe)
			}
			turn := targetFleet.TurnGap()
			stall := max(f.runShielded(2*turn), f.run(3*turn).worst())
			f.wantAtMost("the stall", stall, turn+2*maxStall)
			fallen := f.run(time.Second)
			f.wantAtMost("the p99", fallen.p99(), turn/10+quiet.p99())
			f.wantBetween("the members' messages a second", fallen.membersLoad(), 0, 60_000)
			for _, fe := range f.relays() {
				*fe = frontend{listing: fe.listing, zone: fe.zone}
			}
			f.run(8 * time.Second)
			f.wantMembersLeftAlone(time.Second)
		})
	}
}

func TestALargeFleetWithShortDeadlinesFallsBackToo(t *testing.T) {
	for _, deadline := range []time.Duration{20 * ms, 90 * ms} {
		t.Run(deadline.String(), func(t *testing.T) {
			f, quiet := newLargeFleet(t, 12)
			f.deadline = deadline
			for _, fe := range f.relays() {
				fe.unreachable = true
			}
			turn := targetFleet.TurnGap()
			f.runShielded(2 * turn)
			f.run(4 * turn)
			fallen := f.run(2 * time.Second)
			served := 0
			for _, member := range f.frontends[:3] {
				served += fallen.served[member.listing.Addr]
			}
			// A gateway that has fallen back sends a batch every 200 ms.
			inTime := float64(deadline) / float64(turn/10)
			share := float64(served) / float64(len(quiet.waits))
			f.wantBetween("the share of the requests served", share, inTime/2, 1.1)
			f.wantBetween("the members' messages a second", fallen.membersLoad()/2, 0, 60_000)
		})
	}
}

// The members' queue delays the relays' polls as much as the batches that cause it.
func TestALargeFleetLeavesMembersThatItHasMadeSlow(t *testing.T) {
	f, _ := newLargeFleet(t, 12)
	for _, fe := range f.relays() {
		fe.cutOff = true
	}
	f.run(7 * time.Second)
	for _, fe := range f.frontends {
		fe.cutOff = false
		fe.delay = 150 * ms
	}
	f.run(8 * time.Second)
	f.wantBetween("the members' share", f.run(time.Second).share(f.frontends[:3]...), 0, 0.01)
}

func TestARosterThatBrieflyLacksTheRelaysLeavesTheMembersShielded(t *testing.T) {
	f, _ := newLargeFleet(t, 12)
	for _, fe := range f.frontends {
		fe.censor = func(listings []gateway.Listing) []gateway.Listing { return listings[:3] }
	}
	f.size = 1
	f.wantMembersLeftAlone(20 * time.Second)
}

func TestALargeFleetWithoutRelaysRetriesSeldomInAnOutage(t *testing.T) {
	f, quiet := newLargeFleet(t, 0)
	f.leaderlessUntil = f.now + 10*time.Second
	f.run(5 * time.Second)
	perS := float64(f.run(5*time.Second).messages) / 5 / sampled
	f.wantBetween("a gateway's retries a second", perS, 0.5, 1.2)
	f.run(10 * time.Second)
	f.wantNormal(f.run(time.Second), quiet)
}

func TestASmallFleetLosesNothingByItsCount(t *testing.T) {
	onEachNetwork(t, 5, func(t *testing.T, f *fleet) {
		f.size = gateway.LargeFleet - 1
		quiet := f.warmUp(peakPerS)
		for _, fe := range f.relays() {
			fe.cutOff = true
		}
		f.rideOut(quiet, maxStall)
	})
}
