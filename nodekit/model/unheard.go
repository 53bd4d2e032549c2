package model

import (
	"cmp"
	"slices"
)

// MaxUnheard bounds an Unheard at 64 KiB in the coordinator's memory. It is a zone of a cluster
// with 12,000 nodes.
const MaxUnheard = 4096

// Unheard has the peers that a node takes for dead, in order of ID. It stands for a report, by each
// range that the node leads, that the replicas on those peers are down.
type Unheard []Silence

// Silence is for how long a peer has not been heard, which is at least 1 s.
type Silence struct {
	Peer    NodeID
	Seconds uint32
}

// SamePeers says whether two lists differ at most in their times.
func (u Unheard) SamePeers(other Unheard) bool {
	return slices.EqualFunc(u, other, func(a, b Silence) bool { return a.Peer == b.Peer })
}

// SecondsOf returns 0 if the peer is heard.
func (u Unheard) SecondsOf(peer NodeID) uint32 {
	i, isListed := slices.BinarySearchFunc(u, peer, func(s Silence, peer NodeID) int {
		return cmp.Compare(s.Peer, peer)
	})
	if !isListed {
		return 0
	}
	return u[i].Seconds
}
