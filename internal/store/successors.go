package store

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A replica that missed the merge of its range normally learns of it from its partners (sweep.go).
// If their nodes have all been removed since, nobody can answer, and the replica would block every
// copy of its keys to this node for good.
//
// The routes alone must not settle it. They can be false, and a replica with no partner left may be
// the last that has its range's data. So the node asks the successors, which are the ranges that
// the routes give those keys to. Two nodes of each must say that they hold it, with the route's
// bounds and version. Under TLS they must have different certificates. Otherwise a thief could
// claim keys that have no route, as after a restore, and confirm that route with two of its nodes.

const minSuccessorHolders = 2

// maxRouteBytes bounds a route that is confirmed, because the reply repeats it. Two bounds of the
// greatest length take 25 KiB.
const maxRouteBytes = 64 << 10

// destroyIfSucceeded destroys r if enough nodes have confirmed every one of its successors, of
// which there is at least one. Otherwise it asks them.
func (n *node) destroyIfSucceeded(r *replica, successors []*metapb.Region) {
	unconfirmed := func(successor *metapb.Region) bool { return !n.isConfirmed(r, successor) }
	if !slices.ContainsFunc(successors, unconfirmed) {
		n.destroy(r, "the routes show that it was merged, and its successors' nodes confirm them")
		return
	}
	r.successorHolders = map[string][]uint64{}
	for _, successor := range successors {
		route := wire.EncodeJSON(successor)
		r.successorHolders[string(route)] = nil
		for _, p := range successor.Peers {
			if p.StoreId != n.id {
				n.send(p.StoreId,
					wire.Message{Kind: wire.KindHoldsRequest, Range: r.id(), Body: route})
			}
		}
	}
}

// isConfirmed says whether enough independent nodes have told r that they hold a successor.
func (n *node) isConfirmed(r *replica, successor *metapb.Region) bool {
	nodes := r.successorHolders[string(wire.EncodeJSON(successor))]
	return n.countParties(nodes) >= minSuccessorHolders
}

// countParties counts the nodes of one certificate once, since a thief can register many. A node
// whose certificate is not known does not count, because the thief could speak for it too. Nodes
// that share this node's certificate count one by one: whoever has that can pass for this node
// anyway, and a cluster with a single certificate could otherwise never confirm a successor.
func (n *node) countParties(nodes []uint64) (parties int) {
	if !n.peersMayLie {
		return len(nodes)
	}
	own := n.coordinator.KnownHolder(n.id)
	counted := map[string]bool{}
	for _, node := range nodes {
		certificate := n.coordinator.KnownHolder(node)
		if certificate != "" && (certificate == own || !counted[certificate]) {
			counted[certificate] = true
			parties++
		}
	}
	return parties
}

// answerHolds confirms a route if a replica here has applied just those bounds and that version.
func (n *node) answerHolds(from uint64, m wire.Message) {
	var route metapb.Region
	if len(m.Body) > maxRouteBytes || wire.DecodePeerJSON(m.Body, &route) != nil {
		return
	}
	r := n.replicas[route.Id]
	if r != nil && versionOf(r.Region) == route.GetRegionEpoch().GetVersion() &&
		bytes.Equal(r.Region.StartKey, route.StartKey) &&
		bytes.Equal(r.Region.EndKey, route.EndKey) {
		n.send(from, wire.Message{Kind: wire.KindHoldsReply, Range: m.Range, Body: m.Body})
	}
}

// noteHolder counts a node's confirmation, once, if r asked about this route and the route names
// that node.
func (r *replica) noteHolder(from uint64, encoded []byte) {
	holders, asked := r.successorHolders[string(encoded)]
	var route metapb.Region
	if !asked || slices.Contains(holders, from) || wire.DecodePeerJSON(encoded, &route) != nil {
		return
	}
	if hasNode(route.Peers, from) {
		r.successorHolders[string(encoded)] = append(holders, from)
	}
}

// knowsNodesOf says whether the mesh has an address for every node in these routes.
func knowsNodesOf(mesh *link.Mesh, routes []*metapb.Region) bool {
	known := func(p *metapb.Peer) bool { return mesh.Knows(p.StoreId) }
	return !slices.ContainsFunc(routes, func(route *metapb.Region) bool {
		return !rangedesc.Descriptor{Region: route}.All(known)
	})
}
