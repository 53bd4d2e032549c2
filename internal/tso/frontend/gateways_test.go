package frontend

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// countedWaits is a histogram that only counts.
type countedWaits struct {
	prometheus.Histogram
	count int
}

func (c *countedWaits) Observe(float64) { c.count++ }

func reportOf(name string, failing ...fastlane.FailingNode) []byte {
	report := fastlane.SelfReport{Name: name, Requests: 1e9, P99Wait: time.Second, Failing: failing}
	return report.Append(nil)
}

func TestASessionKeepsOnlyAGatewaysLatestReport(t *testing.T) {
	waits := new(countedWaits)
	fleet := fleetReports{waits: waits}
	all := new(sessions)
	ann := &session{Session: new(fastlane.Session), mayBeGateway: true, source: "ann"}
	node := &session{Session: new(fastlane.Session), source: "a storage node"}
	all.add(ann)
	all.add(node)
	now := time.Hour
	expect := func(when string, listed, failing int) {
		t.Helper()
		reports := reportsOf(all, now)
		isWell := func(r GatewayReport) bool { return len(r.Failing) == 0 }
		unwell := slices.DeleteFunc(slices.Clone(reports), isWell)
		if len(reports) != listed || len(unwell) != failing {
			t.Errorf("%s, the reports are %+v", when, reports)
		}
	}
	cut := reportOf("cut", fastlane.FailingNode{Node: 4})
	fleet.take(node, now, cut)
	expect("after a storage node's report", 0, 0)
	for range 100 {
		fleet.take(ann, now, cut)
	}
	expect("after many reports", 1, 1)
	if waits.count != 1 {
		t.Errorf("a flood of reports counts %d times in the fleet's waits", waits.count)
	}
	fleet.take(ann, now, reportOf("mended"))
	expect("after a good report", 1, 0)
	fleet.take(ann, now, reportOf("two\nlines"))
	expect("after a malformed report", 0, 0)
	fleet.take(ann, now, cut)
	fleet.take(ann, now, nil)
	expect("after the gateway has moved", 0, 0)
	fleet.take(ann, now, cut)
	now += idleTime
	expect("after a silence", 0, 0)
	again := &session{Session: new(fastlane.Session), mayBeGateway: true, source: "ann"}
	all.add(again)
	report := fastlane.SelfReport{ID: 7, Failing: []fastlane.FailingNode{{Node: 4}}}
	fleet.take(ann, now-time.Second, report.Append(nil))
	report.Failing = nil
	fleet.take(again, now, report.Append(nil))
	expect("after a report in a new session", 1, 0)
}

func TestMutantsOfTheKeptReportsAreCaught(t *testing.T) {
	for name, m := range map[string]struct{ old, new, says string }{
		"any role reports":          {"!s.mayBeGateway || ", "", "after a storage node's report"},
		"a replaced session counts": {"!isKnown || report.ID == 0", "true || isKnown", "in a new"},
		"every report counts": {
			" && now-kept.countedAt >= time.Second", "", "a flood of reports counts"},
		"a report never ages": {" && report.Age < idleTime", "", "after a silence"},
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Caught(t, "./internal/tso/frontend", "TestASessionKeepsOnly", m.says,
				mutant.Edit{File: "internal/tso/frontend/gateways.go", Old: m.old, New: m.new})
		})
	}
}

func BenchmarkTakingASelfReport(b *testing.B) {
	fleet := fleetReports{waits: newFleetWaits()}
	s := &session{mayBeGateway: true}
	report := reportOf("payments@gateway-1234.example")
	b.ReportAllocs()
	for now := time.Duration(0); b.Loop(); now += 2 * time.Second {
		fleet.take(s, now, report)
	}
}

func TestAConnectionForCallsCountsAsNoGateway(t *testing.T) {
	all := new(sessions)
	forCalls := &session{Session: &fastlane.Session{OnlyCalls: true}}
	all.add(forCalls)
	all.add(&session{Session: new(fastlane.Session)})
	during := all.gateways.Load()
	all.remove(forCalls)
	if during != 1 || all.gateways.Load() != 1 {
		t.Errorf("one gateway counts as %d, and then as %d", during, all.gateways.Load())
	}
}
