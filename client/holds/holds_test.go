package holds

import (
	"runtime"
	"testing"
	"time"
)

func TestTheOldestHoldLastsUntilAllItsHoldersHaveReleasedIt(t *testing.T) {
	var set Set
	holds := []*Hold{set.Add(5), set.Add(5), set.Add(9), set.Add(0)}
	for i, want := range []int{5, 5, 9, 0} {
		if got := set.Oldest(); int(got) != want {
			t.Errorf("after %d releases, the oldest hold is %d and not %d", i, got, want)
		}
		holds[i].Release()
		holds[i].Release()
	}
}

func TestAHoldOutlastsItsLastReference(t *testing.T) {
	var set Set
	set.Add(5)
	for range 10 {
		runtime.GC()
		time.Sleep(time.Millisecond) // A cleanup would run on another goroutine.
	}
	if set.Oldest() != 5 {
		t.Error("a hold has ended without Release")
	}
}
