package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/reporter"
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
			isSettled = !n.reports.HasReports()
			for _, r := range n.replicas {
				isSettled = isSettled && !n.reports.AwaitsReceipt(r)
			}
			if !isSettled {
				return
			}
			n.reports.BeginStream()
			first := n.reports.TakeBatch(false)
			if first.Digest == nil || len(first.Reports) > 0 {
				t.Error("a new stream begins with reports, and not with a digest")
			}
			n.reports.NoteReceipt(first.NameSerial)
			tickReportsAfter(n, 2*reporter.DigestTimeoutTicks)
			if n.reports.HasReports() {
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
		n.reports.NoteChecksDemanded(n.fence)
		tickReportsAfter(n, reporter.CheckWaitTicks)
		b := n.reports.TakeBatch(true)
		if b.Digest == nil || b.Digest.Sums != new(rangemap.Digest).Sums || len(b.Reports) > 0 {
			t.Error("it vouches for a range without the quorum check that was demanded")
		}
		n.reports.NoteDiffering(n.fence, rangemap.BucketSet{}, true)
		source := reportSource{n}
		for _, r := range source.Led() {
			source.PassesCheck(r)
			r.recheck.passed = true
			tickReportsAfter(n, 0)
			isItemized := n.reports.TakeBatch(true).Items != nil
			if isItemized != source.MayReport(r) {
				t.Error("a range that was withheld is not itemized once it may report")
			}
		}
	})
}

// All happens in one iteration, so that the node's own stream takes nothing.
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
			mayReport = (reportSource{n}).MayReport(r) && !n.reports.HasReports()
			if mayReport {
				expectOnlyWhatDiffers(t, n, r)
			}
		})
		return mayReport
	})
}

func expectOnlyWhatDiffers(t *testing.T, n *node, r *replica) {
	own := n.reports
	defer func() { n.reports = own }()
	n.reports = reporter.New(n.id, reportSource{n})
	n.reports.NoteChecksDemanded(n.fence)
	if n.reports.TakeBatch(true).Digest != nil {
		t.Error("the digest does not wait for the checks")
	}
	for _, led := range n.replicas {
		for _, p := range led.Region.Peers {
			if led.recheck != nil &&
				led.noteRecheck(wire.Message{From: p.Id, Index: led.recheck.id}) {
				n.reports.NoteChecked(led)
			}
		}
	}
	b := n.reports.TakeBatch(true)
	if b.Digest == nil || !b.DigestIsChecked || len(b.Reports) > 0 {
		t.Error("the checks end in reports, and not in a digest")
	}
	all := ^uint64(0)
	n.reports.NoteDiffering(n.fence, rangemap.BucketSet{all, all, all, all}, true)
	b = n.reports.TakeBatch(true)
	if b.Items == nil || len(b.Items.Items) == 0 || len(b.Reports) > 0 {
		t.Error("buckets that differ are reported, and not itemized")
	}
	n.reports.NoteUnconfirmed(n.fence, []uint64{r.id()})
	b = n.reports.TakeBatch(true)
	if len(b.Reports) != 1 || !n.reports.IsConfirmed() {
		t.Errorf("%d ranges report where one differed", len(b.Reports))
	}
}

// tickReportsAfter gives only the node's reports a tick, at least so much later. The tick is one
// that retries withheld ranges, and in which no unchanged range takes its turn to report.
func tickReportsAfter(n *node, wait reporter.Tick) {
	now := n.now
	n.now += tick(wait)
	for n.now%ticksPerSecond != ticksPerSecond/2 {
		n.now++
	}
	n.reports.Tick()
	n.now = now
}

func TestRemovedRulesOfTheDigestAreCaught(t *testing.T) {
	const digest = "../../nodekit/reporter/digest.go"
	mutant.EachCaught(t, "internal/store", map[string]mutant.Mutant{
		"TestACheckedDigestLeavesOutARangeWithoutAQuorum": {
			File: digest, Old: " || !p.passesCheck(r)", Says: "without the quorum check",
		},
		"TestNeitherANewStreamNorASlowLeaderMakesAllRangesReport": {
			File: digest, Old: "p.queue.AwaitsReceipt(c.serial)", New: "false",
			Says: "yet to come to the digest",
		},
	})
}
