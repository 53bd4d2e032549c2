// Package attest is the guard of format level 1 against an old disk, for a node that has never had
// notaries. After an unverified start, the disk may lack promises that the node has made, and an
// earlier process may still be making more. This package decides which peers must rule that out, by
// attesting the disk, before a replica takes part in its range. Package incarnation has the rules
// by which a peer does so.
package attest

import (
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// State is who has spoken for a disk since its last unverified start. Its zero value is that
// of a disk which has never had one.
type State struct {
	// IDFloor is an ID that was allocated during the last unverified start, and is zero if there
	// has never been one. IDs only rise, so a replica with a higher ID was made after that start,
	// and cannot have forgotten anything.
	IDFloor uint64
	// AttestedBy is the nodes that have attested the disk since that start. It is stored, so that a
	// start which continues this one need not ask them again.
	AttestedBy map[uint64]bool
	// Gone is the nodes whose disks are lost or given up. They remember nothing, and are not
	// awaited. It follows the coordinator's list, since a lost node may be taken back.
	Gone map[uint64]bool
}

// NeedsAttestationFrom says whether a node would have to attest the disk, if it shared a range.
func (d *State) NeedsAttestationFrom(node uint64) bool {
	return d.IDFloor != 0 && !d.IsAccountedFor(node)
}

// IsAccountedFor says that a node has attested the disk, or is gone and so never can.
func (d *State) IsAccountedFor(node uint64) bool { return d.AttestedBy[node] || d.Gone[node] }

// Awaited returns the nodes that must yet attest the disk before the replica on node self may take
// part in a range with this descriptor. There are two dangers.
//
// The first is a forgotten promise, which concerns a replica that is older than the unverified
// start. Any other replica that is as old may have led the range, and be the only one to remember
// that promise. So each of those must attest.
//
// The second is an earlier process that is still running. It must not be left a majority to work
// with. With five voters it must not be left even one voter, since that one could lead, and
// followers do not know whose acknowledgements their leader counts. This concerns a younger voter
// too, because an earlier process can get the same replica from a split. A younger voter is spared
// the wait only where it must be able to replace a dead voter, and where that is safe: see
// isOnlyOverlap.
func (d *State) Awaited(s rangedesc.Descriptor, self uint64) (awaited []uint64) {
	own := s.PeerOn(self)
	if d.IDFloor == 0 || own == nil {
		return nil
	}
	unfenced := func(p *metapb.Peer) bool {
		return p.StoreId == self || !d.IsAccountedFor(p.StoreId)
	}
	isOld := own.Id <= d.IDFloor
	needsAllVoters := s.Majority(unfenced) || isOnlyOverlap(s, own) ||
		(isOld && s.CountVoters() >= 5)
	for _, p := range s.Region.Peers {
		mayRemember := isOld && p.Id <= d.IDFloor
		replaced := own.Role == metapb.PeerRole_IncomingVoter && p == s.Outgoing()
		needed := mayRemember || (needsAllVoters && rangedesc.Votes(p) && !replaced)
		if needed && p != own && !d.IsAccountedFor(p.StoreId) {
			awaited = append(awaited, p.StoreId)
		}
	}
	return awaited
}

// isOnlyOverlap says whether two majorities can have nothing but this voter in common, which takes
// an odd number of voters. With an even number they also share another, which votes only once. So
// a voter that was added to three, one of them dead, does not wait for the dead one.
func isOnlyOverlap(s rangedesc.Descriptor, own *metapb.Peer) bool {
	voters := s.CountVoters()
	if s.Outgoing() != nil {
		voters-- // Neither half of a joint consensus has both the incoming and the outgoing voter.
	}
	return rangedesc.Votes(own) && voters%2 == 1
}

// AwaitedForVoter returns the nodes that must yet attest before a copy may make a voter here. That
// the disk lacks the voter proves nothing: an earlier process may have had it, and voted with it.
func (d *State) AwaitedForVoter(s rangedesc.Descriptor, self uint64) (unheard []uint64) {
	for _, p := range s.Region.Peers {
		if d.IDFloor != 0 && p.StoreId != self && !d.IsAccountedFor(p.StoreId) {
			unheard = append(unheard, p.StoreId)
		}
	}
	return unheard
}
