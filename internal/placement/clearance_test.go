package placement

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestASpanSetFindsItsFirstGap(t *testing.T) {
	const keys = 8
	bound := func(i int) []byte {
		if i == 0 || i == keys {
			return nil
		}
		return []byte{byte(i)}
	}
	rapid.Check(t, func(t *rapid.T) {
		var set spanSet
		var covered [keys]bool
		for range rapid.IntRange(1, 12).Draw(t, "spans") {
			start := rapid.IntRange(0, keys-1).Draw(t, "start")
			end := rapid.IntRange(start+1, keys).Draw(t, "end")
			set.add(span{bound(start), bound(end)})
			for i := start; i < end; i++ {
				covered[i] = true
			}
			want := 0
			for want < keys && covered[want] {
				want++
			}
			gap, found := set.firstGap()
			if found != (want < keys) || string(gap) != string(bound(want)) {
				t.Fatalf("with %v covered, the first gap is %v (%v)", covered, gap, found)
			}
		}
	})
}

func TestASafePointIsClearedOnlyOnceAllKeysAreSearchedForIt(t *testing.T) {
	var c clearance
	left := []span{{end: []byte("m")}}
	right := []span{{start: []byte("m")}}
	lock := protocol.OldLock{Range: 2, StartTS: 5}
	for _, step := range []struct {
		what                   string
		second                 time.Duration
		safePoint, reportedFor uint64
		spans                  []span
		oldest                 protocol.OldLock
		cleared, searching     uint64
		held                   bool
	}{
		{what: "a search begins", safePoint: 10, searching: 10},
		{what: "a part is clear", safePoint: 10, reportedFor: 10, spans: left, searching: 10},
		{what: "the rest is silent", second: 60, safePoint: 20, searching: 10, held: true},
		{what: "an old report", second: 60, safePoint: 20, reportedFor: 9, spans: right,
			searching: 10, held: true},
		{what: "the rest is clear", second: 60, safePoint: 20, reportedFor: 10, spans: right,
			cleared: 10},
		{what: "a late report", second: 61, safePoint: 20, reportedFor: 10, spans: left,
			cleared: 10, searching: 20},
		{what: "a lock", second: 62, safePoint: 20, reportedFor: 20, spans: right, oldest: lock,
			cleared: 10, searching: 20},
		{what: "it stays", second: 80, safePoint: 20, reportedFor: 20, oldest: lock,
			cleared: 10, searching: 20, held: true},
		{what: "it is resolved", second: 81, safePoint: 20, reportedFor: 20, spans: left,
			cleared: 20},
	} {
		now := step.second * time.Second
		report := protocol.LockReport{Node: 1, SafePoint: step.reportedFor, Oldest: step.oldest}
		got := c.note(report, step.spans, step.safePoint, now)
		held := c.hold(now) != nil
		if got.Cleared != step.cleared || got.Searching != step.searching || held != step.held {
			t.Errorf("%s: got %+v, and held is %v", step.what, got, held)
		}
	}
}

// The right range has no majority, and the left one is reported again after each of its elections.
func TestAStalledSearchIsToldAndLetsOldValuesGo(t *testing.T) {
	var c clearance
	c.resolves.Store(true)
	report := protocol.LockReport{Node: 1, SafePoint: 10}
	for now := time.Duration(0); now <= searchPatience; now += 5 * time.Second {
		safePoint := 10 + uint64(now.Seconds())
		got := c.note(report, []span{{end: []byte("m")}}, safePoint, now)
		if got.Cleared != 0 || (got.Stalled == safePoint) != (now >= lockPatience) {
			t.Fatalf("after %v the nodes are told %+v", now, got)
		}
	}
	if c.hold(searchPatience) == nil {
		t.Error("operators are not told of the range that is down")
	}
	got := c.note(report, []span{{start: []byte("m")}}, 99, searchPatience)
	if got.Cleared != 10 || got.Stalled != 0 {
		t.Errorf("once it is back, the nodes are told %+v", got)
	}
}
