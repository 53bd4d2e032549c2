package bancheck

import (
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file is the ban check of a node that has no notaries, as at format level 1.
//
// Without the coordinator's word, such a node needs that of every other node of the range, since a
// survivor of a rebuild would not answer. A range with one replica always needs the coordinator.
//
// All of a range's nodes may have been suspended and given up together, though. So a write also
// needs the word of a majority of the range's outsiders, which are up to maxOutsiders nodes that
// have no replica of it. After a rebuild, each has either banned the lost nodes, or was given up
// with them, and then has no lease unless its clock stood still too. A range that is on all the
// nodes has no outsiders, so a rebuild of keys with no survivor asks for the operator's word.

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

// outsiders is part of a Gate, whose mutex guards it.
type outsiders struct {
	// candidates is in order of preference. The slice is replaced, and never changed.
	candidates []candidate
	// missed counts the rounds in a row that a candidate has not answered. roundBegan is the last
	// serial number that had been used before the latest round.
	missed     map[uint64]int
	roundBegan uint64
	// listed is the nodes of the last list, and sawStranger says that another has sent a probe.
	listed      map[uint64]bool
	sawStranger bool
}

func (g *Gate) beginWithoutNotaries(check Check, region *metapb.Region, isWhole bool) {
	g.mu.Lock()
	lacksOutsiders := check.IsWrite && !g.mostOutsiders(region, g.isAnswering)
	g.askOutsiders(check, region, g.ProbeSoon)
	g.mu.Unlock()
	if !isWhole || len(region.Peers) == 1 || lacksOutsiders {
		g.wantCoordinator(check.arrival)
	}
}

// haveAnsweredWithoutNotaries needs g.mu to be held.
func (g *Gate) haveAnsweredWithoutNotaries(check Check, region *metapb.Region) bool {
	hasAnswered := func(node uint64) bool { return g.hasAnswered(node, check) }
	isMissing := func(p *metapb.Peer) bool { return !hasAnswered(p.StoreId) }
	if len(region.Peers) == 1 || slices.ContainsFunc(region.Peers, isMissing) {
		return false
	}
	return !check.IsWrite || g.mostOutsiders(region, hasAnswered)
}

// LacksPeers says that a node without notaries can serve no write to a range on other nodes' word.
// isWhole is as for Begin.
func (g *Gate) LacksPeers(region *metapb.Region, isWhole bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !isWhole || len(region.Peers) == 1 || !g.mostOutsiders(region, g.isAnswering)
}

// drawCandidates chooses from the coordinator's list. The order is arbitrary but lasting, and
// differs from node to node, which spreads the probes over the cluster.
func drawCandidates(self uint64, listed []*metapb.Store) (drawn []candidate) {
	var ownHolder string
	var others []*metapb.Store
	for _, node := range listed {
		if node.Id == self {
			ownHolder = protocol.HolderOf(node)
		} else if !protocol.IsGone(node) && !protocol.IsShutOut(node) {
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
		if holder := protocol.HolderOf(node); holder != ownHolder {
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

// ChooseCandidates takes the coordinator's list of nodes. One that does not let this node in may be
// from after a rebuild, and have nodes that joined too late to ban it.
func (g *Gate) ChooseCandidates(listed []*metapb.Store) {
	drawn := drawCandidates(g.self, listed)
	ids := map[uint64]bool{}
	for _, node := range listed {
		ids[node.Id] = true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.outsiders.listed = ids
	g.outsiders.sawStranger = false
	if g.isLetIn(listed) || len(g.outsiders.candidates) == 0 {
		g.outsiders.candidates = drawn
	}
}

// outsidersOf appends a range's outsiders to found. It needs g.mu to be held.
func (g *Gate) outsidersOf(region *metapb.Region, found []candidate) []candidate {
	for _, c := range g.outsiders.candidates {
		sharesHolder := func(o candidate) bool { return c.holder != "" && o.holder == c.holder }
		isReplica := func(p *metapb.Peer) bool { return p.StoreId == c.id }
		if !slices.ContainsFunc(region.Peers, isReplica) &&
			!slices.ContainsFunc(found, sharesHolder) {
			found = append(found, c)
		}
		if len(found) == maxOutsiders {
			break
		}
	}
	return found
}

// mostOutsiders says whether a majority of a range's outsiders pass a test, or it has none. It
// needs g.mu to be held.
func (g *Gate) mostOutsiders(region *metapb.Region, passes func(node uint64) bool) bool {
	all := g.outsidersOf(region, make([]candidate, 0, maxOutsiders))
	passed := 0
	for _, c := range all {
		if passes(c.id) {
			passed++
		}
	}
	return len(all) == 0 || passed > len(all)/2
}

// isAnswering needs g.mu to be held.
func (g *Gate) isAnswering(node uint64) bool { return g.outsiders.missed[node] < silentRounds }

// askOutsiders calls ask for each of a range's outsiders that may yet answer for a write. It needs
// g.mu to be held.
func (g *Gate) askOutsiders(check Check, region *metapb.Region, ask func(node uint64)) {
	if !check.IsWrite {
		return
	}
	for _, c := range g.outsidersOf(region, make([]candidate, 0, maxOutsiders)) {
		if g.isAnswering(c.id) && !g.hasAnswered(c.id, check) {
			ask(c.id)
		}
	}
}

// ProbeCandidates begins a round. That finds the silent ones, and keeps the connections open, which
// under TLS may take the coordinator to make. It also tells a small cluster of a new node. It is
// for the loop.
func (g *Gate) ProbeCandidates() {
	g.mu.Lock()
	defer g.mu.Unlock()
	o := &g.outsiders
	missed := map[uint64]int{}
	for _, c := range o.candidates {
		missed[c.id] = 0
		if before, wasProbed := o.missed[c.id]; wasProbed && !g.peer(c.id).covers(o.roundBegan) {
			missed[c.id] = before + 1
		}
		g.due[c.id] = true
	}
	o.missed = missed
	o.roundBegan = g.serial.Load()
}

// NoteProber takes the sender of a probe.
func (g *Gate) NoteProber(node uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.outsiders.listed[node] {
		g.outsiders.sawStranger = true
	}
}

// HasSilentCandidate says that some range may lack outsiders.
func (g *Gate) HasSilentCandidate() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	isSilent := func(c candidate) bool { return !g.isAnswering(c.id) }
	return slices.ContainsFunc(g.outsiders.candidates, isSilent)
}

// WantsList says whether a new list of nodes may give better candidates. isDue says that the last
// one is no longer recent.
func (g *Gate) WantsList(isDue bool) bool {
	if isDue && g.HasSilentCandidate() {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.outsiders.candidates) < maxCandidates && (isDue || g.outsiders.sawStranger)
}
