package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
)

// If all of a range's nodes are suspended with their clocks and given up, they wake with their
// leases, and answer each other's probes (bancheck.go). To them that looks like the first second of
// an outage of the coordinator, but for one thing: in an outage the other storage nodes answer too.
//
// After a rebuild none does. Each has either banned the lost nodes, or was given up with them, and
// then has no lease unless its clock stood still too. So without the coordinator's word a request
// also needs that of a majority of the range's outsiders. Those are up to maxOutsiders nodes that
// have no replica of it. With a majority, a few may be dead, have been suspended too, or lie.
//
// A range has no outsiders if it is on all the nodes. See journal/bugs/suspended-range.md.

const (
	maxOutsiders = 7
	// maxCandidates is how many nodes are drawn before they are spread over the racks. If all were,
	// a rack's only node would be probed by the whole cluster.
	maxCandidates = 24
	// maxPerCertificate leaves a certificate a candidate beside those that are in the range.
	maxPerCertificate = 6
	// silentRounds is how many rounds of probes, a second apart, a silent candidate has missed.
	silentRounds = 2
)

// candidate is a node that is an outsider for ranges that it has no replica of.
type candidate struct {
	id uint64
	// holder names its certificate, unless that is this node's own. All nodes of one holder count
	// as one, since a thief can register any number.
	holder string
	// rank is how many candidates of its rack were drawn before it.
	rank int
}

// outsiders is part of a banCheck, whose mutex guards it.
type outsiders struct {
	// candidates is in order of preference. The slice is replaced, and never changed.
	candidates []candidate
	// missed counts the rounds in a row that a candidate has not answered. roundBegan is the last
	// serial number that had been used before the latest round.
	missed     map[uint64]int
	roundBegan uint64
	// answered rises at every answer to a probe.
	answered evidence
	// listed is the nodes of the last list, and sawStranger says that another has sent a probe.
	listed      map[uint64]bool
	sawStranger bool
}

