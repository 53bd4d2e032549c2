package registry

import (
	"testing"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestAnEmptyNodeReplacesOneThatHadMoved(t *testing.T) {
	replaceMovedNode(t, func(*life) {})
}

func TestAnEmptyNodeReplacesOneThatHadMovedAlsoAfterAFailover(t *testing.T) {
	replaceMovedNode(t, func(l *life) { clear(l.Stamps) }) // The log has no stamps.
}

// replaceMovedNode has node 1 move and serve. After meanwhile, an empty node takes its address.
func replaceMovedNode(t *testing.T, meanwhile func(*life)) {
	l := newLife()
	l.mustStart(t, starting(1, "a:1", 7))
	l.now += rangemap.AliveWithin
	moved := l.mustStart(t, starting(1, "b:1", 8))
	stamp := incarnation.Stamp{Incarnation: moved.Incarnation, Writes: 5}
	if _, err := l.TakeStamp(1, trust.Caller{}, stamp); err != nil {
		t.Fatal(err)
	}
	l.commit(l.Arrived(1))
	l.now += rangemap.AliveWithin
	meanwhile(l)
	empty := starting(2, "b:1", 9)
	empty.Replaces = 1
	l.mustStart(t, empty)
	if record := l.Nodes[1].Record; !record.Lost {
		t.Fatalf("the wiped node is still awaited, at %s", record.Addr)
	}
}
