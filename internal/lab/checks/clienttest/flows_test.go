package clienttest

// These scenes put a middlebox before each member, and break single flows in it. The fault stays in
// place. Their limits on waits hold only in simulated time, where no other process takes the cores.

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/middlebox"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// boxes has one for each member, in their order.
type boxes []*middlebox.Box

func startBox(t *testing.T, backends ...string) *middlebox.Box {
	box, err := middlebox.Start(backends...)
	labtest.Must(t, err)
	t.Cleanup(box.Close)
	return box
}

func startBoxes(t *testing.T, group *cluster.Cluster) (all boxes) {
	for _, member := range group.Members {
		all = append(all, startBox(t, member.Addr))
	}
	return all
}

func (all boxes) each(do func(*middlebox.Box)) {
	for _, box := range all {
		do(box)
	}
}

// awaitOpen waits until the number of open connections is within bounds.
func (all boxes) awaitOpen(t *testing.T, least, most int) {
	t.Helper()
	labtest.Await(t, func() error {
		open := 0
		all.each(func(box *middlebox.Box) { open += box.OpenConnections() })
		if open < least || open > most {
			return fmt.Errorf("the gateway has %d connections, not %d to %d", open, least, most)
		}
		return nil
	})
}

// dial returns a client that has no other way than the boxes, once it has a session through each.
func (all boxes) dial(t *testing.T, group *cluster.Cluster, more ...client.Option) *client.Client {
	var addrs []string
	all.each(func(box *middlebox.Box) { addrs = append(addrs, box.Addr) })
	options := append(group.GatewayOptions(group.Dialer().Identity.ClientTLS()), client.Pinned())
	c := dial(t, addrs, append(options, more...)...)
	awaitSessions(t, c, len(all))
	return c
}

func awaitSessions(t *testing.T, c *client.Client, want int) {
	t.Helper()
	labtest.Await(t, func() error {
		if got := c.Stats().Sessions; got != want {
			return fmt.Errorf("the client has %d sessions, not %d", got, want)
		}
		return nil
	})
}

// asker takes one timestamp after another, until the test ends.
type asker struct {
	t       *testing.T
	answers atomic.Int64
	// longest is the longest wait, in nanoseconds.
	longest atomic.Int64
}

func keepAsking(t *testing.T, c *client.Client) *asker {
	a := &asker{t: t}
	ctx, stop := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	t.Cleanup(stop)
	asking.Go(func() {
		for last := client.Timestamp(0); ; time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			ts, err := c.Timestamp(ctx)
			if ctx.Err() != nil {
				return
			}
			if err != nil || ts <= last {
				t.Errorf("got %d after %d: %v", ts, last, err)
			}
			last = ts
			a.longest.Store(max(a.longest.Load(), int64(time.Since(began))))
			a.answers.Add(1)
		}
	})
	a.awaitAnswers()
	a.longest.Store(0)
	return a
}

func (a *asker) awaitAnswers() {
	a.t.Helper()
	goal := a.answers.Load() + 2
	for ctx := labtest.Context(a.t); a.answers.Load() < goal; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			a.t.Fatal("the gateway gets no timestamps")
		}
	}
}

// mustNotStall watches for longer than a frontend keeps a session that it does not hear.
func (a *asker) mustNotStall(limit time.Duration) {
	a.t.Helper()
	time.Sleep(20 * time.Second)
	a.awaitAnswers()
	mustBeWithin(a.t, "the longest wait", time.Duration(a.longest.Load()), limit)
}

func mustBeWithin(t *testing.T, what string, took, limit time.Duration) {
	t.Helper()
	t.Logf("%s took %v", what, took)
	if labtest.Simulated && took > limit {
		t.Errorf("%s took %v, which is over %v", what, took, limit)
	}
}

// inEachMode plays a test with and without TLS, for a gateway with and without datagrams.
func inEachMode(t *testing.T, play func(*testing.T, *cluster.Cluster, ...client.Option)) {
	for _, secure := range []bool{false, true} {
		group := labtest.Start(t, cluster.Config{TLS: secure})
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) { play(t, group) })
		t.Run(fmt.Sprint("TLS ", secure, " over TCP"), func(t *testing.T) {
			play(t, group, client.WithoutDatagrams())
		})
	}
}

