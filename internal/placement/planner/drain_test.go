package planner

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The dry run holds the range map's lock.
func BenchmarkTheDryRunOfARacksDrain(b *testing.B) {
	z := newZones(b, 504, 4e6, "zone")
	var rack []rangemap.NodeID
	for id := rangemap.NodeID(1); id <= 60; id += 3 {
		rack = append(rack, id)
	}
	for b.Loop() {
		if _, err := z.CheckDrain(rack...); err != nil {
			b.Fatal(err)
		}
	}
}

// An operator's question makes a survey between two rounds, at the earlier round's time.
func TestADrainBeginsAfterEveryHeartbeatThatCameBeforeIt(t *testing.T) {
	m := rangemap.New()
	m.PutNode(rangemap.NodeRecord{ID: 1, State: rangemap.Serving}, 0)
	m.PutNode(rangemap.NodeRecord{ID: 2, State: rangemap.Serving}, 1050*time.Millisecond)
	nodes := newNodeTable()
	nodes.survey(m, time.Second, time.Minute)
	m.PutNode(rangemap.NodeRecord{ID: 1, State: rangemap.Draining}, 0)
	nodes.survey(m, time.Second, time.Minute)
	if since := nodes.byID[1].drainingSince; since < m.Node(2).HeardAt {
		t.Errorf("the drain began at %v, so node 2 seems to have died after that", since)
	}
}
