package gateway

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/timestamp"
)

// inFleet returns a gateway that has heard of that many, and uses some frontend.
func inFleet(size uint64) *Gateway[int] {
	g := New[int](Config{})
	g.TakeFleetSize(0, new(Frontend), size)
	g.choice.current = new(Frontend)
	return g
}

func TestNeitherASmallFleetNorARelayWaitsForATurn(t *testing.T) {
	small := inFleet(LargeFleet-1).ConnectSpread(&Frontend{member: true}, true, false)
	relay := inFleet(10_000).ConnectSpread(new(Frontend), false, false)
	if small > 0 || relay > 0 {
		t.Errorf("they wait for %v and %v", small, relay)
	}
}

func TestOnlyALargeFleetBacksOffForSeconds(t *testing.T) {
	failedRelay := new(Frontend)
	small := inFleet(100).ConnectSpread(failedRelay, true, false)
	large := inFleet(10_000).ConnectSpread(failedRelay, true, false)
	if small > 0 || large != 8*time.Second {
		t.Errorf("a small fleet waits for %v, and a large one for %v", small, large)
	}
}

func TestAStalledFleetConnectsSoonOnlyToTheFrontendInUse(t *testing.T) {
	g := inFleet(10_000)
	g.choice.sessions.stalled = true
	inUse := g.ConnectSpread(g.Current(), true, false)
	other := g.ConnectSpread(&Frontend{member: true}, true, false)
	if inUse > time.Second || other < time.Minute {
		t.Errorf("it waits for %v there, and for %v elsewhere", inUse, other)
	}
	if overloaded := g.ConnectSpread(g.Current(), true, true); overloaded < 8*time.Second {
		t.Errorf("although datagrams pass, it waits for only %v", overloaded)
	}
}

// silentNetwork keeps the last batch, and notes when the path is first doubted.
type silentNetwork struct {
	now, doubtedAt time.Duration
	frontend       *Frontend
	batch          batch.Batch
}

func (n *silentNetwork) Connect(f *Frontend)  { n.frontend = f }
func (n *silentNetwork) Disconnect(*Frontend) {}
func (n *silentNetwork) Check(*Frontend)      {}

func (n *silentNetwork) Ask(to *Frontend, b batch.Batch) {
	n.frontend = to
	n.batch = b
}

func (n *silentNetwork) SuspectLoss(*Frontend, time.Duration) { n.doubtedAt = n.now }

func TestAPacedGatewayDoubtsItsPathOnceNoQueueExplainsTheSilence(t *testing.T) {
	const ms = time.Millisecond
	for _, roundTrip := range []time.Duration{ms, 5 * ms, 12 * ms} {
		n := new(silentNetwork)
		g := New[int](Config{Network: n, Seeds: []string{"member:1"}})
		g.Up(n.frontend)
		g.Add(0, 0)
		g.Tick(0)
		answer := Answer{Serial: n.batch.Serial, Last: 9, Interval: ms}
		g.Answer(roundTrip, n.frontend, answer, func(*int, timestamp.Timestamp) {})
		askedAt := 20 * ms
		g.Add(askedAt, 0)
		for n.now = askedAt; n.doubtedAt == 0 && n.now < time.Second; {
			n.now, _ = g.Tick(n.now)
		}
		after := n.doubtedAt - askedAt
		if after < pacedPatience || after > pacedPatience+minRetryGap {
			t.Errorf("with a round trip of %v, the path is doubted after %v", roundTrip, after)
		}
	}
}

func TestARetryGoesToTheSessionThatHasJustBeenReplaced(t *testing.T) {
	for replaced := range 3 {
		n := new(silentNetwork)
		g := New[int](Config{Network: n, Seeds: []string{"a:1", "b:1", "c:1"}})
		for _, f := range g.choice.roster.all {
			g.Up(f)
		}
		for g.Add(0, 0); n.doubtedAt == 0; {
			n.now, _ = g.Tick(n.now)
		}
		f := g.choice.roster.all[replaced]
		g.Replaced(f)
		g.Up(f)
		g.Tick(n.doubtedAt + time.Millisecond)
		if n.frontend != f {
			t.Errorf("the retry has gone to %s, and not to %s", n.frontend.Addr, f.Addr)
		}
	}
}
