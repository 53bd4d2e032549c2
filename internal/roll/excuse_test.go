package roll

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/outage"
)

func TestKeepersThatMayRunAreNotExcusedIfARecoveryCouldGoByThem(t *testing.T) {
	for name, c := range map[string]struct {
		keepers, lost int
		lacksMember   bool
	}{
		"any recovery":       {9, 7, false},
		"that of a majority": {3, 2, true},
	} {
		l := newLeader(c.keepers)
		l.run(time.Second)
		l.lacksMember = c.lacksMember
		l.giveUp(upTo(c.lost)...)
		index := l.state.Index
		l.run(time.Minute)
		if Covers(l.state, index) {
			t.Errorf("the survivors go on, unseen by %s", name)
		}
		for i := range c.lost {
			l.contents.Nodes[i].IsOff = true
		}
		l.run(4 * time.Second)
		if !Covers(l.state, index) {
			t.Errorf("%s: the operator's word has not helped", name)
		}
	}
}

func TestARecoveryWaitsForTheFewKeepersThatAreNotExcused(t *testing.T) {
	r := Roll{Former: upTo(9), Keepers: upTo(9), Excused: upTo(7)}
	if v := r.Judge(nil, nil); len(v.Missing) != 2 {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestNoneOfThreeZonesHasHalfOfTheKeepers(t *testing.T) {
	nodes := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "a"}, {ID: 3, Zone: "b"}, {ID: 4, Zone: "c"}}
	if chosen := choose(nodes, nil, outage.Needs{}); len(chosen) != 3 {
		t.Errorf("the keepers are %v", chosen)
	}
}
