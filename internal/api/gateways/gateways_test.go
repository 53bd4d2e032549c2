package gateways

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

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
	reports := slices.Repeat([]frontend.GatewayReport{{Source: "liar"}}, 10*maxFailing)
	examples := examplesOf(append(reports, frontend.GatewayReport{Source: "ann"}))
	if len(examples) > maxFailing || examples[len(examples)-1].Source != "ann" {
		t.Errorf("%d examples end with %+v", len(examples), examples[len(examples)-1])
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
		"a liar fills the examples": {"TestOneSource", "gateways.go",
			"bySource[report.Source] <= maxFailingPerSource && ", "", "examples end with"},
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
	honest, _ := json.Marshal(slices.Repeat([]Gateway{describe(largest)}, maxFailing))
	if int64(len(honest)) > limitOfFailing.bytes {
		t.Errorf("an honest list has %d bytes", len(honest))
	}
	for list, isTaken := range map[string]bool{
		string(honest): true,
		"[]":           true,
		"[{}" + strings.Repeat(",{}", maxFailing) + "]":             false,
		`[{"failing_nodes":[{}` + strings.Repeat(",{}", 50) + "]}]": false,
		`[{"name":"` + strings.Repeat("a", 1<<16) + `"}]`:           false,
	} {
		err := json.Unmarshal([]byte(list), &boundedList{maxRows: limitOfFailing.rows})
		if (err == nil) != isTaken {
			t.Errorf("%.40s: %v", list, err)
		}
	}
}
