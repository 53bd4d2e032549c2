package seats

import (
	"slices"
	"testing"
	"time"
)

// Node 1 of three reaches only one of three nodes that join, and later all of them.
func TestAnUnreachableNomineeIsNeverSeatedAndIsTriedAgainLater(t *testing.T) {
	w := newWorld(t, 1, 3).settle()
	for range 3 {
		w.add(Node{})
	}
	var v Vetting
	var now time.Duration
	run := func(lasting time.Duration, reached Seats) {
		for end := now + lasting; now < end; now += time.Second / 2 {
			v.Offer(w.Of(1).Assignment, now)
			v.Check(reached.Has, now)
			obeyed := v.Acceptable()
			if len(obeyed.Nodes()) != Seats(obeyed.Nodes()).Count(reached.Has) {
				t.Fatalf("node 1 obeys %+v", obeyed)
			}
			w.NoteConsent(1, Consent{obeyed.Version, true})
			w.NoteUnreachable(1, v.Unreachable())
			w.review(true)
		}
	}
	run(2*nomineePatience, Seats{2, 3, 4})
	if r := w.Of(1); r.IsChanging() || !slices.Equal(r.Seats, Seats{2, 3, 4}) {
		t.Fatalf("node 1 is still offered %+v", r)
	}
	run(unreachableFor, Seats{2, 3, 4, 5, 6})
	if r := w.Of(1); !slices.Equal(r.Seats, Seats{2, 3, 4, 5, 6}) {
		t.Errorf("node 1 is left with %+v", r)
	}
}
