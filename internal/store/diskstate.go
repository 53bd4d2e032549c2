package store

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file is the guard of format level 1, for a disk that has never had notaries. After an
// unverified start, it may lack promises that the node has made, and an earlier process may still
// be making more. This file decides which peers must rule that out, by attesting the disk, before a
// replica takes part in its range. Package incarnation has the rules for stamps.

const (
	// warnTicks is how often the nodes that have yet to attest the disk are named in the log.
	warnTicks = 10 * ticksPerSecond
	// requestTicks is how long a node that shares no range with this one is asked to attest, after
	// the last message or copy that needed it.
	requestTicks = 5 * ticksPerSecond
	// maxUnlistedRequests bounds those requests for nodes that the coordinator has not listed,
	// since a peer can invent them. Any one request has the list fetched again.
	maxUnlistedRequests = 1024
)

// diskState is what is known about the disk since its last unverified start.
type diskState struct {
	// idFloor is an ID that was allocated during the last unverified start, and is zero if there
	// has never been one. IDs only rise, so a replica with a higher ID was made after that start,
	// and cannot have forgotten anything.
	idFloor uint64
	// attestedBy is the nodes that have attested the disk since that start. It is stored, so that a
	// start which continues this one need not ask them again.
	attestedBy map[uint64]bool
	// gone is the nodes whose disks are lost or given up. They remember nothing, and are not
	// awaited. It follows the coordinator's list, since a lost node may be taken back.
	gone map[uint64]bool
	// requestedUntil is the nodes that are being asked to attest although they may share no range
	// with this one, each with the tick at which the asking stops.
	requestedUntil map[uint64]tick
	// recovering is the replicas that have yet to hear how far the other voters' logs reach. See
	// logrecovery.go.
	recovering map[*replica]bool
}

func newDiskState() diskState {
	return diskState{
		attestedBy:     map[uint64]bool{},
		gone:           map[uint64]bool{},
		requestedUntil: map[uint64]tick{},
		recovering:     map[*replica]bool{},
	}
}

// needsAttestationFrom says whether a node would have to attest the disk, if it shared a range.
func (d *diskState) needsAttestationFrom(node uint64) bool {
	return d.idFloor != 0 && !d.isAccountedFor(node)
}

// isAccountedFor says that a node has attested the disk, or is gone and so never can.
func (d *diskState) isAccountedFor(node uint64) bool { return d.attestedBy[node] || d.gone[node] }

// awaited returns the nodes that must yet attest the disk before the replica on node self may take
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
func (d *diskState) awaited(s rangedesc.Descriptor, self uint64) (awaited []uint64) {
	own := s.PeerOn(self)
	if d.idFloor == 0 || own == nil {
		return nil
	}
	unfenced := func(p *metapb.Peer) bool {
		return p.StoreId == self || !d.isAccountedFor(p.StoreId)
	}
	isOld := own.Id <= d.idFloor
	needsAllVoters := s.Majority(unfenced) || isOnlyOverlap(s, own) ||
		(isOld && countVoters(s) >= 5)
	for _, p := range s.Region.Peers {
		mayRemember := isOld && p.Id <= d.idFloor
		replaced := own.Role == metapb.PeerRole_IncomingVoter && p == s.Outgoing()
		needed := mayRemember || (needsAllVoters && rangedesc.Votes(p) && !replaced)
		if needed && p != own && !d.isAccountedFor(p.StoreId) {
			awaited = append(awaited, p.StoreId)
		}
	}
	return awaited
}

// isOnlyOverlap says whether two majorities can have nothing but this voter in common, which takes
// an odd number of voters. With an even number they also share another, which votes only once. So
// a voter that was added to three, one of them dead, does not wait for the dead one.
func isOnlyOverlap(s rangedesc.Descriptor, own *metapb.Peer) bool {
	voters := countVoters(s)
	if s.Outgoing() != nil {
		voters-- // Neither half of a joint consensus has both the incoming and the outgoing voter.
	}
	return rangedesc.Votes(own) && voters%2 == 1
}

func countVoters(s rangedesc.Descriptor) (voters int) {
	for _, p := range s.Region.Peers {
		if rangedesc.Votes(p) {
			voters++
		}
	}
	return voters
}

// awaitedForVoter returns the nodes that must yet attest before a copy may make a voter here. That
// the disk lacks the voter proves nothing: an earlier process may have had it, and voted with it.
func (d *diskState) awaitedForVoter(s rangedesc.Descriptor, self uint64) (unheard []uint64) {
	for _, p := range s.Region.Peers {
		if d.idFloor != 0 && p.StoreId != self && !d.isAccountedFor(p.StoreId) {
			unheard = append(unheard, p.StoreId)
		}
	}
	return unheard
}

// mustAbstain says that a replica must neither vote, acknowledge entries nor answer clients. The
// wait for attestations has no time limit, because the node that stays away may be the only one
// that remembers a write.
func (n *node) mustAbstain(r *replica) bool {
	return r.halted || r.sealed || n.notaries.mustAbstain() || n.diskState.recovering[r] ||
		len(n.diskState.awaited(r.Descriptor, n.id)) > 0
}

