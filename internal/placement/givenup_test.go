package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The bounds are on the members' own clock, so they hold however slowly the test runs.
func TestUnheardForCountsFromTheLastHeartbeatOrTheStartOfTheTerm(t *testing.T) {
	g := newGroup(t)
	m := g.members[0]
	for m.leader().UnheardFor(1, 2) < 2*time.Second {
		time.Sleep(50 * time.Millisecond)
	}
	beforeHeartbeat := g.clock.now()
	_, refusal := m.beatWith(2, incarnation.Stamp{})
	if refusal != nil {
		t.Fatal(refusal)
	}
	if got := m.leader().UnheardFor(1, 2); got > g.clock.now()-beforeHeartbeat {
		t.Errorf("after a heartbeat, the nodes have been unheard for %v", got)
	}

	// The next term does not begin at an uptime of 0.
	g.mu.Lock()
	g.records["placement/uptime"] = []byte(fmt.Sprint(int64(time.Hour)))
	g.mu.Unlock()
	beforeTerm := g.clock.now()
	next := g.members[1]
	next.lead()
	next.leader()
	g.skipped.Add(int64(time.Hour))
	// A jump of the clock counts as one step of the uptime.
	if got := next.leader().UnheardFor(); got > g.clock.now()-beforeTerm+2*time.Second {
		t.Errorf("in a new term, the nodes have been unheard for %v", got)
	}
}

func TestAForgottenNodeIsNotTakenBackAfterARebuild(t *testing.T) {
	g := newGroup(t)
	labtest.Must(t, g.members[0].leader().GiveUpUnknown(g.ctx, 9))
	m := g.members[1]
	m.lead()
	m.leader()
	restart := pdext.Claim{Incarnation: incarnation.Incarnation{Run: 5}, Above: 3}
	for range 2 {
		_, refusal := m.claim(store(7), restart)
		if refusal.GetType() != pdpb.ErrorType_STORE_TOMBSTONE {
			t.Fatalf("a forgotten node was taken back: %v", refusal)
		}
	}
	founder := store(70)
	pdext.SetJoin(founder, pdext.Join{IDFloor: 100})
	labtest.Must(t, m.leader().GiveUpUnknown(g.ctx, 71))
	if _, refusal := m.claim(founder, asking(7)); refusal == nil {
		t.Error("a node that lays out ranges was taken back")
	}
	if node, err := m.leader().Node(g.ctx, 7); err != nil || !node.Lost {
		t.Errorf("the forgotten node is listed as %+v, %v", node, err)
	}
	for id, claim := range map[uint64]pdext.Claim{1: restart, 8: asking(6), 71: restart} {
		g.skipped.Add(int64(3 * time.Second))
		if _, refusal := m.claim(store(id), claim); refusal != nil {
			t.Errorf("node %d, which is known or new, was refused: %v", id, refusal)
		}
	}
}