//suite:steady An election would add to the waits.
func TestNoBrokenFlowStallsAGateway(t *testing.T) {
	t.Parallel()
	const all = middlebox.TCP | middlebox.UDP
	faults := []struct {
		name   string
		strike func(*middlebox.Box)
	}{
		{"connections forgotten", func(b *middlebox.Box) { b.Forget(middlebox.TCP) }},
		{"datagrams forgotten", func(b *middlebox.Box) { b.Forget(middlebox.UDP) }},
		{"all forgotten", func(b *middlebox.Box) { b.Forget(all) }},
		{"ports rebound", (*middlebox.Box).Rebind},
		{"UDP blocked", func(b *middlebox.Box) { b.Block(middlebox.UDP) }},
	}
	inEachMode(t, func(t *testing.T, group *cluster.Cluster, options ...client.Option) {
		var askers []*asker
		for _, fault := range faults {
			boxes := startBoxes(t, group)
			askers = append(askers, keepAsking(t, boxes.dial(t, group, options...)))
			time.Sleep(3 * time.Second) // The connection of a first contact has closed by then.
			boxes.each(fault.strike)
		}
		time.Sleep(20 * time.Second) // A frontend has ended the sessions that it does not hear.
		for i, a := range askers {
			a.awaitAnswers()
			wait := time.Duration(a.longest.Load())
			mustBeWithin(t, "with "+faults[i].name+", a request", wait, 300*time.Millisecond)
		}
	})
}

//suite:steady An election would add to the waits.
func TestAGatewayLeavesBadPathsAndStaleFlowsWithoutConnecting(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true})
	boxes := startBoxes(t, group)
	c := boxes.dial(t, group)
	a := keepAsking(t, c)
	boxes.awaitOpen(t, 0, 0)
	// Only datagrams can help, and of the new flows every other one is as dead as the old.
	boxes.each(func(b *middlebox.Box) {
		b.Block(middlebox.TCP)
		b.Forget(middlebox.UDP)
	})
	a.mustNotStall(300 * time.Millisecond)
	boxes.each(func(b *middlebox.Box) {
		b.DropEvery(2)
		b.Forget(middlebox.UDP)
	})
	a.mustNotStall(300 * time.Millisecond)
	awaitSessions(t, c, len(boxes))
}

//suite:steady An election would add to the waits.
func TestAGatewayThatWasAwayForAMinuteIsServedAtOnce(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true})
	boxes := startBoxes(t, group)
	a := keepAsking(t, boxes.dial(t, group))
	boxes.each(func(b *middlebox.Box) { b.Block(middlebox.TCP | middlebox.UDP) })
	time.Sleep(time.Minute)
	boxes.each(func(b *middlebox.Box) { b.Block(0) })
	backAt := time.Now()
	a.awaitAnswers()
	mustBeWithin(t, "the return", time.Since(backAt), 500*time.Millisecond)
}

// The balancer gives each flow to another member, so a ticket may be of no use on the next one.
//
//suite:steady It kills the members itself.
func TestAGatewayThatKnowsOnlyABalancerOutlivesEachMember(t *testing.T) {
	t.Parallel()
	for _, blocked := range []middlebox.Protocols{0, middlebox.UDP} {
		inEachMode(t, func(t *testing.T, group *cluster.Cluster, options ...client.Option) {
			balancer := startBox(t, group.Addrs()...)
			balancer.Block(blocked)
			a := keepAsking(t, boxes{balancer}.dial(t, group, options...))
			for _, member := range group.Members {
				time.Sleep(3 * time.Second)
				var others []string
				for _, other := range cluster.Except(group.Members, member) {
					others = append(others, other.Addr)
				}
				balancer.PointAt(others...)
				member.Kill()
				a.awaitAnswers()
				labtest.Must(t, member.Start())
				labtest.Must(t, group.Settle(labtest.Context(t)))
			}
			wait := time.Duration(a.longest.Load())
			mustBeWithin(t, "the longest wait", wait, 500*time.Millisecond)
		})
	}
}

