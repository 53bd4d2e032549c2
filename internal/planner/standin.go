package planner

import "github.com/ledgerline/meridian/internal/atlas"

// A stand-in is a node that began empty at the address of an older one, which may yet return on its own disk. The
// stand-in is then lost, and since one mistake often empties several nodes, all may be lost at once. So no range
// may come to need them for its majority.

// findStandIns marks them, and says whether that changed.
func (p *Planner) findStandIns() (changed bool) {
	mayReturn := map[string]bool{} // by address, among the nodes so far, which are the older ones
	for _, n := range p.nodes {
		was := n.standIn
		n.standIn = !n.Lost && mayReturn[n.Addr]
		changed = changed || n.standIn != was
		if n.Displaced && n.State != atlas.Removed {
			mayReturn[n.Addr] = true
		}
	}
	return changed
}

// roomForStandIns is how many more a range can take once it has another voter, and negative if it has too many.
// One that is about to leave counts, since the new voter comes before it goes.
func (p *Planner) roomForStandIns(r *atlas.Range) int {
	voters := min(p.census(r).voters+1, p.ruleAt(r.Start).Replicas)
	room := (voters - 1) / 2
	for _, replica := range r.Replicas {
		if p.node(replica.Node).standIn {
			room--
		}
	}
	return room
}

// oneStandInTooMany says whether a replica on n would make a range depend on stand-ins.
func (p *Planner) oneStandInTooMany(r *atlas.Range, n *node) bool {
	return n.standIn && p.roomForStandIns(r) <= 0
}
