package gateway_test

import (
	"cmp"
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/zone"
)

const ms = time.Millisecond

var seed = flag.Uint64("seed", 1, "the seed of every simulated fleet")

// fleet runs many real gateways against a model of the frontends, in simulated time. It shows what
// one gateway cannot: herding, oscillation, and the load that retries add. Package groupsim runs
// one gateway against real members.
type fleet struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events events

	frontends []*frontend
	gateways  []*client
	// A packet takes latency, an exponential draw of jitter, and zoneGap/2 between zones.
	latency, jitter, zoneGap time.Duration
	loss                     float64
	// unread is how long each answer lies in its gateway's socket.
	unread time.Duration
	// namesZones tells the gateways their own zones, and those of the frontends.
	namesZones bool
	// size is what the members report. Zero makes them members of release 0.1.1.
	size gateway.Fleet
	// deadline, if it is set, is how long a caller waits before it withdraws its request.
	deadline time.Duration
	// leaderlessUntil is when the frontends may answer what they hold.
	leaderlessUntil time.Duration
	// falseListings are added to every roster.
	falseListings []gateway.Listing
	issued        timestamp.Timestamp

	period period
}

// frontend is a queue with one server, and then a poll of the leader.
type frontend struct {
	listing gateway.Listing
	zone    int
	// service is the time that it takes for one message.
	service, busyUntil time.Duration
	// capacityPerS, if it is set, makes it pace its gateways so that they ask no more often.
	capacityPerS int
	// neverPaces marks a frontend of the version before pacing.
	neverPaces bool
	// lingers makes it demand all of its interval as a linger.
	lingers bool
	// pausesEvery, if it is set, makes it demand the longest interval after one batch in so many,
	// and after the next morePauses.
	pausesEvery, morePauses uint64
	// pause, if it is set, is demanded in place of the longest interval.
	pause time.Duration
	// handshake is added to the time that a session takes to open.
	handshake time.Duration
	// delay is added to each round trip from a gateway, and loss applies each way.
	delay time.Duration
	loss  float64
	// It takes nothing in before frozenUntil. An unreachable one gets no packets, and a cutOff one
	// cannot poll.
	frozenUntil         time.Duration
	unreachable, cutOff bool
	// lie changes what the roster says about it, and censor changes the rosters that it passes on.
	lie             func(*gateway.Listing)
	censor          func([]gateway.Listing) []gateway.Listing
	answered, asked int
}

// client is a gateway's owner, and its Network. A request is the time at which it was made.
type client struct {
	fleet  *fleet
	core   *gateway.Gateway[time.Duration]
	zone   int
	wakeAt time.Duration
	// called are the frontends that it has ever connected to.
	called []*gateway.Frontend
	// awaited got its last message, unless an answer has come since.
	awaited *gateway.Frontend
	// waiting holds the times of the requests that have no answer yet.
	waiting []time.Duration
}

// period is what happened during one call of run.
type period struct {
	waits []time.Duration
	// served counts the requests that each frontend was first to answer, and load its messages.
	served, load              map[string]int
	batches, extras, moves    int
	dials, messages, byMember int
	// doubts counts what would have a real client suspect its path, and make copies over TCP.
	doubts int
	// repeats counts the messages that followed an unanswered one to the same frontend.
	repeats int
}

// newFleet has three members, of which the first leads. Everything is spread over three zones,
// which are no distance apart until zoneGap is set.
func newFleet(t *testing.T, relays int) *fleet { return newSeededFleet(t, relays, *seed) }

func newSeededFleet(t *testing.T, relays int, seed uint64) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	f.latency = ms / 10
	f.jitter = ms / 20
	for i := range 3 + relays {
		listing := gateway.Listing{Addr: fmt.Sprint("relay", i-3), Cores: 4}
		if i < 3 {
			listing.Addr = fmt.Sprint("member", i)
			listing.Member = true
			listing.Leader = i == 0
		}
		f.frontends = append(f.frontends, &frontend{listing: listing, zone: i % 3})
	}
	f.announce()
	f.pace()
	return f
}

func (f *fleet) relays() []*frontend { return f.frontends[3:] }

// start adds gateways, each with Poisson arrivals. One in ten is five times as busy as the others.
func (f *fleet) start(gateways int, meanPerS float64) {
	for i := range gateways {
		c := &client{fleet: f, zone: i % 3}
		c.core = gateway.New[time.Duration](gateway.Config{
			Network:    c,
			Seeds:      []string{"member0", "member1", "member2"},
			Zone:       f.zoneName(c.zone),
			RandomSeed: f.random.Uint64(),
		})
		perS := meanPerS / 1.4
		if i%10 == 0 {
			perS *= 5
		}
		f.gateways = append(f.gateways, c)
		f.after(time.Duration(f.random.Int64N(int64(time.Second))), c.review)
		f.after(200*ms, func() { c.request(perS) })
	}
}

