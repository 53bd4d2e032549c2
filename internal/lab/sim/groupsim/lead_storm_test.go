package groupsim

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// moveInAhead is for a group that has yet to be founded.
func (w *World) moveInAhead(lead time.Duration) {
	w.tracef("move in %v ahead", lead)
	w.Origin.Timestamp = timestamp.At(beginMillis + lead.Milliseconds())
	w.checker.highest = w.Origin.Timestamp
	w.checker.margin = lead + 5*time.Minute
}

// skewMembers makes so many members' wall clocks wrong, and all other wall clocks right.
func (w *World) skewMembers(count int, by time.Duration) {
	w.tracef("%d members' wall clocks are off by %v", count, by)
	for i, place := range w.random.Perm(len(w.Members)) {
		w.Members[place].WallOffset = 0
		if i < count {
			w.Members[place].WallOffset = by
		}
	}
	for _, k := range w.keepers {
		k.wallOffset = 0
	}
}

// skewKeepers is skewMembers for the keepers.
func (w *World) skewKeepers(count int, by time.Duration) {
	w.skewMembers(0, 0)
	w.tracef("%d keepers' wall clocks are off by %v", count, by)
	for _, place := range w.random.Perm(len(w.keepers))[:count] {
		w.keepers[place].wallOffset = by
	}
}

// gainLead founds a group, and has it get ahead in one of the ways in which that can happen.
func (s scene) gainLead(keepers int) {
	most := len(s.Members)/2 + 1
	fastBy := pick(s.World, 30*time.Second, time.Hour, 30*time.Hour)
	s.checker.margin = fastBy + 5*time.Minute
	cause := pick(s.World, "none", "origin", "fast at the founding", "fast at a power cut")
	switch cause {
	case "origin":
		s.moveInAhead(min(fastBy, leadership.MaxLead-time.Minute))
	case "fast at the founding":
		s.skewMembers(len(s.Members), fastBy)
	}
	s.mustServe(recoveryTime)
	if keepers > 0 {
		s.keepRoll(keepers)
	}
	if cause == "fast at a power cut" {
		s.skewMembers(most, fastBy)
		s.powerCut(s.Members...)
		s.mustServe(time.Minute)
	}
	s.Run(s.upTo(3 * time.Second))
}

// serveAndPutAllBack saves every disk, serves for a while, and puts them back. The members are
// then down.
func (s scene) serveAndPutAllBack(after time.Duration) {
	var disks []leadership.Log
	for _, m := range s.Members {
		disks = append(disks, m.SaveDisk())
	}
	var kept []keptDisk
	for _, k := range s.keepers {
		kept = append(kept, k.disk)
	}
	s.Run(after)
	s.tracef("put every disk back by %v", after)
	for i, m := range s.Members {
		m.PutBackDisk(disks[i])
	}
	for i, k := range s.keepers {
		k.disk = kept[i]
	}
	s.restartKeepers()
	s.allowLostEntries()
}

// leadStorm puts all disks back. When they are saved, and again when they are put back, either most
// members' clocks or most keepers' are right. At other times any may be wrong.
func leadStorm(t *testing.T, seed uint64, trace io.Writer) {
	s := scene{New(seed, []int{3, 5, 3}[seed%3]), t}
	s.Trace = trace
	size := len(s.Members)
	keepers := pick(s.World, 0, 3)
	s.gainLead(keepers)
	anyOffset := func() time.Duration { return pick(s.World, time.Hour, -time.Hour, -century) }
	for range s.random.IntN(3) {
		s.skewMembers(s.random.IntN(size+1), anyOffset())
		s.Run(s.upTo(3 * time.Second))
	}
	if keepers > 0 && s.random.IntN(2) == 0 {
		s.skewKeepers(1, anyOffset())
	} else {
		s.skewMembers(s.random.IntN(size/2+1), anyOffset())
	}
	s.Run(12 * time.Second) // The keepers' clocks are read when the roll is renewed.
	lead := max(s.Drift(), 0)
	s.serveAndPutAllBack(pick(s.World, 15*time.Second, time.Minute))

	switch wrong := s.random.IntN(3); {
	case keepers > 0 && wrong == 0:
		slowBy := pick(s.World, 15*time.Second, 2*time.Minute, 24*time.Hour)
		s.skewMembers(size/2+1+s.random.IntN(size/2+1), -slowBy)
	case keepers > 0 && wrong == 1:
		s.skewKeepers(2+s.random.IntN(2), pick(s.World, anyOffset(), 20*time.Second, century))
	default:
		s.skewMembers(s.random.IntN(size/2+1), anyOffset())
	}
	s.powerCut(s.Members...)
	s.mustServe(90 * time.Second)
	s.Run(time.Second)
	if v := s.Violations(); v != nil {
		t.Fatal(strings.Join(v, "\n"))
	}
	if s.Drift() > lead+maxDrift {
		t.Fatalf("timestamps were %v ahead, and are now %v ahead", lead, s.Drift())
	}
}

//suite:long
func TestLeadStorms(t *testing.T) {
	if *seed >= 0 {
		leadStorm(t, uint64(*seed), os.Stdout)
		return
	}
	chosen := mutant.Narrowed(mutant.Seeds{First: *first, Count: *seeds / 50})
	for i := range chosen.Count {
		t.Run(fmt.Sprint(chosen.First+i), func(t *testing.T) {
			t.Parallel()
			leadStorm(t, chosen.First+i, nil)
		})
	}
}
