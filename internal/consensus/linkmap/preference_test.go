package linkmap

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

var zoneOf = map[string]zone.Name{"a": "far", "b": "west", "c": "east"}

func TestLeadershipFollowsTheOrderOfZones(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	leadsIn := func(want zone.Name, after time.Duration, when string) {
		t.Helper()
		w.run(after)
		if got := zoneOf[w.group.Leader]; got != want {
			t.Fatalf("%s, the leader is in %s", when, got)
		}
	}
	w.group.PreferredZones = zone.Order{"east", "west"}
	leadsIn("east", 3*time.Second, "at first")
	w.spoil(is("c"), slow(30*ms))
	leadsIn("west", 600*ms, "once east is sick")
	leadsIn("west", time.Minute, "while east is sick")
	w.condition = func(_ string, l *quorum.Link) {
		if l.Member == "b" {
			slow(30 * ms)(l)
		}
	}
	w.group.Members[2].Fit = false
	leadsIn("far", time.Second, "once only far can serve well")
	w.condition = nil
	leadsIn("west", 5*time.Second, "once west is well")
	w.group.Members[2].Fit = true
	leadsIn("east", time.Minute, "once east is well")
	w.expect(t, "in all", 5, 5)
}

func TestAZoneThatKeepsFailingDoesNotDelayTheReturnToAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	w.group.PreferredZones = zone.Order{"east", "west"}
	w.spoil(is("c"), func(l *quorum.Link) {
		if w.group.Leader == "c" {
			slow(30 * ms)(l)
		}
	})
	w.run(10 * time.Minute)
	w.expect(t, "east is sick whenever it leads", 1, 20)
	w.group.Leader = "a"
	w.group.Fence.Term++
	w.run(5 * time.Second)
	if w.group.Leader == "a" {
		t.Error("the leader stays in far")
	}
}