func (f *fleet) zoneName(number int) zone.Name {
	if !f.namesZones {
		return ""
	}
	return zone.Name(fmt.Sprint("zone", number))
}

func (f *fleet) announce() {
	for _, fe := range f.frontends {
		fe.listing.Messages = 4 * fe.answered
		fe.answered = 0
	}
	f.after(250*ms, f.announce)
}

// pace stands in for the frontends' pacers, with an integral controller.
func (f *fleet) pace() {
	const every = 20 * ms
	for _, fe := range f.frontends {
		if fe.capacityPerS > 0 {
			load := float64(fe.asked) / every.Seconds() / float64(fe.capacityPerS)
			interval := float64(fe.listing.Interval+ms) * (1 + (min(load, 2)-1)/4)
			fe.listing.Interval = max(time.Duration(interval)-ms, 0)
		}
		fe.asked = 0
	}
	f.after(every, f.pace)
}

func (f *fleet) roster(from *frontend) (listings []gateway.Listing) {
	for _, fe := range f.frontends {
		listing := fe.listing
		listing.Zone = f.zoneName(fe.zone)
		if fe.lie != nil {
			fe.lie(&listing)
		}
		if !fe.cutOff {
			listings = append(listings, listing)
		}
	}
	listings = append(listings, f.falseListings...)
	if from.censor != nil {
		return from.censor(listings)
	}
	return listings
}

func (f *fleet) find(addr string) *frontend {
	for _, fe := range f.frontends {
		if fe.listing.Addr == addr {
			return fe
		}
	}
	return nil
}

func (f *fleet) hop(fromZone, toZone int) time.Duration {
	d := f.latency + time.Duration(f.random.ExpFloat64()*float64(f.jitter))
	if fromZone != toZone {
		d += f.zoneGap / 2
	}
	return d
}

// pollTime is a round trip to the leader, or to a second member if that takes longer.
func (f *fleet) pollTime() time.Duration { return f.hop(0, 0) + f.hop(0, 0) + f.zoneGap }

func (f *fleet) send(c *client, fe *frontend, arrive func()) {
	if !fe.unreachable && f.random.Float64() >= f.loss+fe.loss {
		f.after(f.hop(c.zone, fe.zone)+fe.delay/2, arrive)
	}
}

func (c *client) Connect(to *gateway.Frontend) {
	f := c.fleet
	session := new(int)
	to.Session = session
	c.called = append(c.called, to)
	f.period.dials++
	var attempt func()
	attempt = func() {
		fe := f.find(to.Addr)
		if to.Session != session {
			return
		}
		if fe == nil || fe.unreachable {
			c.core.Down(f.now, to)
			f.after(time.Second, attempt)
		} else {
			c.core.Up(to)
			c.takeRoster(to, fe)
		}
		c.tick()
	}
	handshake := 5*ms + time.Duration(f.random.Int64N(int64(ms)))
	if fe := f.find(to.Addr); fe != nil {
		handshake += fe.handshake
	}
	f.after(handshake, attempt)
}

func (c *client) takeRoster(from *gateway.Frontend, fe *frontend) {
	f := c.fleet
	c.core.TakeRoster(f.now, f.roster(fe))
	if fe.listing.Member {
		c.core.TakeFleetSize(f.now, from, uint64(f.size))
	}
}

func (c *client) Disconnect(to *gateway.Frontend) { to.Session = nil }

func (c *client) SuspectLoss(*gateway.Frontend, time.Duration) { c.fleet.period.doubts++ }

func (c *client) Check(to *gateway.Frontend) {
	f := c.fleet
	fe := f.find(to.Addr)
	if !fe.unreachable && !fe.cutOff && fe.frozenUntil < f.now {
		f.after(ms, func() { c.takeRoster(to, fe) })
	}
}

