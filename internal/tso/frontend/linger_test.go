package frontend

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
)

// burstyFleet is a ninth of the target's load, with its skew and bursts, on a ninth of its cores.
func burstyFleet() *fleet {
	f := busyFleet()
	f.lingeringTenths = 10
	f.service = 11550 * time.Nanosecond
	f.isUneven = true
	f.active = func(time.Duration) int { return 1111 }
	f.perS = func(now time.Duration) float64 {
		if now%(250*time.Millisecond) < 50*time.Millisecond {
			return 395_000
		}
		return 131_666
	}
	return f
}

// withFlood triples a fleet's requests between two moments.
func withFlood(f *fleet, from, to time.Duration) {
	usual := f.perS
	f.perS = func(now time.Duration) float64 {
		if now >= from && now < to {
			return 3 * usual(now)
		}
		return usual(now)
	}
}

func TestLingeringShortensTheLongestWaits(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		name   string
		change func(*fleet)
		// most is the p99 from the fourth second to the sixth, as a share of that with no linger.
		// If it is 1, the median must not rise either.
		most float64
	}{
		{"at the target", func(*fleet) {}, 0.75},
		{"on 4 cores of 10", func(f *fleet) { f.service = f.service * 10 / 4 }, 0.85},
		{"on 20 cores", func(f *fleet) { f.service /= 2 }, 0.85},
		{"with half the capacity that it seems to have", func(f *fleet) {
			f.measuredService = f.service / 2
		}, 0.85},
		{"with an even load", func(f *fleet) {
			f.isUneven = false
			f.active = func(time.Duration) int { return 278 }
			f.perS = func(time.Duration) float64 { return 166_666 }
		}, 0.85},
		{"with stalls", func(f *fleet) {
			random := rand.New(rand.NewPCG(7, 8))
			for at := s / 50; at < 6*s; at += time.Duration(random.ExpFloat64() * 20e6) {
				stall := time.Duration(random.ExpFloat64() * 1e6)
				f.at(at, func() { f.busyUntil = max(f.busyUntil, f.now) + stall })
			}
		}, 0.85},
		{"in a flood", func(f *fleet) { withFlood(f, 3*s, 6*s) }, 0.95},
		{"a second after a flood", func(f *fleet) { withFlood(f, s, 3*s) }, 0.85},
		{"with a tenth of older gateways", func(f *fleet) {
			f.lingeringTenths = min(f.lingeringTenths, 9)
		}, 0.8},
		{"with mostly older gateways, nothing changes", func(f *fleet) {
			f.lingeringTenths = min(f.lingeringTenths, 2)
		}, 1},
		{"off peak, nothing changes", func(f *fleet) { f.service /= 5 }, 1},
		{"two seconds after the peak, nothing is left", func(f *fleet) {
			f.at(2*s, func() { f.service /= 5 })
		}, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var medians, p99s []time.Duration
			for _, tenths := range []int{0, 10} {
				f := burstyFleet()
				f.lingeringTenths = tenths
				c.change(f)
				p99s = append(p99s, f.p99(4*s, 6*s))
				medians = append(medians, f.waits[len(f.waits)/2])
				t.Logf("with a linger of %v, the median is %v, and the p99 %v",
					f.pacer.lingerFor(&f.tenant), f.waits[len(f.waits)/2], p99s[len(p99s)-1])
			}
			if share := float64(p99s[1]) / float64(p99s[0]); share > c.most {
				t.Errorf("the p99 is %.2f of that with no linger, and not %.2f", share, c.most)
			}
			if c.most == 1 && medians[1] > medians[0] {
				t.Error("the median has risen")
			}
		})
	}
}

func TestAFloodsLingerIsSoonDropped(t *testing.T) {
	t.Parallel()
	const s = time.Second
	f := burstyFleet()
	withFlood(f, s, 2*s)
	var before, after time.Duration
	f.at(s, func() { before = f.pacer.lingerFor(&f.tenant) })
	f.at(3*s+s/2, func() { after = f.pacer.lingerFor(&f.tenant) })
	f.p99(0, 3*s+s/2)
	if before == 0 || after > before+before/4 {
		t.Errorf("the linger was %v, and is %v a second after a flood", before, after)
	}
}

