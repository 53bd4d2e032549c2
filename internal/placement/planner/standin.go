package planner

import "github.com/ledgerline/meridian/internal/placement/rangemap"

// A stand-in is a node that started empty at the address of an older node, as happens when a
// machine boots without its data disk mounted. If the older node returns with its own disk, it
// takes its address back, and the stand-in's data is lost. One mistake often affects several
// machines, so all stand-ins may be lost at the same moment. Therefore no range may come to depend
// on stand-ins for its majority. journal/storage-node-old-disks.md has the history.

// findStandIns sets each node's standIn, and reports whether any has changed.
func (t *nodeTable) findStandIns() (changed bool) {
	// mayReturn has the addresses of displaced nodes. IDs rise, so those seen so far are older.
	mayReturn := map[string]bool{}
	for _, n := range t.all {
		was := n.standIn
		n.standIn = !n.Lost && mayReturn[n.Addr]
		changed = changed || n.standIn != was
		if n.Displaced && n.State != rangemap.Removed {
			mayReturn[n.Addr] = true
		}
	}
	return changed
}

// roomForStandIns is how many more stand-ins a range can have once it has gained a voter, and keep
// them a minority. It is negative if the range has too many. A stand-in that is about to be removed
// still counts, because the new voter joins before the old one leaves.
func (p *Planner) roomForStandIns(r *rangemap.Range) int {
	voters := min(p.countVoters(r).voters+1, p.rules.at(r.Start).Replicas)
	room := (voters - 1) / 2
	for _, replica := range r.Replicas {
		if p.node(replica.Node).standIn {
			room--
		}
	}
	return room
}

// oneStandInTooMany says whether a replica on n would make a range depend on stand-ins.
func (p *Planner) oneStandInTooMany(r *rangemap.Range, n *node) bool {
	return n.standIn && p.roomForStandIns(r) <= 0
}
