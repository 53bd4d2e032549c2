package routesim

import (
	"bytes"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// These histories are too rare for the storm to reach in the seeds that CI runs, so they are
// scripted. The storm's judge decides them.

func described(id rangemap.RangeID, start, end string, version uint64) rangemap.Range {
	return rangemap.Range{
		ID: id, Start: []byte(start), End: []byte(end), Epoch: rangemap.Epoch{Version: version},
		Term: 1, Leader: 1, Replicas: []rangemap.Replica{{ID: 1, Node: 1}},
	}
}

// giveOut has a range report, and its route given out.
func (w *world) giveOut(r rangemap.Range) {
	w.report(r)
	route, _ := w.leader.copy.Map.Range(r.ID)
	w.lookups = append(w.lookups, lookup{route.Clone(), len(w.answers)})
	w.publish()
	w.publish()
}

func script(t *testing.T, play func(w *world, a, b *member)) {
	w := newWorld(0, map[string]int{})
	play(w, w.members[0], w.members[1])
	if w.failure != nil {
		t.Fatal(w.failure)
	}
}

func TestScriptOfAChangeOfLeaderSoonAfterARecovery(t *testing.T) {
	script(t, func(w *world, a, b *member) {
		w.giveOut(described(1, "a", "c", 1))
		w.catchUp(b)
		old := w.watermarks[len(w.watermarks)-1]
		w.giveOut(described(1, "a", "b", 2))
		w.fence.Generation++
		w.watermarks = append(w.watermarks, old)
		w.elect(b)
		w.giveOut(described(2, "e", "f", 1))
		w.elect(b)
	})
}

// Range 1 splits and merges its way to other keys, and is then merged away.
func TestScriptOfALateReportOfARangeThatIsGone(t *testing.T) {
	script(t, func(w *world, a, b *member) {
		w.giveOut(described(1, "a", "b", 4))
		w.giveOut(described(2, "a", "c", 5))
		w.catchUp(b)
		w.elect(b)
		_ = b.copy.Map.Report(described(1, "g", "h", 2))
		w.judgeAllRoutes()
	})
}

// missTwoPurges has member b miss two purges, and so forget everything, also the routes that it had
// pulled before. It is elected after meanwhile has run, and gets a stale report.
func missTwoPurges(t *testing.T, meanwhile func(w *world, b *member)) {
	script(t, func(w *world, a, b *member) {
		w.report(described(1, "a", "b", 4))
		w.catchUp(b)
		for range 2 {
			w.purge = a.copy.NextPurge([]byte("g"), []byte("h"))
			a.copy.Apply(w.purge)
		}
		meanwhile(w, b)
		w.giveOut(described(1, "a", "b", 4))
		w.catchUp(b)
		w.elect(b)
		_ = b.copy.Map.Report(described(1, "a", "c", 3))
		w.judgeAllRoutes()
	})
}

func TestScriptOfAMemberThatMissesTwoPurges(t *testing.T) {
	missTwoPurges(t, func(*world, *member) {})
}

// Member b forgets everything at a purge that it learns of from elsewhere. It must not go on saying
// that it has a's routes.
func TestScriptOfAMemberThatPurgesBeforeItPulls(t *testing.T) {
	missTwoPurges(t, func(w *world, b *member) { b.copy.Apply(w.purge) })
}

// This is about cost, and not safety.
func TestNothingIsSentTwiceAfterARestartOrBetweenFollowers(t *testing.T) {
	script(t, func(w *world, a, b *member) {
		c := w.members[2]
		for i := range len(keys) - 1 {
			w.report(described(rangemap.RangeID(i+1), keys[i:i+1], keys[i+1:i+2], 2))
		}
		w.catchUp(b)
		w.catchUp(c)
		for _, m := range []*member{a, a, c, c} {
			w.pull(m, b) // The first call asks, and the second takes the page.
		}
		for b.saved != b.copy.End() {
			w.save(b)
		}
		w.restart(b)
		for _, reader := range w.members {
			for _, source := range w.members {
				page, head := source.copy.ExportTo(reader.copy.Vector(), nil,
					routesync.Cursor{}, pageBytes)
				if _, routes, _ := bytes.Cut(page, []byte{'\n'}); len(routes) > 0 || !head.Last {
					t.Errorf("a member was sent %d bytes of routes that it had", len(routes))
				}
			}
		}
	})
}

// A term in which nobody looks up a route commits no watermark, so the log's may be of any age.
func TestScriptOfManyTermsThatGiveOutNothing(t *testing.T) {
	script(t, func(w *world, a, b *member) {
		w.giveOut(described(1, "a", "b", 1))
		handOver := func(to *member) {
			w.catchUp(to)
			w.leader.term.End()
			w.elect(to)
			if !to.term.UpToDate() {
				w.fail("the leader of term %d has caught up, and is not up to date", w.fence.Term)
			}
		}
		for range 50 {
			handOver(b)
			handOver(a)
		}
		// The third member has been frozen all along, and restarts once it has caught up.
		c := w.members[2]
		w.catchUp(c)
		w.save(c)
		w.restart(c)
		w.elect(c)
		if !c.term.UpToDate() {
			w.fail("a leader has loaded all routes, and is not up to date")
		}
	})
}
