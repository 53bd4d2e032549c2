package store

import (
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file is a storage node's side of a change of the coordinator's leader. The node learns of
// the new leader from a long poll. It then confirms all the ranges that it leads with one digest, a
// set of hashes, and reports only those on which the leader's range map differs. Package rangemap
// explains the digest.

const (
	// digestTimeoutTicks is how long a digest may go unanswered before every range reports instead.
	digestTimeoutTicks = 5 * ticksPerSecond
	// busiestReported ranges report along with a digest, which carries no loads. The other ranges
	// that have traffic report at the end of the load window, as always.
	busiestReported = 32
)

// confirmation is how far the node has come in confirming its ranges.
type confirmation struct {
	// doneFor is the last leader that has answered a digest, or has been sent every report instead.
	doneFor leadership.Fence
	// sentFor is the leader to which this stream has carried a digest, at sentAt.
	sentFor leadership.Fence
	sentAt  tick
	// serial is the number of the digest's pack.
	serial uint64
}

// beginStream arranges for a new stream to carry all that the coordinator may lack. A digest finds
// that, even if the leader is the same. But a report without a receipt may yet arrive after the
// digest, so its range reports again.
func (n *node) beginStream() {
	n.confirmation = confirmation{}
	receipted := n.reports.ranges.BeginStream()
	if n.fence == (leadership.Fence{}) {
		n.reportAll()
	}
	for _, r := range n.replicas {
		if r.reportedInPack > receipted && r.reportedTo == n.fence {
			n.reports.add(r)
		}
	}
}

// takeDigest returns nil unless a digest is due.
func (n *node) takeDigest() *rangemap.Digest {
	c := &n.confirmation
	if !c.doneFor.Before(n.fence) || c.sentFor == n.fence {
		return nil
	}
	c.sentFor = n.fence
	c.sentAt = n.now
	n.reports.ranges.DropBulk()
	digest := new(rangemap.Digest)
	for _, r := range n.replicas {
		if !r.leads() {
			continue
		}
		described := pdext.RangeOfReport(n.report(r))
		if !n.mayReport(r) {
			digest.Withhold(&described)
			n.reports.addLater(r)
			continue
		}
		described.Bytes += int64(r.reportedStoredBytes.Load())
		digest.Add(&described)
		r.reportedTo = n.fence
		if r.hasOwnDownTime() {
			n.reports.add(r)
		}
	}
	for _, id := range n.meter.Busiest(busiestReported) {
		if r := n.replicas[id]; r != nil {
			n.reports.add(r)
		}
	}
	return digest
}

// hasOwnDownTime says whether one of r's replicas is down although its node is alive. Such a range
// needs a report of its own, because a digest gives only one down time for each node.
func (r *replica) hasOwnDownTime() bool {
	return r.group != nil && slices.ContainsFunc(r.Region.Peers, func(p *metapb.Peer) bool {
		return r.group.followers[p.Id].isDown()
	})
}

// reportDiffering takes the answer to a digest.
func (n *node) reportDiffering(from leadership.Fence, differing rangemap.BucketSet) {
	if from != n.confirmation.sentFor {
		return
	}
	n.confirmation.doneFor = from
	for id, r := range n.replicas {
		if differing.Has(rangemap.RangeID(id)) && r.leads() {
			n.reports.addInBulk(r)
		}
	}
}

func (n *node) tickConfirmation() {
	c := &n.confirmation
	if n.reports.ranges.AwaitsReceipt(c.serial) {
		c.sentAt = n.now // The leader is only slow, and a report of every range would not help it.
	}
	if c.doneFor.Before(c.sentFor) && n.now-c.sentAt > digestTimeoutTicks {
		slog.Debug("a digest went unanswered, so every range reports", "node", n.id)
		c.doneFor = c.sentFor
		n.reportAll()
	}
}
