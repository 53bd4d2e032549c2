package machine

import "testing"

func TestAQuotaCountsOnlyWhileItOftenRunsOut(t *testing.T) {
	var throttling Throttling
	var use quotaUse
	pass := func(seconds int, throttledPerS uint64, want bool) {
		t.Helper()
		for range seconds {
			use.periods += 10
			use.throttled += throttledPerS
			throttling.note(use)
		}
		if throttling.IsOn() != want {
			t.Errorf("after %+v, IsOn is %t", use, !want)
		}
	}
	use.throttled = 500 // That was before this process began.
	pass(5, 0, false)
	pass(1, 1, false)
	pass(3, 2, true)
	pass(20, 0, true)
	pass(11, 0, false)
}
