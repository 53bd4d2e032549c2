package planner

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Node 1 has a replica of the first of two ranges. The second never reports, which must not keep
// the count of node 1 in doubt.
func TestANodeMayLeadMoreUntilItsRangesHaveReported(t *testing.T) {
	m := rangemap.New()
	m.BeginTerm(0)
	m.PutNode(rangemap.NodeRecord{ID: 1}, 0)
	m.PutNode(rangemap.NodeRecord{ID: 2}, 0)
	p := New(m, DefaultPolicy(), 1)
	expectAfter := func(what string, err error, want bool) {
		t.Helper()
		p.survey()
		if got := p.MayLeadMore(1); err != nil || got != want {
			t.Fatalf("after %s, it is %t that node 1 may lead more (%v)", what, got, err)
		}
	}
	first := rangemap.Range{
		ID: 7, End: []byte("m"), Epoch: rangemap.Epoch{Version: 1, ConfVer: 1}, Leader: 2,
		Replicas: []rangemap.Replica{{ID: 8, Node: 1}, {ID: 9, Node: 2}},
	}
	expectAfter("a restore", nil, true)
	expectAfter("a heartbeat", m.Heartbeat(1, rangemap.NodeStats{Replicas: 1}, true, 0), true)
	expectAfter("an old route", m.Report(first), true)
	first.Fresh = true
	expectAfter("a report", m.Report(first), false)
	m.BeginTerm(0)
	expectAfter("a failover", nil, true)
	p.now = time.Hour
	expectAfter("a long silence", nil, false)
}

// Only the planner knows that a range has fewer replicas than its rule asks for.
func TestProgressNeverHidesAShortRangeAtTheStartOfATerm(t *testing.T) {
	m := rangemap.New()
	m.BeginTerm(0)
	for id := range rangemap.NodeID(3) {
		m.PutNode(rangemap.NodeRecord{ID: id + 1, State: rangemap.Serving}, 0)
		if err := m.Heartbeat(id+1, rangemap.NodeStats{}, true, 0); err != nil {
			t.Fatal(err)
		}
	}
	p := New(m, DefaultPolicy(), 1)
	p.Plan(time.Millisecond)
	err := m.Report(rangemap.Range{
		ID: 7, Epoch: rangemap.Epoch{Version: 1, ConfVer: 1}, Leader: 2, Fresh: true,
		Replicas: []rangemap.Replica{{ID: 8, Node: 1}, {ID: 9, Node: 2}},
	})
	if got := p.Progress(); err != nil || (got.Degraded == 0 && !got.Reviewing) {
		t.Fatalf("between the report and the next round, nothing shows: %+v (%v)", got, err)
	}
	p.Plan(100 * time.Millisecond)
	if got := p.Progress(); got.Degraded != 1 || got.Reviewing {
		t.Fatalf("after that round, the progress is %+v", got)
	}
}
