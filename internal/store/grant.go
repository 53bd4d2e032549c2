package store

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// The coordinator keeps copies within its budgets (P6) by reserving a rate for each. It cannot keep
// a reservation for ever, and cannot always reach this node to stop the copy. So a command that
// gives a learner's copy a rate is a lease, called a grant, and the sender ends a copy whose grant
// has not been renewed. planner/grant.go has the other side. PD gives no rates, and a copy that it
// has asked for needs no grant.

// setCopyRate begins or renews the grant of a learner's copy, which may have yet to begin.
func (n *node) setCopyRate(r *replica, learner, bytesPerS uint64) {
	if r.group == nil || bytesPerS == 0 {
		return
	}
	f := n.follower(r, learner)
	f.grantedUnder = n.fence
	f.grantLapsesAt = n.Machine.Now() + rangemap.GrantLasts
	f.copyBytesPerS = bytesPerS
	if f.copying != nil {
		f.copying.limiter.SetLimit(rate.Limit(bytesPerS))
	}
}

// lacksGrant says whether a copy must wait, or end. The rate was reserved at one sending node, so a
// new leader, or a range that has just been split off, waits for a grant of its own.
func (n *node) lacksGrant(r *replica, to *metapb.Peer, f *follower) bool {
	return !rangedesc.Votes(to) && r.CopyBytesPerS > 0 && n.Machine.Now() >= f.grantLapsesAt
}

// isStaleGrant says whether a copy's rate came from a coordinator that has been replaced. Such a
// copy must not begin: this node has told the successor which copies it has, and the successor may
// have given the rest of the budget away.
func (n *node) isStaleGrant(grantedUnder leadership.Fence) bool {
	return grantedUnder != (leadership.Fence{}) && grantedUnder.Before(n.fence)
}

// inheritedCopies lists the copies that run here on an earlier coordinator's orders, so that the
// present one can charge them to its budgets.
func (n *node) inheritedCopies() (copies []rangemap.Copy) {
	for id, m := range n.copies.receiving {
		if n.isStaleGrant(m.GrantedUnder) {
			copies = append(copies, rangemap.Copy{
				Range: rangemap.RangeID(id),
				From:  rangemap.NodeID(m.sender),
				To:    rangemap.NodeID(n.id),
				Bytes: int64(m.Bytes),
			})
		}
	}
	if n.copies.sending == 0 {
		return copies
	}
	for r := range n.groups.awake {
		for id, f := range r.group.followers {
			if f.copying != nil && n.isStaleGrant(f.grantedUnder) {
				copies = append(copies, rangemap.Copy{
					Range:     rangemap.RangeID(r.id()),
					From:      rangemap.NodeID(n.id),
					To:        rangemap.NodeID(r.Peer(id).GetStoreId()),
					Bytes:     int64(f.copying.bytes),
					BytesPerS: int64(f.copyBytesPerS),
				})
			}
		}
	}
	return copies
}