// abstainsForSender applies the rule of awaited to the sender's list of replicas, if that is later
// than this replica's own. An old disk has an old list, which may lack the very node that could
// expose it.
func (n *node) abstainsForSender(r *replica, m wire.Message) bool {
	if m.ConfVer <= r.Region.RegionEpoch.ConfVer {
		return false
	}
	theirs := rangedesc.Descriptor{Region: &metapb.Region{Peers: m.Peers}}
	return n.requestAttestations(n.diskState.awaited(theirs, n.id))
}

// abstainsForCopy applies the rule of awaited to the list of replicas that a copy brings.
func (n *node) abstainsForCopy(s rangedesc.Descriptor) bool {
	if n.replicas[s.Region.Id] == nil && rangedesc.Votes(s.PeerOn(n.id)) {
		return n.requestAttestations(n.diskState.awaitedForVoter(s, n.id))
	}
	return n.requestAttestations(n.diskState.awaited(s, n.id))
}

// requestAttestations has the mesh connect to nodes that may share no range with this one. It
// returns true if there are any.
func (n *node) requestAttestations(nodes []uint64) bool {
	for _, node := range nodes {
		isListed := n.mesh.Knows(node)
		if !isListed && len(n.diskState.requestedUntil) >= maxUnlistedRequests {
			continue
		}
		if _, asking := n.diskState.requestedUntil[node]; !asking {
			slog.Debug("asking a node that a peer named to attest", "node", n.id, "of", node)
			// The mesh never forgets a node, and could not dial one that has no address.
			if isListed {
				n.introduce(node)
			}
		}
		n.diskState.requestedUntil[node] = n.now + requestTicks
	}
	return len(nodes) > 0
}

// introduce readies the link to a node. If that node has yet to attest, it is dialled at once, so
// that a range which has just gained it does not wait for the next round of pings.
func (n *node) introduce(node uint64) {
	n.mesh.Introduce(node)
	if n.diskState.needsAttestationFrom(node) {
		n.mesh.Call(node)
	}
}

// noteAttestation records that a node has attested the disk. It is synced in this turn, before any
// vote or acknowledgement that it allows. That node may be dead by the next start, which would then
// wait for it in ranges that have come to count on this one.
func (n *node) noteAttestation(node uint64) {
	if n.diskState.idFloor != 0 && !n.diskState.attestedBy[node] {
		n.diskState.attestedBy[node] = true
		n.disk.Set(engine.Key(engine.KeyAttested, node), nil)
		n.disk.MustSync = true
	}
}

// noteAdvanceAttestation records an attestation for this node's first start in a later generation.
func (n *node) noteAdvanceAttestation(node, generation uint64) {
	n.disk.SetNumbers(engine.Key(engine.KeyAdvance, node), &generation)
	n.disk.MustSync = true
	n.afterCommit(func() {
		slog.Info(
			"another node has verified this disk in advance, "+
				"for the first start since the recovery",
			"node", n.id, "by", node)
	})
}

// useAdvanceAttestations removes from the disk the attestations that the last run collected in
// advance, so that only the start right after it can use them. If this start inherits them, they
// become ordinary attestations.
func (n *node) useAdvanceAttestations(inherits bool) {
	generations := map[uint64]uint64{}
	n.disk.Each(engine.KeyAdvance, func(node uint64, value []byte) error {
		var generation uint64
		_, err := wire.ReadNumbers(value, &generation)
		generations[node] = generation
		return err
	})
	for node, generation := range generations {
		n.disk.Delete(engine.Key(engine.KeyAdvance, node))
		if inherits && generation == n.history.Current.Generation {
			n.noteAttestation(node)
		}
	}
}

// awaitedNodes returns, in order, the nodes for which some replica is waiting.
func (n *node) awaitedNodes() []uint64 {
	awaited := map[uint64]bool{}
	for _, node := range n.notaries.awaited() {
		awaited[node] = true
	}
	for node := range n.diskState.requestedUntil {
		if !n.diskState.isAccountedFor(node) {
			awaited[node] = true
		}
	}
	for r := range n.diskState.recovering {
		for _, p := range n.votersYetToReply(r) {
			if !n.alive(p) {
				awaited[p.StoreId] = true
			}
		}
	}
	if n.sharesWithUnattested() {
		for _, r := range n.replicas {
			for _, node := range n.diskState.awaited(r.Descriptor, n.id) {
				awaited[node] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(awaited))
}

// sharesWithUnattested says whether any node that shares a range with this one has yet to attest.
// It saves a look at every replica in the usual case.
func (n *node) sharesWithUnattested() bool {
	for node := range n.peers.shared {
		if n.diskState.needsAttestationFrom(node) {
			return true
		}
	}
	return false
}

func (n *node) tickDiskState() {
	maps.DeleteFunc(n.diskState.requestedUntil, func(_ uint64, until tick) bool {
		return until < n.now
	})
	if n.now%warnTicks != 0 {
		return
	}
	if n.notaries.mustAbstain() {
		slog.Warn("too few of this node's notaries answer, so it takes no part in its ranges: "+
			"start them and the coordinator, or if they are lost for good, name them all in one "+
			"`meridian node remove`", "node", n.id, "unheard", n.notaries.awaited())
	} else if awaited := n.awaitedNodes(); len(awaited) > 0 {
		slog.Warn("this start could not prove that the disk is current, so the ranges that it "+
			"shares with the listed nodes wait for those to verify the disk: start them, "+
			"or if they "+
			"are lost for good, name them all in one `meridian node remove`",
			"node", n.id, "unheard", awaited)
	}
}
