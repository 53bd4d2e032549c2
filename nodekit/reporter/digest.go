package reporter

import (
	"log/slog"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/reportqueue"
)

// This file is a storage node's side of a change of the coordinator's leader. The node confirms all
// the ranges that it leads with one digest, a set of hashes, and reports only those on which the
// leader's range map differs. Package model explains the digest.

const (
	// DigestTimeoutTicks is how long a digest may go unanswered before every range reports instead.
	DigestTimeoutTicks = 5 * ticksPerSecond
	retryWithheldTicks = ticksPerSecond / 2
	// busiestReported ranges report along with a digest, which carries no loads. The other ranges
	// that have traffic report when their load changes, as always.
	busiestReported = 32
)

// progress is how far the node has come in confirming its ranges.
type progress[R comparable] struct {
	// doneFor is the last leader that has answered a digest and all its items, or has been sent
	// every report instead.
	doneFor model.Fence
	// sentFor is the leader to which this stream has carried a digest.
	sentFor model.Fence
	// sentAt and serial are the time and the number of the last pack with the digest or its items.
	sentAt Tick
	serial uint64
	// toItemize has the ranges of the differing buckets that have yet to be compared. itemsAreDue
	// says that the leader has answered all that was sent before them.
	toItemize   []R
	itemsAreDue bool
	// withheld has the ranges that could not be vouched for, and are itemized once they can. Just
	// after a recovery that may be all of them.
	withheld map[R]bool
	// checks must be over before the digest is made, if the leader has demanded them.
	checks checkPass[R]
}

func (c *progress[R]) awaitsAnswerFrom(leader model.Fence) bool {
	return leader == c.sentFor && c.doneFor.Before(c.sentFor)
}

// IsConfirmed says that the present leader has answered a digest and all its items, or that every
// range has been queued instead.
func (p *Reporter[R]) IsConfirmed() bool { return p.progress.doneFor == p.node.Fence() }

// BeginStream arranges for a new stream to carry all that the coordinator may lack. A digest finds
// that, even if the leader is the same. But a report without a receipt may yet arrive after the
// digest, so its range reports again.
func (p *Reporter[R]) BeginStream() {
	p.answers = nil // Their numbers are another stream's.
	p.unheard.isDue = true
	p.beginDigest()
	receipted := p.queue.BeginStream()
	if p.isUnderPD() {
		p.addAll()
	}
	for _, r := range p.node.Led() {
		marks := p.node.Marks(r)
		if marks.InPack > receipted && marks.ReportedTo == p.node.Fence() {
			p.Add(r)
		}
	}
}

func (p *Reporter[R]) beginDigest() {
	p.progress = progress[R]{}
	if p.checksDigest() {
		p.beginChecks()
	}
}

// takeDigest returns nil unless a digest is due.
func (p *Reporter[R]) takeDigest() *model.Digest {
	c := &p.progress
	fence := p.node.Fence()
	if !c.doneFor.Before(fence) || c.sentFor == fence || p.isChecking() {
		return nil
	}
	*c = progress[R]{sentFor: fence, sentAt: p.node.Now(), withheld: map[R]bool{}}
	if !p.owesChecks() {
		// Otherwise reports have gone ahead on this stream, and may be absorbed after the digest.
		p.queue.DropBulk()
	}
	digest := new(model.Digest)
	for _, r := range p.node.Led() {
		if described := p.node.Describe(r); p.vouchFor(r) {
			digest.Add(&described)
		} else {
			digest.Withhold(&described)
		}
	}
	for _, id := range p.node.Busiest(busiestReported) {
		if r, isHere := p.node.Find(id); isHere {
			p.Add(r)
		}
	}
	return digest
}

// vouchFor says whether the description of a range that is led here may stand for its report. If
// not, the range is withheld.
func (p *Reporter[R]) vouchFor(r R) bool {
	if !p.node.MayReport(r) || !p.passesCheck(r) {
		p.progress.withheld[r] = true
		return false
	}
	delete(p.progress.withheld, r)
	p.node.Marks(r).ReportedTo = p.node.Fence()
	if p.node.HasOwnDownTime(r) {
		p.Add(r) // A digest gives only one down time for each node.
	}
	return true
}

// NoteDiffering takes the answer to a digest.
func (p *Reporter[R]) NoteDiffering(from model.Fence, differing model.BucketSet, takesItems bool) {
	c := &p.progress
	if !c.awaitsAnswerFrom(from) {
		return
	}
	if !takesItems {
		for r := range c.withheld {
			p.queue.Postpone(r, reportqueue.Changed)
		}
		clear(c.withheld)
	}
	c.toItemize = nil
	for id, r := range p.node.Led() {
		if !differing.Has(model.RangeID(id)) {
			continue
		}
		if takesItems {
			c.toItemize = append(c.toItemize, r)
		} else {
			p.AddInBulk(r)
		}
	}
	p.goOnItemizing()
}

// NoteUnconfirmed takes the answer to a pack of items.
func (p *Reporter[R]) NoteUnconfirmed(from model.Fence, ids []uint64) {
	if !p.progress.awaitsAnswerFrom(from) {
		return
	}
	for _, id := range ids {
		if r, isHere := p.node.Find(id); isHere {
			p.AddInBulk(r)
		}
	}
	p.goOnItemizing()
}

func (p *Reporter[R]) goOnItemizing() {
	c := &p.progress
	c.sentAt = p.node.Now()
	c.itemsAreDue = len(c.toItemize) > 0
	if c.itemsAreDue {
		p.Wake()
	} else {
		c.doneFor = c.sentFor
		c.toItemize = nil
	}
}

// takeItems returns nil unless a pack of items is due.
func (p *Reporter[R]) takeItems() *model.Itemized {
	c := &p.progress
	if !c.itemsAreDue {
		return nil
	}
	c.itemsAreDue = false
	c.sentAt = p.node.Now()
	count := min(len(c.toItemize), model.MaxItems)
	items := new(model.Itemized)
	for _, r := range c.toItemize[:count] {
		if p.node.Leads(r) && p.vouchFor(r) {
			described := p.node.Describe(r)
			items.Add(&described)
		}
	}
	c.toItemize = c.toItemize[count:]
	return items
}

// retryWithheld begins another round of items, if the last is over and there is any to send.
func (p *Reporter[R]) retryWithheld() {
	if !p.IsConfirmed() {
		return
	}
	c := &p.progress
	for r := range c.withheld {
		if !p.node.Leads(r) {
			delete(c.withheld, r)
		} else if p.mayReport(r) {
			c.toItemize = append(c.toItemize, r)
		}
	}
	c.doneFor = model.Fence{}
	p.goOnItemizing()
}

func (p *Reporter[R]) tickDigest(now Tick) {
	if now%retryWithheldTicks == 0 {
		p.retryWithheld()
	}
	c := &p.progress
	if p.queue.AwaitsReceipt(c.serial) {
		c.sentAt = now // The leader is only slow, and a report of every range would not help it.
	}
	if c.doneFor.Before(c.sentFor) && now-c.sentAt > DigestTimeoutTicks {
		slog.Debug("a digest went unanswered, so every range reports", "node", p.id)
		*c = progress[R]{doneFor: c.sentFor, sentFor: c.sentFor}
		p.addAll()
	}
}
