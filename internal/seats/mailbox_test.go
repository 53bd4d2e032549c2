package seats

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestALetterPassesOnlyBetweenAChangingOwnerAndItsNotary(t *testing.T) {
	var table Table
	table.Put(1, Record{Assignment: Assignment{Seats: Seats{Log, 2, 3}, Next: Seats{Log, 2, 4}}})
	table.Put(2, Record{Assignment: Assignment{Seats: Seats{Log, 1, 3}}})
	for name, c := range map[string]struct {
		from   uint64
		letter Letter
		passes bool
	}{
		"a probe":                   {1, Letter{Peer: 3}, true},
		"its answer":                {3, Letter{Peer: 1, IsAnswer: true}, true},
		"a probe to a nominee":      {1, Letter{Peer: 4}, false},
		"a probe to the log":        {1, Letter{Peer: Log}, false},
		"a stranger's answer":       {4, Letter{Peer: 1, IsAnswer: true}, false},
		"a probe without a change":  {2, Letter{Peer: 3}, false},
		"a probe that is too large": {1, Letter{Peer: 3, Body: make([]byte, 513)}, false},
	} {
		table.Exchange(c.from, []Letter{c.letter, c.letter})
		var want []Letter
		if c.passes {
			want = []Letter{{Peer: c.from, IsAnswer: c.letter.IsAnswer}}
		}
		if got := table.Exchange(c.letter.Peer, nil); !reflect.DeepEqual(got, want) {
			t.Errorf("%s arrives as %v", name, got)
		}
	}
}

func TestAMissingNotaryGivesWayToTheLogOrToFewerSeats(t *testing.T) {
	for name, c := range map[string]struct {
		nodes             int
		dead, unreachable []uint64
		want              Seats
	}{
		"two dead of five":      {5, []uint64{2, 3}, nil, Seats{Log, 4, 5}},
		"three dead of five":    {5, []uint64{2, 3, 4}, nil, Seats{Log, 2, 5}},
		"two dead of six":       {6, []uint64{2, 3}, nil, Seats{Log, 2, 4, 5, 6}},
		"a cut link of three":   {3, nil, []uint64{2}, Seats{Log, 2, 3}},
		"a cut link of four":    {4, nil, []uint64{2}, Seats{Log, 3, 4}},
		"a cut link of six":     {6, nil, []uint64{2}, Seats{Log, 3, 4, 5, 6}},
		"a cut and a dead node": {5, []uint64{2}, []uint64{3}, Seats{Log, 4, 5}},
	} {
		w := newWorld(t, 1, c.nodes).settle()
		for _, id := range c.dead {
			w.node(id).Health = Dead
		}
		w.NoteUnreachable(1, c.unreachable)
		if got := w.settle().Of(1).Seats; !slices.Equal(got, c.want) {
			t.Errorf("with %s, the seats are %v, and not %v", name, got, c.want)
		}
	}
}

func TestASilentNotaryIsNamedUntilItAnswersEvenOnceItHasLostItsSeat(t *testing.T) {
	var v Vetting
	check := func(now time.Duration, answering Seats, want ...uint64) {
		t.Helper()
		v.Check(answering.Has, now)
		v.CheckSeated(answering.Has, now)
		if got := v.Unreachable(); !slices.Equal(got, want) {
			t.Fatalf("at %v the owner names %v, and not %v", now, got, want)
		}
	}
	v.Offer(Assignment{Version: 1, Seats: Seats{2, 3, 4}}, 0)
	check(0, Seats{4})
	check(nomineePatience-1, Seats{4})
	check(nomineePatience, Seats{4}, 2, 3)
	check(nomineePatience+1, Seats{3, 4}, 2)
	v.Offer(Assignment{Version: 3, Seats: Seats{Log, 3, 4}}, 2*nomineePatience)
	check(2*nomineePatience, Seats{3, 4}, 2)
	check(2*nomineePatience+1, Seats{2, 3, 4})
}
