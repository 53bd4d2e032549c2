package store

import (
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file is a storage node's side of a change of the coordinator's leader. The node learns of
// the new leader from a long poll. It then confirms all the ranges that it leads with one digest, a
// set of hashes, and reports only those on which the leader's range map differs. Package rangemap
// explains the digest.

const (
	// digestTimeoutTicks is how long a digest may go unanswered before every range reports instead.
	digestTimeoutTicks = 5 * ticksPerSecond
	retryWithheldTicks = ticksPerSecond / 2
	// busiestReported ranges report along with a digest, which carries no loads. The other ranges
	// that have traffic report at the end of the load window, as always.
	busiestReported = 32
)

// confirmation is how far the node has come in confirming its ranges.
type confirmation struct {
	// doneFor is the last leader that has answered a digest and all its items, or has been sent
	// every report instead.
	doneFor leadership.Fence
	// sentFor is the leader to which this stream has carried a digest.
	sentFor leadership.Fence
	// sentAt and serial are the time and the number of the last pack with the digest or its items.
	sentAt tick
	serial uint64
	// toItemize has the ranges of the differing buckets that have yet to be compared. itemsAreDue
	// says that the leader has answered all that was sent before them.
	toItemize   []*replica
	itemsAreDue bool
	// withheld has the ranges that could not be vouched for, and are itemized once they can. Just
	// after a recovery that may be all of them.
	withheld map[*replica]bool
	// checks must be over before the digest is made, if the leader has demanded them.
	checks recheckPass
}

func (c *confirmation) awaitsAnswerFrom(leader leadership.Fence) bool {
	return leader == c.sentFor && c.doneFor.Before(c.sentFor)
}

// beginStream arranges for a new stream to carry all that the coordinator may lack. A digest finds
// that, even if the leader is the same. But a report without a receipt may yet arrive after the
// digest, so its range reports again.
func (n *node) beginStream() {
	n.beginConfirmation()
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

func (n *node) beginConfirmation() {
	n.confirmation = confirmation{}
	if n.checksDigest() {
		n.beginRecheckPass()
	}
}

// takeDigest returns nil unless a digest is due.
func (n *node) takeDigest() *rangemap.Digest {
	c := &n.confirmation
	if !c.doneFor.Before(n.fence) || c.sentFor == n.fence || n.isInRecheckPass() {
		return nil
	}
	*c = confirmation{sentFor: n.fence, sentAt: n.now, withheld: map[*replica]bool{}}
	if !n.owesRechecks() {
		// Otherwise reports have gone ahead on this stream, and may be absorbed after the digest.
		n.reports.ranges.DropBulk()
	}
	digest := new(rangemap.Digest)
	for _, r := range n.replicas {
		if !r.leads() {
			continue
		}
		if described, ok := n.vouchFor(r); ok {
			digest.Add(&described)
		} else {
			digest.Withhold(&described)
		}
	}
	for _, id := range n.meter.Busiest(busiestReported) {
		if r := n.replicas[id]; r != nil {
			n.reports.add(r)
		}
	}
	return digest
}

// vouchFor describes a range that is led here, and says whether that may stand for its report. If
// not, the range is withheld.
func (n *node) vouchFor(r *replica) (described rangemap.Range, ok bool) {
	described = protocol.RangeOfReport(n.report(r))
	if !n.mayReport(r) || !n.passesRecheck(r) {
		n.confirmation.withheld[r] = true
		return described, false
	}
	delete(n.confirmation.withheld, r)
	described.Bytes += int64(r.reportedStoredBytes.Load())
	r.reportedTo = n.fence
	if n.hasOwnDownTime(r) {
		n.reports.add(r)
	}
	return described, true
}

// hasOwnDownTime says whether one of r's replicas is down although its node is alive. Such a range
// needs a report of its own, because a digest gives only one down time for each node.
func (n *node) hasOwnDownTime(r *replica) bool {
	return slices.ContainsFunc(r.Region.Peers, func(p *metapb.Peer) bool {
		return (r.group != nil && r.group.followers[p.Id].isDown()) || n.isLeftBehind(r, p)
	})
}

// reportDiffering takes the answer to a digest.
func (n *node) reportDiffering(
	from leadership.Fence, differing rangemap.BucketSet, takesItems bool,
) {
	c := &n.confirmation
	if !c.awaitsAnswerFrom(from) {
		return
	}
	if !takesItems {
		for r := range c.withheld {
			n.reports.addLater(r)
		}
		clear(c.withheld)
	}
	c.toItemize = nil
	for id, r := range n.replicas {
		if !differing.Has(rangemap.RangeID(id)) || !r.leads() {
			continue
		}
		if takesItems {
			c.toItemize = append(c.toItemize, r)
		} else {
			n.reports.addInBulk(r)
		}
	}
	n.goOnItemizing()
}

// reportUnconfirmed takes the answer to a pack of items.
func (n *node) reportUnconfirmed(from leadership.Fence, ids []uint64) {
	if !n.confirmation.awaitsAnswerFrom(from) {
		return
	}
	for _, id := range ids {
		if r := n.replicas[id]; r != nil {
			n.reports.addInBulk(r)
		}
	}
	n.goOnItemizing()
}

func (n *node) goOnItemizing() {
	c := &n.confirmation
	c.sentAt = n.now
	c.itemsAreDue = len(c.toItemize) > 0
	if c.itemsAreDue {
		n.reports.wakeSender()
	} else {
		c.doneFor = c.sentFor
		c.toItemize = nil
	}
}

// takeItems returns nil unless a pack of items is due.
func (n *node) takeItems() *rangemap.Itemized {
	c := &n.confirmation
	if !c.itemsAreDue {
		return nil
	}
	c.itemsAreDue = false
	c.sentAt = n.now
	count := min(len(c.toItemize), rangemap.MaxItems)
	items := new(rangemap.Itemized)
	for _, r := range c.toItemize[:count] {
		if !n.hasReplica(r) || !r.leads() {
			continue
		}
		if described, ok := n.vouchFor(r); ok {
			items.Add(&described)
		}
	}
	c.toItemize = c.toItemize[count:]
	return items
}

// retryWithheld begins another round of items, if the last is over and there is any to send.
func (n *node) retryWithheld() {
	c := &n.confirmation
	if c.doneFor != n.fence {
		return
	}
	for r := range c.withheld {
		if !n.hasReplica(r) || !r.leads() {
			delete(c.withheld, r)
		} else if n.mayReport(r) && n.passesRecheck(r) {
			c.toItemize = append(c.toItemize, r)
		}
	}
	c.doneFor = leadership.Fence{}
	n.goOnItemizing()
}

func (n *node) tickConfirmation() {
	n.advanceRecheckPass()
	if n.now%retryWithheldTicks == 0 {
		n.retryWithheld()
	}
	c := &n.confirmation
	if n.reports.ranges.AwaitsReceipt(c.serial) {
		c.sentAt = n.now // The leader is only slow, and a report of every range would not help it.
	}
	if c.doneFor.Before(c.sentFor) && n.now-c.sentAt > digestTimeoutTicks {
		slog.Debug("a digest went unanswered, so every range reports", "node", n.id)
		*c = confirmation{doneFor: c.sentFor, sentFor: c.sentFor}
		n.reportAll()
	}
}
