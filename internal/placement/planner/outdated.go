package planner

import (
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A replica that was reported down is taken to stay down until its range says otherwise. But when a
// zone returns, millions of ranges must say so, and that takes minutes. Their waits would run out
// meanwhile, and healthy replicas would be replaced. So a repair is put off while there is reason
// to think that the good news is only late.

const (
	// maxNewsDelay bounds that, in case the replica is down for a reason of its own.
	maxNewsDelay = 5 * time.Minute
	// lagLasts bridges the moments in a flood at which few reports wait.
	lagLasts = 2 * time.Second
)

// NoteReportsLag tells the planner that many reports have yet to reach the range map.
func (p *Planner) NoteReportsLag(now time.Duration) { p.reportsLagUntil = now + lagLasts }

// UseLinks gives the planner a way to ask whether one node has lately said that it hears another.
func (p *Planner) UseLinks(hears func(node, peer rangemap.NodeID) bool) { p.hears = hears }

// mayBeBack says whether a report that calls a replica on n down is probably out of date.
func (p *Planner) mayBeBack(r *rangemap.Range, n *node, sinceReport time.Duration) bool {
	isHeard := p.hears != nil && n.Fresh && !n.gone() && p.hears(r.Leader, n.ID)
	hasReturnedSince := n.returnedAt > p.now-sinceReport
	return isHeard && n.wanted() && (hasReturnedSince || p.now < p.reportsLagUntil)
}
