package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// During a reboot of over 3 s the other node steps down for lack of a majority. The ranges must not
// then wait for Raft's own timeout. The time is simulated, so the machine's speed does not matter.
func TestRangesResumeWithinTwoSecondsOfARebootBesideADeadNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const ranges = 16
	for _, down := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			c := newCluster(t, 3, ranges)
			c.hosts[2].stop()
			for i := range ranges {
				c.write(testKey(i), "", "v")
			}
			c.hosts[1].stop()
			c.hosts[1].reboot()
			time.Sleep(down)
			c.hosts[1].start()
			began := time.Now()
			for i := range ranges {
				c.write(testKey(i), "v", "w")
			}
			took := time.Since(began)
			t.Logf("the last range took a write after %v", took)
			if took > 2*time.Second && seeded.Simulated() {
				t.Error("the ranges waited for Raft's timeout")
			}
		})
	}
}

func TestTheHasteAfterARebootIsMissedWhenRemoved(t *testing.T) {
	labtest.Heavy(t)
	mutant.Caught(t, "./internal/store", "^TestRangesResumeWithinTwoSeconds", "Raft's timeout",
		mutant.Edit{
			File: "internal/store/group.go", Old: "n.shouldCampaignAgain(r) {", New: "false {",
		}, mutant.Edit{
			File: "internal/store/receive.go", Old: "r.group.refusedIn = r.Term", New: "",
		})
}
