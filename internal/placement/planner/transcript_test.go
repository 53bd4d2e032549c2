package planner_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/ledgerline/meridian/internal/lab/sim/placesim"
)

// TestTranscripts plays each file in testdata in the simulator, whose commands docs/simulator.md
// describes. "trace" prints every step that takes effect, and "play" only what the commands print.
// "reset" begins a new cluster. Regenerate with -rewrite, which cannot excuse an unsafe step or a
// missed expectation.
//
// The files named pd-NUMBER-... are what went wrong for others, by issue in tikv/pd.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var out strings.Builder
		world := placesim.NewWorld(placesim.Options{Seed: 1, Out: &out})
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "reset" {
				world = placesim.NewWorld(world.Options)
			}
			out.Reset()
			world.Trace = d.Cmd == "trace"
			if err := world.Play(t.Context(), d.Input); err != nil {
				d.Fatalf(t, "%v", err)
			}
			if misses := world.Report().Misses; len(misses) > 0 {
				d.Fatalf(t, "%s\n%s", strings.Join(misses, "\n"), out.String())
			}
			return out.String()
		})
	})
}
