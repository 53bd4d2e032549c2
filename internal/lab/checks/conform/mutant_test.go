package conform

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// breaking makes the example engine break a duty once a file with its check's name exists.
var breaking = []mutant.Edit{
	// A chance election would pass for the transfer that the engine has ignored.
	{File: "examples/engine/replica.go", Old: "ElectionTick: 20,", New: "ElectionTick: 600,"},
	{File: "nodekit/state.go", Old: "func syncPath(", New: `
		func breaks(duty string) bool {
			_, err := os.Stat(filepath.Join(os.Getenv("BROKEN_DUTIES"), duty))
			return err == nil
		}
		var everServed = map[uint64]bool{}
		func syncPath(`},
	{File: "nodekit/state.go", Old: "errors.Is(err, fs.ErrNotExist)",
		New: `errors.Is(err, fs.ErrNotExist) || breaks("restart")`},
	{File: "nodekit/session.go", Old: "s.do(func() {\n\t\th.known = s.fence",
		New: "if breaks(\"join\") { select {} }\ns.do(func() {\n\t\th.known = s.fence"},
	{File: "nodekit/session.go", Old: "\tif step.Kind == AddLearner {", New: `
		if step.Kind == AddLearner && (breaks("place") || breaks("repair")) { return nil }
		if step.Kind == Transfer && breaks("transfer") { return nil }
		if step.Kind == AddLearner {`},
	{File: "nodekit/session.go", Old: "\tstep, err := planSplit(",
		New: "if breaks(\"split\") { return nil }\nstep, err := planSplit("},
	{File: "nodekit/session.go", Old: "case t.current.Epoch != ",
		New: `case !breaks("old-epoch") && t.current.Epoch != `},
	{File: "nodekit/session.go", Old: "case fence.Before(t.fence)",
		New: `case !breaks("old-fence") && fence.Before(t.fence)`},
	{File: "nodekit/step.go", Old: "!after.hasHealthyMajority()",
		New: `!after.hasHealthyMajority() && !breaks("majority")`},
	{File: "nodekit/copy.go", Old: "for bytes > 0 {", New: `for bytes > 0 && !breaks("copy-budget") {`},
	{File: "nodekit/tracker.go", Old: "if !t.fence.Before(fence) {",
		New: `if !t.fence.Before(fence) || breaks("failover") {`},
	{File: "nodekit/tracker.go", Old: "\tt.notes = kept\n", New: `
		t.notes = kept
		if breaks("serving") {
			for _, id := range served { everServed[id] = true }
			served = nil
			for id := range everServed { served = append(served, id) }
			slices.Sort(served)
		}
		`},
	{File: "nodekit/tracker.go", Old: "told.check == begun && err == nil",
		New: `told.check == begun && err == nil && !breaks("restore")`},
	{File: "nodekit/collect.go", Old: "*isClear = err == nil",
		New: `*isClear = err == nil && !breaks("collection")`},
}

// saboteur has a duty broken from when its check begins.
type saboteur struct{ duty, path string }

func (s saboteur) Write(progress []byte) (int, error) {
	if !strings.Contains(string(progress), s.duty) {
		return len(progress), nil
	}
	return len(progress), os.WriteFile(s.path, nil, 0o600)
}

func TestEachCheckFailsOnANodeThatBreaksItsDuty(t *testing.T) {
	engine := buildEngine(t, mutant.Overlay(t, breaking))
	// A check that waits in vain needs little patience. One that must see the breach needs more.
	const brief = 15 * time.Second
	const long = labtest.Timeout
	cases := map[string]struct {
		says       string
		patience   time.Duration
		isFromBoot bool
	}{
		"join":        {"after 15s", brief, true},
		"place":       {"after 15s", brief, true},
		"copy-budget": {"at a granted rate", long, false},
		"split":       {"after 15s", brief, false},
		"transfer":    {"after 15s", brief, false},
		"old-epoch":   {"on a command with an old", long, false},
		"failover":    {"after 15s", brief, false},
		"old-fence":   {"the fence of an earlier term", long, false},
		"majority":    {"a healthy voter beside a dead one", 2 * brief, false},
		"serving":     {"still lists range", brief, true},
		"restart":     {"after 15s", brief, false},
		"repair":      {"after 15s", brief, false},
		"collection":  {"no search has found", 2 * brief, true},
		"restore":     {"after 15s", brief, false},
	}
	running := make(chan struct{}, 5)
	for _, c := range checks {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			want, hasCase := cases[c.name]
			if !hasCase {
				t.Fatal("no node breaks this duty")
			}
			duties := t.TempDir()
			s := saboteur{c.duty, filepath.Join(duties, c.name)}
			if want.isFromBoot {
				s.duty = ""
			}
			config := Config{
				Command: []string{"env", "BROKEN_DUTIES=" + duties, engine, "-fill", "2000000"},
				Dir:     t.TempDir(), Binary: labtest.Binary(t), Only: []string{c.name},
				StartWithin: long, Patience: want.patience, Progress: s,
			}
			if c.name == "join" {
				config.StartWithin = brief
			}
			report, err := Run(t.Context(), config)
			labtest.Must(t, err)
			for _, result := range report.Results {
				isCaught := result.Verdict == Broken && strings.Contains(result.Why, want.says)
				if isCaught != (result.Name == c.name) {
					t.Fatalf("the report is\n%v", report)
				}
			}
			t.Log(report.Results[len(report.Results)-1])
		})
	}
}
