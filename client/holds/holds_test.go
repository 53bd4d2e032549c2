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

func TestADroppedHoldEnds(t *testing.T) {
	var set Set
	set.Add(5)
	defer set.Add(9).Release()
	for began := time.Now(); set.Oldest() != 9; runtime.GC() {
		if time.Since(began) > time.Minute {
			t.Fatalf("the oldest hold is still %d", set.Oldest())
		}
	}
}
