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
	small := inFleet(LargeFleet-1).ConnectSpread(&Frontend{member: true}, true)
	relay := inFleet(10_000).ConnectSpread(new(Frontend), false)
	if small > 0 || relay > 0 {
		t.Errorf("they wait for %v and %v", small, relay)
	}
}

func TestOnlyALargeFleetBacksOffForSeconds(t *testing.T) {
	failedRelay := new(Frontend)
	small := inFleet(100).ConnectSpread(failedRelay, true)
	large := inFleet(10_000).ConnectSpread(failedRelay, true)
	if small > 0 || large != 8*time.Second {
		t.Errorf("a small fleet waits for %v, and a large one for %v", small, large)
	}
}

func TestAStalledFleetConnectsSoonOnlyToTheFrontendInUse(t *testing.T) {
	g := inFleet(10_000)
	g.choice.sessions.stalled = true
	inUse := g.ConnectSpread(g.Current(), true)
	other := g.ConnectSpread(&Frontend{member: true}, true)
	if inUse > time.Second || other < time.Minute {
		t.Errorf("it waits for %v there, and for %v elsewhere", inUse, other)
	}
}
