package store

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Several times a second a node must know which ranges it serves, follows, or may have been left
// by. Asking each of 24,000 replicas took 7% of a core, although nearly all are quiesced.
//
// So a replica rests once its answers can change only through an event, and only the others, the
// restless, are asked. Two kinds of event end a rest. Whatever works on one replica calls stir.
// Whatever concerns a peer or the whole node, the passing of time included, is part of an outlook,
// and a changed outlook stirs all the replicas that it concerns.
//
// No answer to a client depends on this. The simulator compares it with a look at every replica.

// restingSet remembers what the replicas said when they were last asked.
type restingSet struct {
	// restless has each replica whose isRestless is set. Some may have been removed since.
	restless []*replica
	outlook  ownOutlook
	// pairings is by the ID of a node that shares a range with this one, or lately did.
	pairings map[uint64]*pairing
	// served has the ranges that are served, and sortedServed is nil or has them in order.
	served       map[uint64]bool
	sortedServed []uint64
}

func newRestingSet() restingSet {
	return restingSet{pairings: map[uint64]*pairing{}, served: map[uint64]bool{}}
}

// pairing is what this node has in common with one peer.
type pairing struct {
	replicas map[uint64]*replica
	outlook  peerOutlook
	sent     sentFollowing
	heard    heardFollowing
}

// role is what the lists of following.go take from a replica.
type role struct {
	leaderNode, term uint64
	takesPart        bool
}

// ownOutlook is all that the replicas' answers take from the node as a whole.
type ownOutlook struct{ mustAbstain, awaitsWitness bool }

// peerOutlook is all that they take from one peer.
type peerOutlook struct {
	isSilent, isAwaited, mustAttest bool
	// These say whether its last list is within protocol.QuorumWindow, and within desertedAfter.
	isFollowing, hasStayed bool
}

// stir has a replica asked again.
func (s *restingSet) stir(r *replica) {
	if !r.isRestless {
		r.isRestless = true
		s.restless = append(s.restless, r)
	}
}

// sharedWith returns the replicas whose ranges are also on a node. The map is the set's own.
func (s *restingSet) sharedWith(node uint64) map[uint64]*replica {
	if p := s.pairings[node]; p != nil {
		return p.replicas
	}
	return nil
}

func (s *restingSet) add(r *replica) {
	for _, peer := range r.Region.Peers {
		if peer == r.self {
			continue
		}
		if s.pairings[peer.StoreId] == nil {
			s.pairings[peer.StoreId] = &pairing{replicas: map[uint64]*replica{}}
		}
		s.pairings[peer.StoreId].replicas[r.id()] = r
	}
	s.stir(r)
}

func (s *restingSet) remove(r *replica) {
	s.setRole(r, role{})
	s.setServed(r, false)
	for _, peer := range r.Region.Peers {
		if p := s.pairings[peer.StoreId]; p != nil {
			delete(p.replicas, r.id())
			r.unlistAck(peer.StoreId)
			p.heard.isApplied = false
		}
	}
}

func (s *restingSet) setRole(r *replica, now role) {
	if r.role == now {
		return
	}
	for _, peer := range r.Region.Peers {
		p := s.pairings[peer.StoreId]
		if p == nil {
			continue
		}
		if peer.StoreId == r.role.leaderNode || peer.StoreId == now.leaderNode {
			p.sent.isCurrent = false
		}
		p.heard.isApplied = false
	}
	r.role = now
}

func (s *restingSet) setServed(r *replica, isServed bool) {
	if s.served[r.id()] == isServed {
		return
	}
	s.sortedServed = nil
	if isServed {
		s.served[r.id()] = true
	} else {
		delete(s.served, r.id())
	}
}

// servedRanges returns a sorted list that is the caller's to keep.
func (s *restingSet) servedRanges() []uint64 {
	if s.sortedServed == nil {
		s.sortedServed = slices.Sorted(maps.Keys(s.served))
	}
	return slices.Clone(s.sortedServed)
}

// askRestless brings the set up to date. It returns the replicas that may still not rest, which
// include all that abstain or may be orphans. The slice is valid until the next call.
func (n *node) askRestless(now time.Duration) []*replica {
	s := &n.resting
	n.compareOutlooks(now)
	s.restless = slices.DeleteFunc(s.restless, func(r *replica) bool {
		r.isRestless = false
		if n.hasReplica(r) {
			s.setRole(r, n.roleOf(r))
			s.setServed(r, n.isServed(r, now))
			r.isRestless = !n.mayRest(r, now)
		}
		return !r.isRestless
	})
	return s.restless
}

func (n *node) compareOutlooks(now time.Duration) {
	s := &n.resting
	own := ownOutlook{n.notaries.MustAbstain(), len(n.commonWitnesses()) > 0}
	if own != s.outlook {
		s.outlook = own
		for _, r := range n.replicas {
			s.stir(r)
		}
	}
	for node, p := range s.pairings {
		outlook := peerOutlook{
			isSilent:    n.peers.silent[node],
			isAwaited:   n.awaits(node),
			mustAttest:  n.diskState.NeedsAttestationFrom(node),
			isFollowing: p.heard.at >= now-protocol.QuorumWindow,
			hasStayed:   p.heard.at >= now-desertedAfter,
		}
		if len(p.replicas) == 0 {
			delete(s.pairings, node)
		} else if outlook != p.outlook {
			p.outlook = outlook
			for _, r := range p.replicas {
				s.stir(r)
			}
		}
	}
}

func (n *node) roleOf(r *replica) role { return role{r.leaderNode(), r.Term, !n.mustAbstain(r)} }

func (n *node) mayRest(r *replica, now time.Duration) bool {
	// No outlook would show the moment at which such an ack becomes too old.
	agesAlone := func(a ack) bool {
		return a.at >= now-desertedAfter && (a.listedIn == nil || a.at > a.listedIn.at)
	}
	// One that waits to be woken has yet to ask its partners, so the coordinator need not be asked.
	// But until an upgrade is finalized, node.leftovers must find it.
	mayWait := n.formatLevel() >= noLeftoversLevel && n.awaitsWaking(r)
	isForSweep := n.mayBeLeftOver(r, now) && !mayWait
	return r.group == nil && r.role.takesPart && !isForSweep &&
		!slices.ContainsFunc(r.acks, agesAlone)
}
