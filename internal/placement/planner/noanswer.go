package planner

import "github.com/ledgerline/meridian/internal/placement/rangemap"

// SetUnanswering names the nodes that send heartbeats, but do not answer the coordinator at their
// addresses. Copies to such a node would stall, and gateways could not reach the ranges it led.
//
// The fault may be the coordinator's own, so the node still gets a repair that no other can take.
// And if most nodes do not answer, as behind a firewall that lets connections only out of them, the
// list says nothing.
func (p *Planner) SetUnanswering(ids []rangemap.NodeID) {
	heard := 0
	for _, n := range p.nodes.all {
		n.isUnanswering = false
		if !n.gone() {
			heard++
		}
	}
	if 2*len(ids) > heard {
		return
	}
	for _, id := range ids {
		p.node(id).isUnanswering = true
	}
}
