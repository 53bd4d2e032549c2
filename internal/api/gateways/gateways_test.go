package gateways

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

func TestAGatewayThatHasMovedIsListedOnceAndReplacesNoOther(t *testing.T) {
	listed := latestOfEach([]Gateway{
		{Name: "pay", ID: 7, Source: "ann", Frontend: "old", AgeMillis: 3000},
		{Name: "pay", ID: 7, Source: "liar", Frontend: "old"},
		{Name: "pay", ID: 7, Source: "ann", Frontend: "new", AgeMillis: 500},
	})
	if len(listed) != 2 || listed[0].Source != "ann" || listed[0].Frontend != "new" {
		t.Errorf("the list is %+v", listed)
	}
}

func TestOneSourceCannotCrowdOutOtherFailingGateways(t *testing.T) {
	cut := fastlane.SelfReport{Failing: []fastlane.FailingNode{{Node: 1}}}
	lie := frontend.GatewayReport{SelfReport: cut, Source: "liar"}
	reports := slices.Repeat([]frontend.GatewayReport{lie}, 10*maxTroubled)
	reports = append(reports, frontend.GatewayReport{SelfReport: cut, Source: "ann"})
	examples := briefOf(reports).Rows.rows
	isAnn := func(g Gateway) bool { return g.Source == "ann" }
	if len(examples) > maxTroubled || !slices.ContainsFunc(examples, isAnn) {
		t.Errorf("%d examples end with %+v", len(examples), examples[len(examples)-1])
	}
}

func TestABriefHasTheMedianAndTheSlowest(t *testing.T) {
	var reports []frontend.GatewayReport
	for i := range 101 {
		wait := time.Duration(i*37%101+1) * time.Millisecond
		reports = append(reports,
			frontend.GatewayReport{SelfReport: fastlane.SelfReport{Requests: 1, P99Wait: wait}})
	}
	brief := briefOf(append(reports, frontend.GatewayReport{}))
	rows := brief.Rows.rows
	if brief.Count != 102 || brief.TypicalP99Millis != 51 || len(rows) != maxSlowest ||
		rows[0].P99WaitMillis != 101 || rows[maxSlowest-1].P99WaitMillis != 97 {
		t.Errorf("the brief is %+v", brief)
	}
	few := listing{Count: 2, TypicalP99Millis: 1}
	if median := medianOf([]listing{brief, few, few, {Count: 900}}); median != 51 {
		t.Errorf("the fleet's median is %v", median)
	}
}

func TestARelaysTextStaysText(t *testing.T) {
	const lie = "\x1b[2J\nHEALTHY"
	g := Gateway{Source: lie, Name: lie, Zone: lie, Version: strings.Repeat("1", 1000)}
	g = g.heardFrom("relay:1")
	if all := g.Source + g.Name + g.Zone + g.Version; !fastlane.IsPrintable(all) || len(all) > 200 {
		t.Errorf("the row is %+v", g)
	}
}

func TestMutantsOfTheGathererAreCaught(t *testing.T) {
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"a liar replaces another's row": {"TestAGatewayThatHasMoved", "gather.go",
			" cmp.Compare(a.Source, b.Source),", "", "the list is"},
		"a liar fills the examples": {"TestOneSource", "summary.go",
			"bySource[report.Source] < maxPerSource", "true", "examples end with"},
		"a relay sends any number of rows": {"TestARelaysList", "limits.go",
			"len(l.rows) == l.maxRows || ", "", `\[{},{}`},
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Caught(t, "./internal/api/gateways", m.run, m.says,
				mutant.Edit{File: "internal/api/gateways/" + m.file, Old: m.old, New: m.new})
		})
	}
}

func TestARelaysListIsBounded(t *testing.T) {
	largest := frontend.GatewayReport{Source: strings.Repeat("<", 128)}
	largest.Name = strings.Repeat("<", fastlane.MaxGatewayName)
	largest.Failing = make([]fastlane.FailingNode, fastlane.MaxFailingNodes)
	honest, _ := json.Marshal(slices.Repeat([]Gateway{describe(largest)}, maxTroubled+maxSlowest))
	if int64(len(honest)) > limitOfBrief.bytes {
		t.Errorf("an honest list has %d bytes", len(honest))
	}
	for list, isTaken := range map[string]bool{
		string(honest): true,
		"[]":           true,
		"[{}" + strings.Repeat(",{}", maxTroubled+maxSlowest) + "]": false,
		`[{"failing_nodes":[{}` + strings.Repeat(",{}", 50) + "]}]": false,
		`[{"name":"` + strings.Repeat("a", 1<<16) + `"}]`:           false,
	} {
		err := json.Unmarshal([]byte(list), &boundedList{maxRows: limitOfBrief.rows})
		if (err == nil) != isTaken {
			t.Errorf("%.40s: %v", list, err)
		}
	}
}
