package cores

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestMutantsOfTheCoresAreCaught(t *testing.T) {
	const dir = "internal/tso/cores/"
	for test, m := range map[string]mutant.Mutant{
		"TestTakenNames": {
			File: dir + "sharer.go", Old: "fewest := (s.loops + 1) / 2", New: "fewest := 1",
			Says: "a squatter has left",
		},
		"TestStarvedThreads": {
			File: dir + "sharer.go", Old: "s.hunger >= fullReviews", New: "false",
			Says: "in a storm",
		},
		"TestANeighboursCollections": {
			File: dir + "sharer.go", Old: "s.slack > 0 &&", New: "s.slack > 0.3 &&",
			Says: "between collections",
		},
		"TestOnlyOneFrontend": {
			File: dir + "sharer.go", Old: " && slices.Equal(s.freeCores(), s.spare)", New: "",
			Says: "with one core to spare",
		},
		"TestLoopsLeaveCores": {
			File: dir + "sharer.go", Old: "max(2*s.lastRest, firstRest)", New: "firstRest",
			Says: "beside a stranger",
		},
		"TestGoHasFewerProcessors": {
			File: dir + "sharer.go", Old: "s.setProcessors(0)\n\t\treturn", New: "return",
			Says: "after an election",
		},
		"TestEveryLoopAndRaft": {
			File: dir + "sharer.go", Old: ", s.loops+2)", New: ")", Says: "leaves 9 processors",
		},
		"TestCoresThatAnOperator": {
			File: dir + "sharer.go", Old: "s.followOperator()", New: "", Says: "after taskset",
		},
		"TestNothingIsPinned": {
			File: dir + "sharer.go", Old: "u.loopsRan > u.othersRan", New: "true",
			Says: "with busier threads",
		},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./"+dir, "^"+test)
		})
	}
}