// Whatever the fleet, the bursts must fit under the linger alone, and must not leave much room.
func TestTheLingerSettlesWhereTheBurstsJustFit(t *testing.T) {
	for name, power := range map[string]float64{"quiet": 0.25, "uneven": 0.5, "busy": 1} {
		const right = 5 * time.Millisecond
		var tracker lingerTracker
		for now := time.Duration(0); now < 8*time.Second; now += 2 * time.Millisecond {
			linger := tracker.linger
			load := math.Pow(float64(right+minRound)/float64(linger+minRound), power)
			load *= 1 - maxRoom
			if now%(250*time.Millisecond) >= 50*time.Millisecond {
				load /= 2
			}
			r := round{length: 2 * time.Millisecond, interval: linger, load: min(load, 1)}
			if load > 1 {
				r.interval += 2 * time.Millisecond
			}
			tracker.step(r)
			if now > 4*time.Second && (linger-right).Abs() > right/5 {
				t.Fatalf("after %v, a %s fleet lingers for %v, not %v", now, name, linger, right)
			}
		}
	}
}

func TestAStallLeavesNoLongLingerBehind(t *testing.T) {
	tracker := lingerTracker{linger: 4 * time.Millisecond}
	for i := range tracker.needs {
		tracker.needs[i] = tracker.linger
	}
	var linger time.Duration
	for range 3 {
		linger = tracker.step(round{
			length: 30 * time.Millisecond, interval: 30 * time.Millisecond, load: 1,
		})
	}
	if linger > 6*time.Millisecond {
		t.Errorf("three long rounds raised the linger from 4 ms to %v", linger)
	}
}

// A liar sends nearly all the messages until its linger is long, and then pauses.
func TestOthersNeverLingerForALiar(t *testing.T) {
	var p pacer
	liar := &tenant{bucket: 1}
	honest := &tenant{bucket: 2}
	p.setCapacity(1, 33*time.Microsecond)
	var longest time.Duration
	for now := time.Millisecond; now < 4*time.Second; now += time.Millisecond {
		var own reports
		p.note(&own, honest, 0, 0)
		own.noteLingering(honest, true)
		for i := 0; i < 30 && now < 2*time.Second; i++ {
			p.note(&own, liar, time.Second, 0)
			own.noteLingering(liar, true)
		}
		p.collect(now, &own)
		longest = max(longest, p.lingerFor(liar))
		if linger := p.lingerFor(honest); linger > 0 {
			t.Fatalf("after %v without a queue, an honest identity lingers for %v", now, linger)
		}
	}
	if longest < 10*time.Millisecond {
		t.Errorf("the lies have raised the linger only to %v", longest)
	}
}

func TestOnlyAFullBatchThatCouldLingerMayComeEarly(t *testing.T) {
	const ms = time.Millisecond
	var p pacer
	p.linger.Store(int64(4 * ms))
	p.interval.Store(int64(5 * ms))
	for _, c := range []struct {
		canLinger bool
		count     uint32
		want      time.Duration
	}{{true, batch.Plenty, ms}, {true, batch.Plenty - 1, 5 * ms}, {false, batch.Plenty, 5 * ms}} {
		s := &session{Session: &fastlane.Session{WantsLingering: c.canLinger}, tenant: new(tenant)}
		if gap := p.leastGap(s, c.count); gap != c.want {
			t.Errorf("%+v must leave %v", c, gap)
		}
	}
}

// A gateway's batches are now full and now not. Its interval barely exceeds the linger.
func TestAnObedientGatewaysFullBatchesAreServedAtOnce(t *testing.T) {
	const linger = 5 * time.Millisecond
	l := &loop{frontend: new(Frontend), queue: batch.New[requester](policy)}
	l.frontend.pacer.linger.Store(int64(linger))
	l.frontend.pacer.interval.Store(int64(linger + linger/100))
	s := &session{Session: &fastlane.Session{WantsLingering: true}, tenant: new(tenant)}
	for range 100 {
		for _, count := range []uint32{batch.Plenty - 1, batch.Plenty, batch.Plenty} {
			l.now += linger + linger/100
			if count == batch.Plenty {
				l.now -= linger * 3 / 4
			}
			m := message{requester{session: s, arrivedAt: l.now}, fastlane.Ask, count, nil}
			if isKept := l.triage(&m); !isKept || l.early.waiting > 0 {
				t.Fatalf("after %v, a batch of %d was held or dropped", l.now, count)
			}
		}
	}
}
