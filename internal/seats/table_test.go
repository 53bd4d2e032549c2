package seats

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// changing returns a world in which node 1 has been asked to replace its notary 2.
func changing(t *testing.T) (w *world, before Record) {
	w = newWorld(t, 1, 6).settle()
	before = w.Of(1)
	w.add(Node{})
	w.node(2).Health = Leaving
	w.review(true)
	if r := w.Of(1); !slices.Equal(r.Next, Seats{3, 4, 5, 6, 7}) {
		t.Fatalf("node 1 has %+v", r)
	}
	return w, before
}

func TestAJointMajorityNeedsMostOfBothSeats(t *testing.T) {
	joint := Assignment{Seats: Seats{1, 2, 3}, Next: Seats{3, 4, 5}}
	for _, c := range []struct {
		answered Seats
		isEnough bool
	}{{Seats{1, 2, 3}, false}, {Seats{3, 4, 5}, false}, {Seats{2, 3, 4}, true}} {
		if joint.Majority(c.answered.Has) != c.isEnough {
			t.Errorf("the answers of %v are misjudged", c.answered)
		}
	}
	if (Assignment{}).Majority(func(uint64) bool { return true }) {
		t.Error("no seats have a majority")
	}
}

func TestAChangeWaitsForConsentAndThenForSettling(t *testing.T) {
	w, before := changing(t)
	joint := w.Of(1)
	w.NoteConsent(1, Consent{Version: before.Version, ByBoth: true})
	w.review(true)
	if r := w.Of(1); r.Agreed || !slices.Equal(r.Durable(), before.Seats) {
		t.Fatalf("an old consent was taken: %+v", r)
	}
	w.consent(1, true)
	w.review(false)
	w.node(7).Health = Dead
	w.review(false)
	r := w.Of(1)
	if !r.Agreed || r.Version != joint.Version || !slices.Equal(r.Durable(), joint.Next) {
		t.Fatalf("an agreed change did not wait to be settled: %+v", r)
	}
	w.review(true)
	r = w.Of(1)
	if r.IsChanging() || !slices.Equal(r.Seats, joint.Next) {
		t.Fatalf("the change ended with %+v", r)
	}
}

func TestAnAmendedChangeNeedsANewConsent(t *testing.T) {
	w, before := changing(t)
	w.consent(1, false)
	w.node(7).Health = Gone
	w.review(true)
	w.node(3).Health = Dead
	w.node(4).Health = Dead
	w.node(5).Health = Dead
	w.review(true)
	if r := w.Of(1); r.Agreed || r.Next.Has(7) || !slices.Equal(r.Seats, before.Seats) {
		t.Fatalf("the consent to other seats was taken: %+v", r)
	}
}

func TestThePresentSeatsAreExcusedOnlyIfMostAreDead(t *testing.T) {
	w := newWorld(t, 1, 12).settle()
	for i, notary := range w.Of(1).Seats[:3] {
		w.node(notary).Health = Dead
		w.review(true)
		w.consent(1, false)
		w.review(false)
		if got := w.Of(1).Agreed; got != (i == 2) {
			t.Fatalf("with %d notaries dead, it is %v that they are excused", i+1, got)
		}
	}
}

func TestEachGenerationHasHigherVersionsAndOneChange(t *testing.T) {
	const in2027 = 1_800_000_000 * leadership.GenerationsPerSecond
	w := newWorld(t, 1, 7).settle()
	backup := w.Of(1)
	for _, generation := range []uint64{2, in2027 + 999_999, in2027 + 1_000_000, 2 * in2027} {
		forgotten := w.settle().Of(1)
		w.Table = Table{}
		w.Put(1, backup)
		w.generation = generation
		w.review(true)
		if r := w.Of(1); !r.IsChanging() || r.Version <= forgotten.Version {
			t.Fatalf("in generation %d, node 1 has %+v", generation, r)
		}
	}
}

func TestANotaryThatNobodyHearsIsReplacedBeforeItCountsAsDead(t *testing.T) {
	w := newWorld(t, 1, 4).settle()
	w.node(2).Health = Quiet
	w.NoteUnreachable(1, []uint64{2})
	if got := w.settle().Of(1).Seats; got.Has(2) {
		t.Errorf("the silent notary is still among %v", got)
	}
}

func TestALeavingNotaryIsRelievedOnlyOnceItsSeatsHaveMoved(t *testing.T) {
	w, _ := changing(t)
	for _, n := range w.all {
		w.consent(n.ID, true)
	}
	w.review(false)
	if w.Relieved(w.all)[2] {
		t.Error("it may go while its owners still need their present seats")
	}
	w.node(3).Health = Dead
	if !w.settle().Relieved(w.all)[2] {
		t.Error("it may never go")
	}
}
