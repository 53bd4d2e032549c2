package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/reportqueue"
	"github.com/ledgerline/meridian/internal/store/wire"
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

// A pass of checks ends without this range's, whose leader is cut off.
func TestACheckedDigestLeavesOutARangeWithoutAQuorum(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.awaitQuiescence()
	leader := c.hostOf(c.routeTo(testKey(0)).leader)
	leader.inspect(func(n *node) {
		leader.side.Store(1)
		n.beginRechecks(n.fence)
		n.confirmation.checks.endsAt = n.now
		n.tickConfirmation()
		b := n.takeBatch(true)
		if b.digest == nil || b.digest.Sums != new(rangemap.Digest).Sums || len(b.reports) > 0 {
			t.Error("it vouches for a range without the quorum check that was demanded")
		}
		n.reportDiffering(n.fence, rangemap.BucketSet{}, true)
		for r := range n.confirmation.withheld {
			n.passesRecheck(r)
			r.recheck.passed = true
			n.retryWithheld()
			if isItemized := n.takeItems() != nil; isItemized != n.mayReport(r) {
				t.Error("a range that was withheld is not itemized once it may report")
			}
		}
	})
}

// All happens in one turn, so that the node's own stream takes nothing.
func TestDemandedChecksEndInADigestAndOnlyWhatDiffersReports(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.awaitQuiescence()
	route := c.routeTo(testKey(0))
	c.await("the range may report", func() (mayReport bool) {
		c.hostOf(route.leader).inspect(func(n *node) {
			r := n.replicas[route.Region.Id]
			mayReport = n.mayReport(r) && !n.reports.ranges.IsReady()
			if mayReport {
				expectOnlyWhatDiffers(t, n, r)
			}
		})
		return mayReport
	})
}

func expectOnlyWhatDiffers(t *testing.T, n *node, r *replica) {
	n.reports.ranges = reportqueue.New[*replica]()
	n.beginRechecks(n.fence)
	if n.takeBatch(true).digest != nil {
		t.Error("the digest does not wait for the checks")
	}
	for _, led := range n.replicas {
		for _, p := range led.Region.Peers {
			if led.recheck != nil {
				n.noteRecheck(led, wire.Message{From: p.Id, Index: led.recheck.id})
			}
		}
	}
	b := n.takeBatch(true)
	if b.digest == nil || !b.checksDigest || len(b.reports) > 0 {
		t.Error("the checks end in reports, and not in a digest")
	}
	all := ^uint64(0)
	n.reportDiffering(n.fence, rangemap.BucketSet{all, all, all, all}, true)
	b = n.takeBatch(true)
	if b.items == nil || len(b.items.Items) == 0 || len(b.reports) > 0 {
		t.Error("buckets that differ are reported, and not itemized")
	}
	n.reportUnconfirmed(n.fence, []uint64{r.id()})
	b = n.takeBatch(true)
	if len(b.reports) != 1 || n.confirmation.doneFor != n.fence {
		t.Errorf("%d ranges report where one differed", len(b.reports))
	}
}
