package frontend

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// fleet simulates gateways, with their real queues and path measurements, in front of a frontend
// that has the real pacer and takes a fixed time for each message. Time is simulated too.
type fleet struct {
	// perS is the requests a second at a moment, and active how many gateways share them.
	perS   func(now time.Duration) float64
	active func(now time.Duration) int
	// path is the time that one datagram takes.
	path    func(now time.Duration) time.Duration
	unpaced bool
	// hidden puts the queue where the frontend cannot see it, as in a network card.
	hidden bool
	// service, if set, replaces simulatedService. With isUneven, requests follow Zipf's law.
	service  time.Duration
	isUneven bool
	// measuredService, if set, is what the frontend takes its service time for.
	measuredService time.Duration
	// The first others of the gateways have a second identity.
	others int
	// lingeringTenths of the gateways can linger.
	lingeringTenths int

	now, busyUntil time.Duration
	timers         timers
	pacer          pacer
	reports        reports
	tenant         tenant
	gateways       map[int]*simulatedGateway
	measureFrom    time.Duration
	waits          []time.Duration
}

const (
	simulatedService = 8 * time.Microsecond
	// simulatedRound is how long the frontend takes to answer each of 600 gateways once.
	simulatedRound = 600 * simulatedService
)

type simulatedGateway struct {
	queue   *batch.Queue[time.Duration]
	path    fastlane.Path
	wakeAt  time.Duration
	askedAt time.Duration
	tenant  *tenant
	lingers bool
}

type timer struct {
	at time.Duration
	do func()
}

type timers []timer

func (e timers) Len() int           { return len(e) }
func (e timers) Less(i, j int) bool { return e[i].at < e[j].at }
func (e timers) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *timers) Push(x any)        { *e = append(*e, x.(timer)) }
func (e *timers) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (f *fleet) at(at time.Duration, do func()) { heap.Push(&f.timers, timer{at, do}) }

// busyFleet asks for three times as many timestamps as the frontend can answer messages.
func busyFleet() *fleet {
	return &fleet{
		perS:   func(time.Duration) float64 { return 360_000 },
		active: func(time.Duration) int { return 600 },
		path:   func(time.Duration) time.Duration { return 50 * time.Microsecond },
	}
}

// p99 runs the simulation, and measures the requests that arrive between two moments.
func (f *fleet) p99(from, to time.Duration) time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	f.gateways = map[int]*simulatedGateway{}
	f.measureFrom = from
	var arrive func()
	arrive = func() {
		i := random.IntN(f.active(f.now))
		if f.isUneven {
			i = int(math.Pow(float64(f.active(f.now)), random.Float64()))
		}
		g := f.gateway(i)
		g.queue.Add(f.now, 1, f.now)
		f.ask(g)
		gap := time.Duration(random.ExpFloat64() / f.perS(f.now) * float64(time.Second))
		if f.now+gap < to {
			f.at(f.now+gap, arrive)
		}
	}
	f.at(time.Millisecond, arrive)
	for len(f.timers) > 0 {
		next := heap.Pop(&f.timers).(timer)
		f.now = next.at
		next.do()
	}
	slices.Sort(f.waits)
	return f.waits[len(f.waits)*99/100]
}

func (f *fleet) gateway(i int) *simulatedGateway {
	if f.gateways[i] == nil {
		neverRetry := batch.Policy{
			Capacity: 1 << 10, InFlight: 1, Stride: time.Hour,
			MinRetry: time.Hour, MaxRetry: time.Hour, Backoff: 1,
		}
		f.gateways[i] = &simulatedGateway{queue: batch.New[time.Duration](neverRetry)}
		f.gateways[i].tenant = &f.tenant
		f.gateways[i].lingers = i%10 < f.lingeringTenths
		if i < f.others {
			f.gateways[i].tenant = &tenant{bucket: 1}
		}
	}
	return f.gateways[i]
}

func (f *fleet) ask(g *simulatedGateway) {
	if sent, ok := g.queue.Next(f.now); ok {
		delay := g.path.Report()
		g.askedAt = f.now
		f.at(f.now+f.path(f.now), func() {
			f.busyUntil = max(f.busyUntil, f.now) + cmp.Or(f.service, simulatedService)
			inSocket := f.busyUntil - f.now
			if f.hidden || inSocket < udp.Burst*simulatedService {
				inSocket = 0
			}
			f.at(f.busyUntil, func() { f.serve(g, sent.Serial, delay, inSocket) })
		})
	}
	wakeAt, ok := g.queue.WakeAt()
	if ok && wakeAt != g.wakeAt && wakeAt-f.now < time.Second {
		g.wakeAt = wakeAt
		f.at(wakeAt, func() { f.ask(g) })
	}
}

