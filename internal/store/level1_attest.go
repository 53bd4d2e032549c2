package store

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/attest"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file applies the rule of package attest to replicas, messages and copies, and collects the
// attestations.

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
	attest.State
	// requestedUntil is the nodes that are being asked to attest although they may share no range
	// with this one, each with the tick at which the asking stops.
	requestedUntil map[uint64]tick
	// recovering is the replicas that have yet to hear how far the other voters' logs reach. See
	// level1_logrecovery.go.
	recovering map[*replica]bool
}

func newDiskState() diskState {
	return diskState{
		State:          attest.State{AttestedBy: map[uint64]bool{}, Gone: map[uint64]bool{}},
		requestedUntil: map[uint64]tick{},
		recovering:     map[*replica]bool{},
	}
}

// abstainsForSender applies the rule of awaited to the sender's list of replicas, if that is later
// than this replica's own. An old disk has an old list, which may lack the very node that could
// expose it.
func (n *node) abstainsForSender(r *replica, m wire.Message) bool {
	if m.ConfVer <= r.Region.RegionEpoch.ConfVer {
		return false
	}
	theirs := rangedesc.Descriptor{Region: &metapb.Region{Peers: m.Peers}}
	return n.requestAttestations(n.diskState.Awaited(theirs, n.id))
}

// abstainsForCopy applies the rule of awaited to the list of replicas that a copy brings.
func (n *node) abstainsForCopy(s rangedesc.Descriptor) bool {
	if n.replicas[s.Region.Id] == nil && rangedesc.Votes(s.PeerOn(n.id)) {
		return n.requestAttestations(n.diskState.AwaitedForVoter(s, n.id))
	}
	return n.requestAttestations(n.diskState.Awaited(s, n.id))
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
	if n.diskState.NeedsAttestationFrom(node) {
		n.mesh.Call(node)
	}
}

// noteAttestation records that a node has attested the disk. It is synced in this iteration, before
// any vote or acknowledgement that it allows. That node may be dead by the next start, which would
// then wait for it in ranges that have come to count on this one.
func (d *diskState) noteAttestation(node uint64, disk *engine.Disk) {
	if d.IDFloor != 0 && !d.AttestedBy[node] {
		d.AttestedBy[node] = true
		disk.Set(engine.Key(engine.KeyAttested, node), nil)
		disk.MustSync = true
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
			n.diskState.noteAttestation(node, n.disk)
		}
	}
}

// awaitedNodes returns, in order, the nodes for which some replica is waiting.
func (n *node) awaitedNodes() []uint64 {
	awaited := map[uint64]bool{}
	for _, node := range n.notaries.Awaited() {
		awaited[node] = true
	}
	for node := range n.diskState.requestedUntil {
		if !n.diskState.IsAccountedFor(node) {
			awaited[node] = true
		}
	}
	for r := range n.diskState.recovering {
		for _, p := range n.diskState.votersYetToReply(r) {
			if !n.peers.alive(p) {
				awaited[p.StoreId] = true
			}
		}
	}
	if n.sharesWithUnattested() {
		for _, r := range n.replicas {
			for _, node := range n.diskState.Awaited(r.Descriptor, n.id) {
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
		if n.diskState.NeedsAttestationFrom(node) {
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
	if n.notaries.MustAbstain() {
		slog.Warn("too few of this node's notaries answer, so it takes no part in its ranges: "+
			"start them and the coordinator, or if they are lost for good, name them all in one "+
			"`meridian node remove`", "node", n.id, "unheard", n.notaries.Awaited())
	} else if awaited := n.awaitedNodes(); len(awaited) > 0 {
		slog.Warn("this start could not prove that the disk is current, so the ranges that it "+
			"shares with the listed nodes wait for those to verify the disk: start them, "+
			"or if they "+
			"are lost for good, name them all in one `meridian node remove`",
			"node", n.id, "unheard", awaited)
	}
}