//suite:steady An election would add to the waits.
func TestAGatewayKeepsNoConnectionUnlessUDPIsBlocked(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true})
	boxes := startBoxes(t, group)
	a := keepAsking(t, boxes.dial(t, group))
	boxes.awaitOpen(t, 0, 0)
	boxes.each(func(b *middlebox.Box) { b.Block(middlebox.UDP) })
	boxes.awaitOpen(t, len(boxes), len(boxes))
	a.awaitAnswers()
	began := time.Now()
	keepAsking(t, boxes.dial(t, group))
	mustBeWithin(t, "a start without UDP", time.Since(began), time.Second)
	boxes.each(func(b *middlebox.Box) { b.Block(0) })
	boxes.awaitOpen(t, 0, 0)
	a.awaitAnswers()
}

// An Opened and an Answer still pass, and so does a probe. A RosterPage does not.
func TestAGatewayConnectsForItsRostersIfLargeDatagramsAreDropped(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true})
	boxes := startBoxes(t, group)
	a := keepAsking(t, boxes.dial(t, group))
	boxes.awaitOpen(t, 0, 0)
	boxes.each(func(b *middlebox.Box) { b.DropAnswersOver(82) })
	boxes.awaitOpen(t, len(boxes), len(boxes))
	a.awaitAnswers()
}

func TestAGatewayConnectsOnlyForWhatFitsNoDatagram(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true, Stores: 1})
	c := dial(t, group.Addrs(), group.GatewayOptions(group.Dialer().Identity.ClientTLS())...)
	router := c.NewRouter()
	// The members' own sessions with each other have connections too.
	count := func() (connections, ticketed float64) {
		for _, member := range group.Members {
			all, err := group.Metric(t.Context(), member, "meridian_frontend_sessions")
			labtest.Must(t, err)
			own, err := group.Metric(t.Context(), member, "meridian_frontend_ticket_sessions")
			labtest.Must(t, err)
			connections += all - own
			ticketed += own
		}
		return connections, ticketed
	}
	awaitSessions(t, c, len(group.Members))
	time.Sleep(12 * time.Second) // Whatever the start has needed has closed by then.
	usual, _ := count()
	awaitCount := func(key []byte, isRight func(connections float64) bool) {
		t.Helper()
		labtest.Await(t, func() error {
			lookUp(t, router, key)
			if connections, ticketed := count(); !isRight(connections) || ticketed < 3 {
				return fmt.Errorf("the members have %v sessions without connections, and %v with, "+
					"of which %v are their own", ticketed, connections, usual)
			}
			return nil
		})
	}
	awaitCount(make([]byte, 400), func(connections float64) bool { return connections > usual })
	awaitCount([]byte("key"), func(connections float64) bool { return connections <= usual })
}

//suite:steady It kills the members itself.
func TestAGatewayLeavesADeadMemberAtOnceAndIsSoonBack(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true})
	c := dial(t, group.Addrs(), group.GatewayOptions(group.Dialer().Identity.ClientTLS())...)
	a := keepAsking(t, c)
	for range 3 {
		awaitSessions(t, c, 3)
		victim := group.Members[0]
		for _, member := range group.Members {
			if member.Addr == c.Stats().Frontend {
				victim = member
			}
		}
		victim.Kill()
		killedAt := time.Now()
		for c.Stats().Frontend == victim.Addr || c.Stats().Sessions == 3 {
			labtest.Must(t, labtest.Context(t).Err())
			time.Sleep(time.Millisecond)
		}
		mustBeWithin(t, "leaving", time.Since(killedAt), 30*time.Millisecond)
		time.Sleep(10 * time.Second)
		labtest.Must(t, victim.Start())
		startedAt := time.Now()
		awaitSessions(t, c, 3)
		mustBeWithin(t, "the return", time.Since(startedAt), time.Second)
		labtest.Must(t, group.Settle(labtest.Context(t)))
	}
	a.awaitAnswers()
}
