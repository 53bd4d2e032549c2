package registry

import (
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestAKeeperIsNeverTakenForAStorageNodeOrForAnotherKeeper(t *testing.T) {
	keeper := func(id rangemap.NodeID, addr string, run uint64) Joiner {
		j := starting(id, addr, run)
		j.Abilities = protocol.KeepsRoll | protocol.HoldsNoData
		return j
	}
	l := newLife()
	refuse := func(what string, j Joiner) {
		t.Helper()
		if _, err := l.start(j, pdext.ProbeReply{}); err == nil {
			t.Fatalf("a keeper %s", what)
		}
	}
	l.mustStart(t, keeper(1, "a:1", 7))
	l.mustStart(t, starting(2, "b:1", 8))
	refuse("is pushed aside by a copy", keeper(1, "c:1", 9))
	refuse("that runs is pushed aside by an empty one", keeper(3, "a:1", 9))
	l.now += rangemap.AliveWithin
	refuse("becomes a storage node", starting(1, "a:1", 9))
	refuse("displaces a storage node", keeper(3, "b:1", 9))
	l.mustStart(t, keeper(3, "a:1", 9))
	if !l.Nodes[1].Record.Displaced {
		t.Error("an empty keeper does not stand in for the one at its address")
	}
	if stores := l.m.Nodes(); len(stores) != 1 || len(l.m.NodesAndKeepers()) != 3 {
		t.Errorf("the planner is shown %d nodes", len(stores))
	}
}
