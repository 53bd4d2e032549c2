package workgate_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestMutantsOfTheLullsAreCaught(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{File: "turnstile.go", Old: "t.lulls.awaitIfDue()", Says: "beside a waiting"},
		{File: "lull.go", Old: " || runnableGoroutines() == 0", Says: "with empty run queues"},
		{File: "lull.go", Old: "> maxLullWait", New: "> 100*maxLullWait", Says: "never came"},
	} {
		m.File = "internal/workgate/" + m.File
		m.CaughtBy(t, "./internal/workgate", "^TestTurnstilesStop")
	}
}
