package placesim

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// sendDigest has a node send a new coordinator one digest of the ranges that it leads, and then
// report the buckets that differ. The reports that it sent while there was no coordinator are lost,
// so the digest alone must reveal those changes.
func (w *World) sendDigest(n *node, candidates []*keyRange) {
	var digest rangemap.Digest
	var led []*keyRange
	var described []rangemap.Range
	seen := map[*keyRange]bool{}
	for _, r := range candidates {
		if r.leader != n || w.ranges[r.id-1] == nil || seen[r] {
			continue
		}
		seen[r] = true
		led = append(led, r)
		described = append(described, w.reportOf(r))
		digest.Add(&described[len(described)-1])
	}
	term := n.link.fence
	n.link.lastArrival = max(n.link.lastArrival, w.now+w.randomUpTo(w.config.Delay))
	w.after(n.link.lastArrival-w.now, func() {
		c := &w.coordinator
		if c.planner == nil || c.term != term {
			return
		}
		differing, _ := c.ranges.ConfirmDigest(n.ID, &digest, w.now) // The node is known.
		for i, r := range led {
			if differing.Has(r.id) {
				w.after(w.randomUpTo(maxCommandDelay), func() { w.sendReport(r) })
				continue
			}
			w.judgeConfirmed(r, &described[i])
			// A digest has one down time for each node. A replica that has failed on a live node
			// has a down time of its own, so its range is reported.
			broken := slices.ContainsFunc(r.replicas, func(r replica) bool {
				return r.brokenAt > 0
			})
			if broken {
				w.sendReport(r)
			} else if r.reads+r.writes > 0 {
				w.after(w.randomUpTo(measureFor-w.config.Delay), func() { w.sendReport(r) })
			}
		}
	})
}

// judgeConfirmed checks a confirmation, by comparing the range map's range field by field with what
// the node described.
func (w *World) judgeConfirmed(r *keyRange, described *rangemap.Range) {
	mapped, _ := w.coordinator.ranges.Stored(r.id)
	sameHealth := slices.EqualFunc(mapped.Replicas, described.Replicas,
		func(a, b rangemap.Replica) bool {
			return a.Pending == b.Pending && a.Down() == b.Down() && a.DownSeconds <= b.DownSeconds
		})
	sizeError := max(mapped.Bytes-described.Bytes, described.Bytes-mapped.Bytes)
	if described.SameRoute(&mapped) && sameHealth && sizeError <= described.Bytes/30+64<<10 {
		r.freshIn = w.coordinator.term
	} else if mapped.Fresh {
		w.report.FalseConfirmations++
		w.trace("FALSELY CONFIRMED %+v, which is %+v", mapped, *described)
	}
}
