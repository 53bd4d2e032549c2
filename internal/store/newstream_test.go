package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// Either would add a report of every range to the load of a leader that is slow already.
func TestNeitherANewStreamNorASlowLeaderMakesAllRangesReport(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.awaitQuiescence()
	leader := c.hostOf(c.routeTo(testKey(0)).leader)
	c.await("every report has its receipt", func() (isSettled bool) {
		leader.inspect(func(n *node) {
			queue := n.reports.ranges
			isSettled = !queue.IsReady()
			for _, r := range n.replicas {
				isSettled = isSettled && !queue.AwaitsReceipt(r.reportedInPack)
			}
			if !isSettled {
				return
			}
			n.beginStream()
			first := n.takeBatch(false)
			if first.digest == nil || len(first.reports) > 0 {
				t.Error("a new stream begins with reports, and not with a digest")
			}
			queue.NoteReceipt(first.nameSerial)
			n.confirmation.sentAt -= 2 * digestTimeoutTicks
			n.tickConfirmation()
			if queue.IsReady() {
				t.Error("ranges report although the leader has yet to come to the digest")
			}
		})
		return isSettled
	})
}
