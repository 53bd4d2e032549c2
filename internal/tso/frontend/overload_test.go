package frontend

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/timestamp"
)

// crowd simulates whole gateways, with their hedges and their fallback to TCP, that all begin at
// once on three members whose networks are far too slow for them. The queue is in those networks,
// where only the gateways' reports show it.
type crowd struct {
	fleet
	members  []*slowMember
	listings []gateway.Listing
	last     timestamp.Timestamp
	// jitter delays each answer further.
	jitter func() time.Duration
}

const (
	crowdSize = 2500
	// datagramTime is a network's time for one exchange. Over TCP it is three times as long.
	datagramTime = 48 * time.Microsecond
	// crowdRound is how long two members take to answer every gateway once.
	crowdRound = crowdSize / 2 * datagramTime
	// crowdPath is the round trip without queues, and crowdHeld that of a quorum check.
	crowdPath = 3 * time.Millisecond
	crowdHeld = 5 * time.Millisecond
)

type slowMember struct {
	pacer     pacer
	reports   reports
	busyUntil time.Duration
}

type crowdGateway struct {
	crowd  *crowd
	core   *gateway.Gateway[time.Duration]
	wakeAt time.Duration
}

type crowdSession struct {
	fastlane.Transport
	path   fastlane.Path
	member *slowMember
}

func (g *crowdGateway) Disconnect(*gateway.Frontend) {}

func (g *crowdGateway) Connect(f *gateway.Frontend) {
	c := g.crowd
	session := &crowdSession{member: c.members[f.Addr[0]-'0']}
	session.HeardDatagram()
	f.Session = session
	c.at(c.now+crowdPath, func() {
		g.core.Up(f)
		g.core.TakeRoster(c.now, c.listings)
		g.tick()
	})
}

func (g *crowdGateway) Check(f *gateway.Frontend) {
	f.Session.(*crowdSession).HeardDatagram() // A Ping goes with each check.
	c := g.crowd
	c.at(c.now+crowdPath, func() {
		for i, member := range c.members {
			c.listings[i].Interval = member.pacer.current()
			c.listings[i].Messages = int(member.pacer.perS)
		}
		g.core.TakeRoster(c.now, c.listings)
		g.tick()
	})
}

func (*crowdGateway) SuspectLoss(f *gateway.Frontend, since time.Duration) {
	f.Session.(*crowdSession).SuspectLoss(since)
}

func (g *crowdGateway) Ask(to *gateway.Frontend, q batch.Batch) {
	c := g.crowd
	session := to.Session.(*crowdSession)
	member := session.member
	reported := session.path.Report()
	datagram, connection := session.Route(c.now, q.Retries > 0)
	send := func(cost time.Duration, asDatagram bool) {
		member.busyUntil = max(member.busyUntil, c.now) + cost
		c.at(member.busyUntil, func() {
			member.pacer.note(&member.reports, &c.tenant, reported, 0)
			member.pacer.collect(c.now, &member.reports)
			answer := gateway.Answer{Serial: q.Serial, Held: crowdHeld}
			answer.Interval = member.pacer.current()
			c.at(c.now+crowdPath+crowdHeld+c.jitter(), func() {
				if asDatagram {
					session.HeardDatagram()
				} else {
					session.AnsweredByConnection()
				}
				g.takeAnswer(to, session, answer)
			})
		})
	}
	if datagram {
		send(datagramTime, true)
	}
	if connection {
		send(3*datagramTime, false)
	}
}

func (g *crowdGateway) takeAnswer(
	from *gateway.Frontend, session *crowdSession, answer gateway.Answer,
) {
	c := g.crowd
	c.last += timestamp.MaxCount
	answer.Last = c.last
	give := func(arrivedAt *time.Duration, _ timestamp.Timestamp) {
		c.waits = append(c.waits, c.now-*arrivedAt)
	}
	outcome := g.core.Answer(c.now, from, answer, give)
	if outcome.RoundTrip > 0 {
		session.path.Measure(c.now, outcome.RoundTrip-answer.Held, answer.Interval)
		g.core.Pace(from, session.path.Gap(fastlane.Reply{Interval: answer.Interval}))
	}
	g.tick()
}

