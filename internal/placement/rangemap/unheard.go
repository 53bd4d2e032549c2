package rangemap

import (
	"slices"
	"time"
)

// The loss of a zone takes a replica from every range. If each range reported that, the leader
// would absorb, log and replicate 4 million changes, and as many at the zone's return. So a node
// lists the peers that it does not hear, and the map lays that list over each range that the node
// leads, whenever the range is read.
//
// The stored ranges stay as they were reported. So the lists are in no fingerprint, file or page,
// and each leader gets them afresh from the nodes. A list says no more than its sender could have
// said in the reports of the ranges that it leads.

// SetUnheard replaces a node's list, and keeps the new one. It returns the peers that are in only
// one of the two, in order, which the caller must pass to ReviewLed.
func (m *Map) SetUnheard(n *Node, list Unheard, now time.Duration) (changed []NodeID) {
	for _, silence := range slices.Concat(n.unheard, list) {
		if n.unheard.SecondsOf(silence.Peer) == 0 || list.SecondsOf(silence.Peer) == 0 {
			changed = append(changed, silence.Peer)
		}
	}
	slices.Sort(changed)
	m.unheardLen += len(list) - len(n.unheard)
	n.unheard = list
	n.unheardAt = now
	return changed
}

func (m *Map) clearUnheard() {
	m.unheardLen = 0
	for _, n := range m.nodes {
		n.unheard = nil
	}
}

// ReviewLed queues for the planner the ranges that a node leads, and that have a replica on one of
// some peers. It changes nothing that a lookup reads.
func (m *Map) ReviewLed(n *Node, peers []NodeID) {
	if n.firstBucket == 0 {
		return
	}
	isOnPeer := func(replica Replica) bool {
		_, isListed := slices.BinarySearch(peers, replica.Node)
		return isListed
	}
	buckets := m.buckets[n.firstBucket/Buckets]
	for i := range buckets {
		for _, at := range buckets[i].slots {
			if s := m.slot(at); slices.ContainsFunc(m.replicas.get(s.replicas()), isOnPeer) {
				m.markChanged(s)
			}
		}
	}
}

// DownFor is for how long a range's leader has missed a replica that is down. A report gives that
// time as of the moment when it was made, which was sinceReport ago.
func (m *Map) DownFor(r *Range, replica Replica, now, sinceReport time.Duration) time.Duration {
	downFor := time.Duration(replica.DownSeconds) * time.Second
	if n := m.nodes[r.Leader]; n != nil && n.unheard.SecondsOf(replica.Node) > 0 {
		return downFor + max(now-n.unheardAt, 0)
	}
	return downFor + sinceReport
}

// withUnheard returns a stored range as its leader would report it in full.
func (m *Map) withUnheard(r Range, isKnown bool) (Range, bool) {
	if m.unheardLen == 0 || r.Leader == 0 {
		return r, isKnown
	}
	unheard := m.nodes[r.Leader].unheard
	isCopied := false
	for i, replica := range r.Replicas {
		seconds := unheard.SecondsOf(replica.Node)
		if seconds <= replica.DownSeconds || replica.Node == r.Leader {
			continue
		}
		if !isCopied {
			r.Replicas = slices.Clone(r.Replicas)
			isCopied = true
		}
		r.Replicas[i].DownSeconds = seconds
	}
	return r, isKnown
}

// shownAt is rangeAt for the map's readers.
func (m *Map) shownAt(at slotID) Range {
	r, _ := m.withUnheard(m.rangeAt(at), true)
	return r
}
