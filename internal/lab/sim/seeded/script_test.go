package seeded

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
)

// endVariable says how TestAScriptTakesNoRealTime ends.
const endVariable = "MERIDIAN_SCRIPT_END"

func TestAScriptTakesNoRealTime(t *testing.T) {
	if detectsRaces() {
		t.Skip("under the race detector, time is real")
	}
	if Replayed(t) {
		return
	}
	t.Run("in a subtest", func(t *testing.T) {
		t.Parallel()
		time.Sleep(50 * time.Minute)
		switch os.Getenv(endVariable) {
		case "fails":
			t.Error("the script fails")
		case "panics":
			panic("the script panics")
		case "exits":
			os.Exit(0)
		case "is cut short":
			runtime.Goexit()
		case "hangs":
			select {}
		}
	})
}

func TestAScriptPassesOnlyIfItsBodyReturns(t *testing.T) {
	if detectsRaces() {
		t.Skip("under the race detector, no script is replayed")
	}
	for _, end := range []string{"fails", "panics", "exits", "is cut short", "hangs"} {
		parent := exec.Command(os.Args[0], "-test.run=TestAScriptTakesNoRealTime")
		parent.Env = append(os.Environ(), endVariable+"="+end)
		output, err := parent.CombinedOutput()
		if err == nil || !strings.Contains(string(output), "seed 1 did not pass") {
			t.Errorf("a script that %s ends with %v:\n%s", end, err, output)
		}
	}
}