func (f *fleet) serve(g *simulatedGateway, serial uint64, delay, inSocket time.Duration) {
	if !f.unpaced {
		f.pacer.setCapacity(1, cmp.Or(f.measuredService, f.service, simulatedService))
		f.pacer.note(&f.reports, g.tenant, delay, inSocket)
		f.reports.noteLingering(g.tenant, g.lingers)
		f.pacer.collect(f.now, &f.reports)
	}
	reply := fastlane.Reply{Interval: f.pacer.intervalFor(g.tenant)}
	if g.lingers {
		reply.Linger = f.pacer.lingerFor(g.tenant)
	}
	f.at(f.now+f.path(f.now), func() {
		g.path.Measure(f.now, f.now-g.askedAt, reply.Interval)
		g.queue.Pace(g.path.Gap(reply))
		g.queue.Linger(reply.Linger)
		g.queue.Answer(f.now, serial, 1<<40, func(arrivedAt *time.Duration, _ timestamp.Timestamp) {
			if *arrivedAt >= f.measureFrom {
				f.waits = append(f.waits, f.now-*arrivedAt)
			}
		})
		f.ask(g)
	})
}

// switchAt is one value before a moment, and another from then on.
func switchAt[T any](moment time.Duration, before, after T) func(time.Duration) T {
	return func(now time.Duration) T {
		if now < moment {
			return before
		}
		return after
	}
}

func TestABusyFrontendKeepsCallersForAboutOneRound(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		change      func(*fleet)
		from, to    time.Duration
		least, most float64 // The p99, in rounds of 600 gateways.
	}{
		{"unpaced, it is two", func(f *fleet) { f.unpaced = true }, 100 * ms, 300 * ms, 1.8, 2.1},
		{"from the start", func(*fleet) {}, 50 * ms, 600 * ms, 0, 1.25},
		{"with the queue in the network", func(f *fleet) {
			f.hidden = true
			f.perS = switchAt(100*ms, 60_000., 360_000.)
		}, 200 * ms, 600 * ms, 0, 1.4},
		{"after another frontend has died", func(f *fleet) {
			f.perS = switchAt(200*ms, 360_000., 720_000.)
			f.active = switchAt(200*ms, 600, 1200)
		}, 300 * ms, 600 * ms, 0, 2 * 1.25},
		{"just after the path has become 10 ms longer, which alone makes 4.2", func(f *fleet) {
			f.perS = func(time.Duration) float64 { return 100_000 }
			f.path = switchAt(200*ms, 50*time.Microsecond, 5*ms)
		}, 200 * ms, 1000 * ms, 0, 6.5},
		{"after the load has fallen", func(f *fleet) {
			f.perS = switchAt(200*ms, 360_000., 60_000.)
		}, 400 * ms, 600 * ms, 0, 0.1},
		{"after the frontend has paused", func(f *fleet) {
			f.at(200*ms, func() { f.busyUntil += 30 * ms })
		}, 240 * ms, 400 * ms, 0, 1.4},
		{"with two identities", func(f *fleet) { f.others = 240 }, 200 * ms, 600 * ms, 0, 1.25},
		{"with eight times the gateways", func(f *fleet) {
			f.active = func(time.Duration) int { return 4800 }
		}, 400 * ms, 900 * ms, 0, 8 * 1.25},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := busyFleet()
			c.change(f)
			rounds := float64(f.p99(c.from, c.to)) / float64(simulatedRound)
			t.Logf("the p99 is %.2f rounds", rounds)
			if rounds < c.least || rounds > c.most {
				t.Errorf("it should be between %.2f and %.2f", c.least, c.most)
			}
		})
	}
}

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	t.Parallel()
	p99 := func(unpaced bool) time.Duration {
		random := rand.New(rand.NewPCG(3, 4))
		f := busyFleet()
		f.unpaced = unpaced
		f.perS = func(time.Duration) float64 { return 80_000 }
		f.path = func(time.Duration) time.Duration {
			return time.Duration((0.5 + 0.5*random.ExpFloat64()) * float64(time.Millisecond))
		}
		return f.p99(time.Second, 2*time.Second)
	}
	paced := p99(false)
	unpaced := p99(true)
	t.Logf("the p99 is %v with pacing and %v without", paced, unpaced)
	if paced > unpaced+unpaced/10 {
		t.Error("pacing slows a frontend that is not busy")
	}
}

