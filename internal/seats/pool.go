package seats

import "slices"

// Comparing every node with every other would take a million steps in a cluster of a thousand. So a
// choice looks at a shortlist: a few nodes from each of a few racks of each of a few zones. Each
// group is read round robin, so that successive shortlists cover the whole cluster.

const (
	// shortlistWidth is how many zones are looked at, and how many racks in each. It is one more
	// than Spread, so that the shortlist has Spread domains beside the owner's if the cluster does.
	shortlistWidth = Spread + 1
	// shortlistNodes is roughly how many nodes a shortlist has. The simulated clusters of
	// choose_test.go end with an even load at this size.
	shortlistNodes = 48
)

// Health is what the coordinator makes of a node, as a notary.
type Health int

// A node that is Quiet keeps its seats, and is given no more. One that is Dead keeps a seat only if
// nobody else can fill it. One that is Leaving or Gone loses its seats in any case.
const (
	Live Health = iota
	Quiet
	Dead
	Leaving
	Gone
)

// Node is a storage node, as far as seats depend on it.
type Node struct {
	ID uint64
	// Zone, Rack and Host are its labels. It shares a level with no node if it has no label there.
	Zone, Rack, Host string
	// Holder names its certificate. Whoever steals one can register any number of nodes under it,
	// so a certificate is a failure domain too.
	Holder string
	Health Health
	// IsInMaintenance says that it may be stopped at any moment, together with all other such
	// nodes.
	IsInMaintenance bool
	// After a restore has forgotten a rebuild, its survivors still refuse to hear the nodes that it
	// gave up. IsAccused marks such a node, and Accuses one that may be such a survivor.
	IsAccused, Accuses bool
}

// asAccusersSee returns the nodes with the accused ones gone. Only an accuser's own seats go by
// that, since its word may be a thief's.
func asAccusersSee(nodes []Node) []Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		if nodes[i].IsAccused && !nodes[i].Accuses {
			nodes[i].Health = Gone
		}
	}
	return nodes
}

// ring is a list that is read round robin.
type ring[T any] struct {
	items []T
	next  int
}

// take returns the next count items, or all of them if there are fewer.
func (r *ring[T]) take(count int) (taken []T) {
	for range min(count, len(r.items)) {
		taken = append(taken, r.items[r.next])
		r.next = (r.next + 1) % len(r.items)
	}
	return taken
}

type (
	nodeRing = ring[*Node]
	zoneRing = ring[*nodeRing]
)

// pool is the nodes of one review.
type pool struct {
	byID map[uint64]*Node
	// The rest have the nodes that are Live.
	zones   ring[*zoneRing]
	byZone  map[string]*zoneRing
	holders ring[*nodeRing]
}

func newPool(nodes []Node) *pool {
	p := &pool{byID: make(map[uint64]*Node, len(nodes)), byZone: map[string]*zoneRing{}}
	racks := map[[2]string]*nodeRing{}
	holders := map[string]*nodeRing{}
	for i := range nodes {
		n := &nodes[i]
		p.byID[n.ID] = n
		if n.Health != Live {
			continue
		}
		if holders[n.Holder] == nil {
			holders[n.Holder] = new(nodeRing)
			p.holders.items = append(p.holders.items, holders[n.Holder])
		}
		holders[n.Holder].items = append(holders[n.Holder].items, n)
		zone := p.byZone[n.Zone]
		if zone == nil {
			zone = new(zoneRing)
			p.byZone[n.Zone] = zone
			p.zones.items = append(p.zones.items, zone)
		}
		path := [2]string{n.Zone, n.Rack}
		if racks[path] == nil {
			racks[path] = new(nodeRing)
			zone.items = append(zone.items, racks[path])
		}
		racks[path].items = append(racks[path].items, n)
	}
	return p
}

// health takes a node that has no record for gone.
func (p *pool) health(notary uint64) Health {
	if notary == Log {
		return Live
	}
	if n := p.byID[notary]; n != nil {
		return n.Health
	}
	return Gone
}

// shortlist returns live nodes, some of them in the owner's zone. It may include the owner,
// and list a node twice.
func (p *pool) shortlist(owner *Node) (listed []*Node) {
	// A thief can make up labels that fill the rest of the list, but cannot make up certificates.
	holders := p.holders.take(shortlistWidth)
	for _, holder := range holders {
		listed = append(listed, holder.take(max(1, 2*shortlistWidth/len(holders)))...)
	}
	zones := p.zones.take(shortlistWidth)
	if own := p.byZone[owner.Zone]; own != nil && !slices.Contains(zones, own) {
		zones = append(zones, own)
	}
	for _, zone := range zones {
		racks := zone.take(shortlistWidth)
		perRack := max(2, shortlistNodes/len(zones)/len(racks))
		for _, rack := range racks {
			listed = append(listed, rack.take(perRack)...)
		}
	}
	return listed
}