// drawCandidates chooses from the coordinator's list. The order is arbitrary but lasting, and
// differs from node to node, which spreads the probes over the cluster.
func drawCandidates(self uint64, listed []*metapb.Store) (drawn []candidate) {
	var ownHolder string
	var others []*metapb.Store
	for _, node := range listed {
		if node.Id == self {
			ownHolder = pdext.HolderOf(node)
		} else if !isGone(node) && !pdext.IsShutOut(node) {
			others = append(others, node)
		}
	}
	slices.SortFunc(others, func(a, b *metapb.Store) int {
		return cmp.Compare(scramble(scramble(self)+a.Id), scramble(scramble(self)+b.Id))
	})
	ofHolder := map[string]int{}
	inRack := map[string]int{}
	for _, node := range others {
		c := candidate{id: node.Id, rank: inRack[rackOf(node)]}
		if holder := pdext.HolderOf(node); holder != ownHolder {
			c.holder = holder
		}
		ofHolder[c.holder]++
		isSurplus := c.holder != "" && ofHolder[c.holder] > maxPerCertificate
		if len(drawn) < maxCandidates && !isSurplus {
			inRack[rackOf(node)]++
			drawn = append(drawn, c)
		}
	}
	slices.SortStableFunc(drawn, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	return drawn
}

// scramble is a hash that gives no two numbers the same value.
func scramble(x uint64) uint64 {
	const oddMultiplier = 0x9E3779B97F4A7C15
	for range 3 {
		x *= oddMultiplier
		x ^= x >> 32
	}
	return x
}

func rackOf(node *metapb.Store) (rack string) {
	for _, label := range node.Labels {
		if label.Key == "zone" || label.Key == "rack" {
			rack += label.Key + "=" + label.Value + "/"
		}
	}
	return rack
}

// chooseCandidates takes the coordinator's list of nodes. One that does not let this node in may be
// from after a rebuild, and have nodes that joined too late to ban it.
func (b *banCheck) chooseCandidates(self uint64, listed []*metapb.Store) {
	drawn := drawCandidates(self, listed)
	ids := map[uint64]bool{}
	for _, node := range listed {
		ids[node.Id] = true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.outsiders.listed = ids
	b.outsiders.sawStranger = false
	if accountFor(self, listed) != nil || len(b.outsiders.candidates) == 0 {
		b.outsiders.candidates = drawn
	}
}

// outsidersOf appends a range's outsiders to found. It needs b.mu to be held.
func (b *banCheck) outsidersOf(region *metapb.Region, found []candidate) []candidate {
	for _, c := range b.outsiders.candidates {
		sharesHolder := func(o candidate) bool { return c.holder != "" && o.holder == c.holder }
		if !hasNode(region.Peers, c.id) && !slices.ContainsFunc(found, sharesHolder) {
			found = append(found, c)
		}
		if len(found) == maxOutsiders {
			break
		}
	}
	return found
}

// mostOutsiders says whether a majority of a range's outsiders pass a test, or it has none. It
// needs b.mu to be held.
func (b *banCheck) mostOutsiders(region *metapb.Region, passes func(node uint64) bool) bool {
	all := b.outsidersOf(region, make([]candidate, 0, maxOutsiders))
	passed := 0
	for _, c := range all {
		if passes(c.id) {
			passed++
		}
	}
	return len(all) == 0 || passed > len(all)/2
}

// isAnswering needs b.mu to be held.
func (b *banCheck) isAnswering(node uint64) bool { return b.outsiders.missed[node] < silentRounds }

// lacksOutsiders says that too many of a range's outsiders are silent for their word to be had.
func (b *banCheck) lacksOutsiders(region *metapb.Region) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.mostOutsiders(region, b.isAnswering)
}

// askOutsiders calls ask for each of a range's outsiders that may yet answer for an arrival.
func (b *banCheck) askOutsiders(region *metapb.Region, arrival uint64, ask func(node uint64)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.outsidersOf(region, make([]candidate, 0, maxOutsiders)) {
		if b.isAnswering(c.id) && !b.peer(c.id).covers(arrival) {
			ask(c.id)
		}
	}
}

// probeCandidates begins a round. That finds the silent ones, and keeps the connections open, which
// under TLS may take the coordinator to make. It also tells a small cluster of a new node. It runs
// in the loop.
func (b *banCheck) probeCandidates() {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := &b.outsiders
	missed := map[uint64]int{}
	for _, c := range o.candidates {
		missed[c.id] = 0
		if before, wasProbed := o.missed[c.id]; wasProbed && !b.peer(c.id).covers(o.roundBegan) {
			missed[c.id] = before + 1
		}
		b.due[c.id] = true
	}
	o.missed = missed
	o.roundBegan = b.serial.Load()
}

func (b *banCheck) noteProber(node uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.outsiders.listed[node] {
		b.outsiders.sawStranger = true
	}
}

func (b *banCheck) hasSilentCandidate() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	isSilent := func(c candidate) bool { return !b.isAnswering(c.id) }
	return slices.ContainsFunc(b.outsiders.candidates, isSilent)
}

// wantsList says whether a new list of nodes may give better candidates. isDue says that the last
// one is no longer recent.
func (b *banCheck) wantsList(isDue bool) bool {
	if isDue && b.hasSilentCandidate() {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.outsiders.candidates) < maxCandidates && (isDue || b.outsiders.sawStranger)
}

func (n *node) mustRedrawCandidates() bool {
	return !n.underPD() && n.bans.wantsList(n.now-n.nodeList.drawnAt > min(n.now/4, listTicks))
}

// redrawCandidates fetches the list of nodes for the outsiders alone. It leaves the addresses of
// this node's peers as they are, since a change would break their connections.
func (s *session) redrawCandidates(ctx context.Context) {
	n := s.node
	listed, err := s.listNodes(ctx)
	if err != nil {
		return
	}
	_ = n.post(ctx, func() {
		for _, node := range listed {
			if node.Id != n.id && !isGone(node) && n.peers.shared[node.Id] == 0 {
				n.mesh.SetAddr(node.Id, node.Address)
			}
		}
		n.bans.chooseCandidates(n.id, listed)
		n.nodeList.drawnAt = n.now
	})
}
