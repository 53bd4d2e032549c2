package placement_test

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// After `recover`, the leader's route may be from before a split. Here that route is on nodes 1, 2
// and 3. The upper half has since moved to nodes 1, 4 and 5, and node 3 has died, so the old route
// gives way only after a silence. The lower half keeps the range's ID, and reports often because it
// is in use. The control leaves it idle.
func TestBothHalvesOfAForgottenSplitGetRoutesAfterRecover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, isBusy := range map[string]bool{"control": false, "the lower half is busy": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, true)
			const lowerID = 200
			f.judges(2, func(r rangemap.Range) protocol.Verdict {
				if r.ID == lowerID {
					return protocol.Holds
				}
				return protocol.Unaffected
			})
			f.answers(4, protocol.Holds)
			f.answers(5, protocol.Holds)
			lower := report(lowerID, "g", "k", 4, 1)
			f.takes(f.report(lower))

			const limit = 30 * time.Second
			const step = 300 * time.Millisecond
			for range limit / step {
				if isBusy {
					f.report(lower)
				}
				if f.has(f.report(report(400, "k", "p", 4, 5), 1, 4, 5)) {
					return
				}
				f.clock.Sleep(step / 3)
				f.skipped.Add(int64(2 * step / 3))
			}
			t.Fatalf("all its three replicas are well, but the upper half has no route after %v",
				limit)
		})
	}
}
