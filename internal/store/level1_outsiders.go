package store

import "context"

// This file serves the ban check of a node that has no notaries (bancheck/level1_outsiders.go).

func (n *node) usesOutsiders() bool { return !n.underPD() && !n.notaries.IsActive() }

// lacksPeersWord says that only the coordinator's word lets r serve a write.
func (n *node) lacksPeersWord(r *replica) bool {
	return n.usesOutsiders() && n.bans.LacksPeers(r.Region, r.All(n.peers.alive))
}

func (n *node) hasSilentOutsider() bool { return n.usesOutsiders() && n.bans.HasSilentCandidate() }

func (n *node) mustRedrawCandidates() bool {
	isDue := n.now-n.nodeList.drawnAt > min(n.now/4, listTicks)
	return n.usesOutsiders() && n.bans.WantsList(isDue)
}

// redrawCandidates fetches the list of nodes for the outsiders alone. It leaves the addresses of
// this node's peers as they are, since a change would break their connections.
func (s *session) redrawCandidates(ctx context.Context) {
	p := s.process
	listed, err := s.ListNodes(ctx)
	if err != nil {
		return
	}
	_ = p.post(ctx, func(n *node) {
		for _, node := range listed {
			if node.Id != n.id && !isGone(node) && n.peers.shared[node.Id] == 0 {
				n.mesh.SetAddr(node.Id, node.Address)
			}
		}
		n.bans.ChooseCandidates(listed)
		n.nodeList.drawnAt = n.now
	})
}
