package routesim

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// In this storm gateways restart from saved editions, beside the relay that lies. A file may be of
// any age or generation, damaged, cut short, or from the cluster of an earlier seed.

func (w *feedWorld) restartFromFile(r *reader, files [][]byte) {
	file := slices.Clone(pick(w.world, files[max(len(files)-1-w.random.IntN(40), 0):]))
	switch w.random.IntN(6) {
	case 0:
		file[w.random.IntN(len(file))] += byte(1 + w.random.IntN(3))
	case 1:
		file = file[:w.random.IntN(len(file))]
	}
	fresh := w.addReader(math.MaxInt)
	w.readers = w.readers[:len(w.readers)-1]
	// What the gateway had before the restart still counts against it.
	*r = reader{Follower: fresh.Follower, versions: r.versions, seenPurges: r.seenPurges}
	parts := slices.Collect(routefeed.SavedStrings(bytes.NewReader(file), math.MaxInt))
	if len(parts) == 0 {
		return
	}
	var blocks []*routefeed.Block
	for _, part := range parts[1:] {
		blocks = append(blocks, routefeed.ParseSaved(part))
	}
	r.saved = routefeed.NewSaved(parts[0], blocks)
	if len(parts)%2 == 0 {
		r.saved.Spread = func(count int, do func(int)) {
			for i := range count {
				do(i)
			}
		}
	}
}

func TestSavedEditionsGiveOutNoOlderOrForgedRoute(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	var files [][]byte
	for seed := range *seeds {
		w := newFeedWorld(seed, reached)
		w.readers = nil // The other storm has the mirrors, and gateways that stay.
		gateway := w.addReader(math.MaxInt)
		for step := range stepsPerSeed {
			w.step()
			for range 1 + seed%7 {
				w.feedStep()
			}
			if step%50 == 0 && w.leader.term.UpToDate() {
				w.catchUpReaders()
				var file bytes.Buffer
				if err := gateway.Edition().Save(&file); err != nil {
					t.Fatal(err)
				}
				files = append(files, file.Bytes())
			}
			if len(files) > 0 && w.random.IntN(20) == 0 {
				w.restartFromFile(gateway, files)
			}
		}
		w.settle()
		w.catchUpReaders()
		if w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
	mustHaveReached(t, reached, "an edition made from a file and changes alone")
}

func TestASavedBlockThatNeedsNoHashIsCaught(t *testing.T) {
	t.Parallel()
	mutant.Mutant{
		File: "client/routefeed/saved.go", Old: "if !ref.names(b) {", New: "if b == nil {",
		Says: "was given out after|went back|forged route|has left",
	}.CaughtBy(t, "./internal/lab/sim/routesim", "TestSavedEditions")
}

func TestEachBoundOnChangesIsMissedWhenTakenOut(t *testing.T) {
	t.Parallel()
	mutant.EachCaught(t, "client/routefeed", map[string]mutant.Mutant{
		"TestAServerThatDeclines": {
			File: "saved.go", Old: "next < s.next+leastStep", New: "next+leastStep == 0",
			Says: "never ends was asked",
		},
		"TestTheLogOfChanges": {
			File: "changelog.go", Old: "l.changes.Len() > maxChanges ||", New: "",
			Says: "the log has",
		},
		"TestAFollowerThatIsTooFarBehind": {
			File: "follower.go", Old: "f.isWhole && lacksSteps", New: "false && lacksSteps",
			Says: "it fetched",
		},
	})
}