func TestAnIdentityThatLiesAboutDelaysSlowsOnlyItself(t *testing.T) {
	honest := &tenant{bucket: 0}
	liar := &tenant{bucket: 1}
	for _, liarsPerRound := range []int{10, 150, 10_000} {
		var p pacer
		var own reports
		for round := range time.Duration(500) {
			for range 100 {
				p.note(&own, honest, 0, 0)
			}
			for range liarsPerRound {
				p.note(&own, liar, time.Hour, 0)
			}
			p.collect(round*minRound, &own)
			if interval := p.intervalFor(honest); interval != 0 {
				t.Fatalf("%d lies a round gave the others a pause of %v", liarsPerRound, interval)
			}
		}
		if liarsPerRound == 10_000 && p.intervalFor(liar) == 0 {
			t.Error("an identity that sends nearly all messages, and reports a queue, is not paced")
		}
	}
}

func TestMachinesWhoseDatagramsComeInClumpsAreAllPaced(t *testing.T) {
	var p pacer
	var own reports
	for round := range 200 {
		for range 2000 {
			p.note(&own, &tenant{bucket: uint(round % buckets)}, 0, time.Millisecond)
		}
		p.collect(time.Duration(round)*minRound, &own)
	}
	for bucket := range uint(buckets) {
		if p.intervalFor(&tenant{bucket: bucket}) == 0 {
			t.Errorf("bucket %d is not paced", bucket)
		}
	}
}

func TestAGatewayThatIgnoresItsIntervalGetsNoMoreAnswers(t *testing.T) {
	const interval = 4 * time.Millisecond
	const length = 500 * interval
	// served has a session ask at a steady pace, and counts the batches that are taken at once.
	served := func(every time.Duration) (atOnce, inAll int) {
		l := &loop{frontend: new(Frontend), queue: batch.New[requester](policy)}
		l.frontend.pacer.interval.Store(int64(interval))
		s := &session{tenant: new(tenant)}
		for ; l.now < length; l.now += every {
			m := message{requester{session: s, arrivedAt: l.now}, fastlane.Ask, 1, nil}
			held := l.early.waiting
			if l.triage(&m) {
				inAll++
				atOnce += 1 - (l.early.waiting - held)
			}
			l.serveEarly()
		}
		return atOnce, inAll
	}
	if atOnce, _ := served(interval); atOnce != 500 {
		t.Errorf("of an obedient gateway's 500 batches, only %d were taken at once", atOnce)
	}
	for _, every := range []time.Duration{interval / 2, interval / 100} {
		if atOnce, inAll := served(every); atOnce > 20 || inAll > 600 {
			t.Errorf("asking every %v had %d taken, %d at once", every, inAll, atOnce)
		}
	}
}

func TestAFrontendSaysItIsOverloadedOnlyWhileThatLasts(t *testing.T) {
	var m meter
	var linger time.Duration
	hold := func(interval, length time.Duration) bool {
		for range length / announceEvery {
			m.notePacing(interval, linger)
		}
		return m.overloaded
	}
	if hold(time.Millisecond, time.Minute) || hold(fastlane.MaxInterval, time.Second) {
		t.Error("light pacing, or a short surge, counts as overload")
	}
	if !hold(overloadedInterval, overloadedAfter) || !hold(0, announceEvery) {
		t.Error("lasting overload is not reported steadily")
	}
	if hold(0, overloadedAfter) {
		t.Error("it is still reported after it has passed")
	}
	linger = overloadedInterval + time.Millisecond
	if hold(linger, time.Minute) {
		t.Error("the linger of an ordinary peak counts as overload")
	}
	linger = 2 * overloadedInterval
	if !hold(linger, overloadedAfter) {
		t.Error("the linger of a flood does not count as overload")
	}
}

// This is a third of the target's load, whose bursts take a round of about 8 ms.
func TestAShortBurstIsPacedBeforeItIsOver(t *testing.T) {
	t.Parallel()
	f := busyFleet()
	f.service = 3850 * time.Nanosecond
	f.isUneven = true
	f.active = func(time.Duration) int { return 3333 }
	f.perS = func(now time.Duration) float64 {
		if now%(250*time.Millisecond) < 50*time.Millisecond {
			return 1_185_000
		}
		return 395_000
	}
	p99 := f.p99(250*time.Millisecond, 1250*time.Millisecond)
	t.Logf("the median is %v, and the p99 %v", f.waits[len(f.waits)/2], p99)
	if p99 > 11500*time.Microsecond {
		t.Error("the interval rises too slowly")
	}
}

func TestAnOvershootIsUndoneQuickly(t *testing.T) {
	f := busyFleet()
	const overshootAt = 200 * time.Millisecond
	f.at(overshootAt, func() { f.pacer.interval.Store(int64(80 * time.Millisecond)) })
	p99 := f.p99(overshootAt+400*time.Millisecond, time.Second)
	rounds := float64(p99) / float64(simulatedRound)
	if rounds > 2 {
		t.Errorf("the p99 is still %.1f rounds: the interval takes too long to come down", rounds)
	}
}
