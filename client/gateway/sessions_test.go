package gateway

import (
	"testing"
	"time"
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