func (g *crowdGateway) tick() {
	wakeAt, must := g.core.Tick(g.crowd.now)
	if must && wakeAt != g.wakeAt {
		g.wakeAt = wakeAt
		g.crowd.at(wakeAt, g.tick)
	}
}

func (g *crowdGateway) review() {
	g.core.Review(g.crowd.now)
	g.tick()
	g.crowd.at(g.crowd.now+gateway.ReviewEvery, g.review)
}

// run returns the p99 of the requests that are answered in the next while, in rounds.
func (c *crowd) run(length time.Duration) float64 {
	c.waits = []time.Duration{0}
	for end := c.now + length; c.now < end; {
		next := heap.Pop(&c.timers).(timer)
		c.now = max(c.now, next.at)
		next.do()
	}
	slices.Sort(c.waits)
	return float64(c.waits[len(c.waits)*99/100]) / float64(crowdRound)
}

// newCrowd returns gateways that have connected, and have no requests yet.
func newCrowd() (*crowd, []*crowdGateway, *rand.Rand) {
	c := &crowd{last: 1 << 40, jitter: func() time.Duration { return 0 }}
	var seeds []string
	for i := range 3 {
		seeds = append(seeds, fmt.Sprint(i, ":1"))
		c.members = append(c.members, new(slowMember))
		listing := gateway.Listing{Addr: seeds[i], Member: true, Leader: i == 0, Cores: 3}
		c.listings = append(c.listings, listing)
	}
	random := rand.New(rand.NewPCG(5, 6))
	gateways := make([]*crowdGateway, crowdSize)
	for i := range gateways {
		g := &crowdGateway{crowd: c}
		config := gateway.Config{Network: g, Seeds: seeds, RandomSeed: uint64(i)}
		g.core = gateway.New[time.Duration](config)
		c.at(time.Duration(random.Int64N(int64(gateway.ReviewEvery))), g.review)
		gateways[i] = g
	}
	c.run(time.Second)
	return c, gateways, random
}

func TestACrowdThatStartsAtOnceDoesNotDrownInItsOwnRetries(t *testing.T) {
	t.Parallel()
	c, gateways, random := newCrowd()
	var arrive func()
	arrive = func() {
		g := gateways[random.IntN(crowdSize)]
		g.core.Add(c.now, c.now)
		g.tick()
		c.at(c.now+4*time.Microsecond, arrive)
	}
	arrive()
	// Without any retries, the p99 would be two rounds until pacing began.
	for second, most := range []float64{8, 4, 3, 3} {
		rounds := c.run(time.Second)
		t.Logf("in second %d the p99 is %.1f rounds", second, rounds)
		if rounds > most {
			t.Errorf("it should be %.0f at most", most)
		}
	}
}

// Jitter hides a short queue from the pacer, which must not come to pass for a part of the path.
func TestAnUnevenCrowdIsPacedThroughBurstsAndJitter(t *testing.T) {
	t.Parallel()
	c, gateways, random := newCrowd()
	c.jitter = func() time.Duration {
		return time.Duration(math.Exp(1.3*random.NormFloat64()) * float64(2*time.Millisecond))
	}
	var arrive func()
	arrive = func() {
		g := gateways[int(math.Pow(crowdSize, random.Float64()))] // This is Zipf's law.
		g.core.Add(c.now, c.now)
		g.tick()
		gap := 3 * time.Microsecond
		if c.now%(250*time.Millisecond) < 50*time.Millisecond {
			gap /= 3
		}
		c.at(c.now+gap, arrive)
	}
	arrive()
	c.run(8 * time.Second) // The first batches all meet a queue, which the minima must outlive.
	for range 8 {
		if rounds := c.run(time.Second); rounds > 1.7 {
			t.Errorf("after %v the p99 is %.1f rounds", c.now.Round(time.Second), rounds)
		}
	}
}
