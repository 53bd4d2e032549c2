package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Take a range with one dead replica, and another on a node that is alive but cannot reach the
// coordinator. To the planner two of its three nodes are silent, so it seems to have no majority,
// and it would never be repaired.
//
// The range's last report says that the second replica is up, but that cannot settle the matter: a
// leader that loses its majority stops reporting, so an old report would say the same. Only a
// recent report is evidence. Our storage nodes therefore repeat the reports of such ranges every 2
// s, and each report shows that the majority was there when it was sent.

// evidenceLifetime is how long such a report counts.
const evidenceLifetime = 6 * time.Second

// majorityEvidence has the time of the last report of each range whose majority depends on a Silent
// node.
type majorityEvidence map[rangemap.RangeID]time.Duration

func (e majorityEvidence) isRecent(id rangemap.RangeID, now time.Duration) bool {
	at, ok := e[id]
	return ok && now-at < evidenceLifetime
}

func (e majorityEvidence) expire(now time.Duration) {
	for id := range e {
		if !e.isRecent(id, now) {
			delete(e, id)
		}
	}
}

// noteEvidence takes a range's new report as a sign of life from the Silent nodes that it lists as
// up, if the range has no majority without them.
func (p *Planner) noteEvidence(r *rangemap.Range) {
	delete(p.evidence, r.ID)
	if !slices.ContainsFunc(r.Replicas, rangemap.Replica.Down) || !p.commandable(r) {
		return
	}
	c := p.countVoters(r)
	if !isMajority(c.live, c.voters) && p.node(r.Leader).Stats.DetectsDownReplicas {
		p.evidence[r.ID] = p.now
	}
}

// provedLive says whether a replica on a Silent node has lately been part of its range's majority.
func (p *Planner) provedLive(r *rangemap.Range, replica rangemap.Replica) bool {
	return p.evidence.isRecent(r.ID, p.now) && !replica.Down() &&
		p.node(replica.Node).trouble == Silent
}
