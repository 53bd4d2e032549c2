package leadership

import "github.com/ledgerline/meridian/client/zone"

// zoneOf is the zone that a member has last said that it is in.
func (n *Node) zoneOf(m Member) zone.Name {
	if m.Name == n.self.Name {
		return n.config.Zone
	}
	if p := n.peer(m.ID()); p != nil {
		return p.last.Zone
	}
	return ""
}