func (c *client) Ask(to *gateway.Frontend, q batch.Batch) {
	f := c.fleet
	fe := f.find(to.Addr)
	session := to.Session
	f.period.messages++
	f.period.load[to.Addr]++
	if to == c.awaited {
		f.period.repeats++
	}
	c.awaited = to
	if q.Retries > 0 {
		f.period.doubts++
	}
	if fe.listing.Member {
		f.period.byMember++
	}
	f.send(c, fe, func() {
		if fe.cutOff {
			return
		}
		fe.asked++
		fe.busyUntil = max(fe.busyUntil, fe.frozenUntil, f.now) + fe.service
		held := max(fe.busyUntil, f.leaderlessUntil) + f.pollTime() - f.now
		f.after(held, func() {
			fe.answered++
			f.issued += timestamp.Timestamp(q.Count)
			answer := gateway.Answer{Serial: q.Serial, Last: f.issued, Held: held}
			answer.Interval = fe.listing.Interval
			if fe.pausesEvery > 0 && q.Serial%fe.pausesEvery <= fe.morePauses {
				answer.Interval = cmp.Or(fe.pause, fastlane.MaxInterval)
			}
			answer.Unread = f.unread
			read := func() {
				if to.Session == session {
					c.receive(to, answer)
				}
			}
			if f.unread == 0 {
				f.send(c, fe, read)
			} else {
				f.send(c, fe, func() { f.after(f.unread, read) })
			}
		})
	})
}

func (c *client) receive(from *gateway.Frontend, answer gateway.Answer) {
	f := c.fleet
	c.awaited = nil
	outcome := c.core.Answer(f.now, from, answer, func(made *time.Duration, _ timestamp.Timestamp) {
		f.period.waits = append(f.period.waits, f.now-*made)
		f.period.served[from.Addr]++
		i := slices.Index(c.waiting, *made)
		c.waiting = slices.Delete(c.waiting, i, i+1)
	})
	if outcome.WentBack {
		f.t.Fatal("time went back")
	}
	if !f.find(from.Addr).neverPaces {
		c.core.Pace(from, answer.Interval)
		if f.find(from.Addr).lingers {
			c.core.Linger(from, answer.Interval)
		}
	}
	c.tick()
}

func (c *client) request(perS float64) {
	f := c.fleet
	made := f.now
	position, _ := c.core.Add(made, made)
	c.waiting = append(c.waiting, made)
	if f.deadline > 0 {
		f.after(f.deadline, func() {
			if c.core.Remove(position) {
				i := slices.Index(c.waiting, made)
				c.waiting = slices.Delete(c.waiting, i, i+1)
				c.tick()
			}
		})
	}
	c.tick()
	f.after(time.Duration(f.random.ExpFloat64()/perS*float64(time.Second)), func() {
		c.request(perS)
	})
}

func (c *client) review() {
	c.core.Review(c.fleet.now)
	c.fleet.after(gateway.ReviewEvery, c.review)
}

func (c *client) tick() {
	f := c.fleet
	at, mustWake := c.core.Tick(f.now)
	if mustWake && (c.wakeAt <= f.now || at < c.wakeAt) {
		c.wakeAt = at
		f.after(at-f.now, c.tick)
	}
}

// run lets time pass. Requests that still wait at the end count with their wait so far.
func (f *fleet) run(d time.Duration) period {
	f.period = period{served: map[string]int{}, load: map[string]int{}}
	f.addStats(-1)
	end := f.now + d
	for f.events[0].at <= end {
		e := heap.Pop(&f.events).(event)
		f.now = e.at
		e.do()
	}
	f.now = end
	f.addStats(1)
	for _, c := range f.gateways {
		for _, made := range c.waiting {
			f.period.waits = append(f.period.waits, f.now-made)
		}
	}
	slices.Sort(f.period.waits)
	f.t.Logf("until %v: %v", f.now, f.period)
	return f.period
}

func (f *fleet) addStats(sign int) {
	for _, c := range f.gateways {
		stats := c.core.Stats()
		f.period.batches += sign * int(stats.Batches)
		f.period.extras += sign * int(stats.Retries+stats.Races)
		f.period.moves += sign * int(stats.Moves)
	}
}

func (p period) p99() time.Duration   { return p.waits[len(p.waits)*99/100] }
func (p period) worst() time.Duration { return p.waits[len(p.waits)-1] }

// extra is the share that retries and races add to the messages.
func (p period) extra() float64 { return float64(p.extras) / float64(max(p.batches, 1)) }

func (p period) share(frontends ...*frontend) float64 {
	served := 0
	for _, fe := range frontends {
		served += p.served[fe.listing.Addr]
	}
	return float64(served) / float64(len(p.waits))
}

func (p period) String() string {
	const unit = 10 * time.Microsecond
	return fmt.Sprintf(
		"p99 %v, worst %v, %d messages (%.1f%% extra, %d to members), %d moves, %d dials",
		p.p99().Round(unit), p.worst().Round(unit), p.messages, 100*p.extra(), p.byMember,
		p.moves, p.dials)
}

func (f *fleet) after(d time.Duration, do func()) { heap.Push(&f.events, event{f.now + d, do}) }

type event struct {
	at time.Duration
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
