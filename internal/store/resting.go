package store

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/store/followlist"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Several times a second a node must know which ranges it serves, follows, or may have been left
// by. Asking each of 24,000 replicas took 7% of a core, although nearly all are quiesced.
//
// So a replica rests once its answers can change only through an event, and only the others, the
// restless, are asked. Two kinds of event end a rest. Whatever works on one replica calls stir.
// Whatever concerns a peer or the whole node, the passing of time included, is part of an outlook,
// and a changed outlook stirs all the replicas that it concerns. If the restless are too many for
// one stint, they are asked in rotation, at every tick.
//
// No answer to a client depends on this. The simulator compares it with a look at every replica.

// restingSet remembers what the replicas said when they were last asked.
type restingSet struct {
	n *node
	// restless has each replica whose isRestless is set. Some may have been removed since.
	restless []*replica
	// isBehind says that the last stint did not reach them all.
	isBehind bool
	outlook  ownOutlook
	// pairings is by the ID of a node that shares a range with this one, or lately did.
	pairings map[uint64]*pairing
	// served has the ranges that are served, and sortedServed is nil or has them in order.
	served       map[uint64]bool
	sortedServed []uint64
	// abstaining has the ranges in which this node takes no part.
	abstaining map[uint64]bool
}

func newRestingSet(n *node) restingSet {
	return restingSet{
		n: n, pairings: map[uint64]*pairing{}, served: map[uint64]bool{},
		abstaining: map[uint64]bool{},
	}
}

// pairing is what this node has in common with one peer.
type pairing struct {
	replicas map[uint64]*replica
	// led has those of them whose role is to lead.
	led     map[*replica]bool
	outlook peerOutlook
	sent    followlist.Sent
	heard   heardFollowing
}

func newPairing() *pairing {
	return &pairing{
		replicas: map[uint64]*replica{}, led: map[*replica]bool{},
		heard: heardFollowing{unsettled: map[uint64]bool{}},
	}
}

// role is what the lists of following.go take from a replica.
type role struct {
	leaderNode, term uint64
	abstains         bool
}

// ownOutlook is all that the replicas' answers take from the node as a whole.
type ownOutlook struct{ mustAbstain, awaitsWitness bool }

// peerOutlook is all that they take from one peer. Only leaders look at more than mustAttest.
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
			s.pairings[peer.StoreId] = newPairing()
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
		}
	}
}

func (s *restingSet) setRole(r *replica, now role) {
	before := r.role
	if before == now {
		return
	}
	r.role = now
	if now.abstains {
		s.abstaining[r.id()] = true
	} else if before.abstains {
		delete(s.abstaining, r.id())
	}
	self := r.self.StoreId
	for _, peer := range r.Region.Peers {
		p := s.pairings[peer.StoreId]
		if p == nil {
			continue
		}
		if peer.StoreId == now.leaderNode && !now.abstains {
			p.sent.Set(r.id(), now.term)
		} else if peer.StoreId == before.leaderNode {
			p.sent.Set(r.id(), 0)
		}
		if before.leaderNode == self {
			delete(p.led, r)
			s.unsettle(r, peer.StoreId)
		}
		if now.leaderNode == self {
			p.led[r] = true
		}
	}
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

func (s *restingSet) tick() {
	if s.isBehind {
		s.askRestless(s.n.Machine.Now())
	}
}

// askRestless works for one stint to bring the set up to date. It returns the replicas that it has
// asked and that may still not rest, which include any that may be orphans.
func (s *restingSet) askRestless(now time.Duration) (unrested []*replica) {
	s.compareOutlooks(now)
	work := s.n.beginStint()
	for len(s.restless) > 0 && work.goesOn() {
		r := s.restless[0]
		s.restless = s.restless[1:]
		if s.n.hasReplica(r) {
			s.setRole(r, s.roleOf(r))
			s.setServed(r, r.leads() && s.n.isServed(r, now))
			r.isRestless = !s.mayRest(r, now)
		} else {
			r.isRestless = false
		}
		if r.isRestless {
			unrested = append(unrested, r)
		}
	}
	s.isBehind = len(s.restless) > 0
	if !s.isBehind {
		s.restless = nil // The array would keep removed replicas in memory.
	}
	s.restless = append(s.restless, unrested...)
	return unrested
}

func (s *restingSet) compareOutlooks(now time.Duration) {
	n := s.n
	own := ownOutlook{n.notaries.MustAbstain(), len(n.commonWitnesses()) > 0}
	if own != s.outlook {
		s.outlook = own
		for _, r := range n.replicas {
			s.stir(r)
		}
	}
	for node, p := range s.pairings {
		before := p.outlook
		p.outlook = peerOutlook{
			isSilent:    n.peers.silent[node],
			isAwaited:   n.awaits(node),
			mustAttest:  n.diskState.NeedsAttestationFrom(node),
			isFollowing: p.heard.at >= now-protocol.QuorumWindow,
			hasStayed:   p.heard.at >= now-desertedAfter,
		}
		switch {
		case len(p.replicas) == 0:
			delete(s.pairings, node)
		case p.outlook.mustAttest != before.mustAttest:
			for _, r := range p.replicas {
				s.stir(r)
			}
		case p.outlook != before:
			for r := range p.led {
				s.stir(r)
			}
		}
	}
}

func (s *restingSet) roleOf(r *replica) role {
	return role{r.leaderNode(), r.Term, s.n.mustAbstain(r)}
}

func (s *restingSet) mayRest(r *replica, now time.Duration) bool {
	n := s.n
	// No outlook would show the moment at which such an ack becomes too old.
	agesAlone := func(a ack) bool {
		isOwnDate := a.listedIn == nil || a.at > a.listedIn.at
		return a.term == r.Term && a.at >= now-desertedAfter && isOwnDate
	}
	if r.group != nil || r.role.abstains || slices.ContainsFunc(r.acks, agesAlone) {
		return false
	}
	// One that waits to be woken has yet to ask its partners, so the coordinator need not be asked.
	// But until an upgrade is finalized, node.leftovers must find it.
	mayWait := n.formatLevel() >= noLeftoversLevel && n.waking.awaitsWaking(r)
	return mayWait || !r.mayBeLeftOver(now)
}
