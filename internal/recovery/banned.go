package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// `meridian range recover` gives lost storage nodes up for good, and rebuilds their ranges. A
// backup or a log may be older than that command. A generation that started from it would take
// those nodes back, and they would serve their old ranges beside the rebuilt ones. But every node
// that survived has recorded a ban on them on its own disk, so the new generation gives them up
// again on the strength of those bans.

// keepBans gives up, in the plan, the nodes that storage nodes have banned. Under TLS a ban must be
// reported under two certificates, or be confirmed by the operator. Otherwise the thief of one
// certificate could have all the honest nodes given up while they are switched off. All nodes ban
// together, so a true ban is usually reported by many. Without TLS there is no certificate to
// steal.
func (s Survey) keepBans(p *Plan) error {
	// bannedBy has, for each node, one address for each certificate that has banned it.
	bannedBy := map[rangemap.NodeID]map[string]string{}
	for addr, n := range s.Nodes {
		if n == nil || n.Cluster != p.Cluster {
			continue
		}
		for _, id := range n.Banned {
			if id == 0 || uint64(id) > p.ID || len(bannedBy) > registry.MaxNodes {
				return fmt.Errorf("the storage node at %s has banned nodes that never existed%s",
					addr, s.ifItLies(addr))
			}
			if bannedBy[id] == nil {
				bannedBy[id] = map[string]string{}
			}
			bannedBy[id][s.Holders[addr]] = addr
		}
	}
	var banned []rangemap.NodeID
	var names, doubted []string
	claimants := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(bannedBy)) {
		if registry.IsGivenUp(p.State.Records, id) {
			continue
		}
		addrs := slices.Collect(maps.Values(bannedBy[id]))
		isLone := len(addrs) == 1 && s.Holders[addrs[0]] != ""
		if isLone && !slices.Contains(s.GivenUp, id) {
			doubted = append(doubted, fmt.Sprint(id))
			claimants[addrs[0]] = true
		}
		banned = append(banned, id)
		names = append(names, fmt.Sprint(id))
	}
	if len(doubted) > 0 {
		p.missing.ask("Only one certificate says that `meridian range recover` gave up the "+
			"nodes %s: start another node that took part, or, only if you know that it did, "+
			"confirm them with --given-up%s",
			list(doubted), s.ifItLies(slices.Collect(maps.Keys(claimants))...))
	}
	if len(banned) > 0 {
		p.State.Records = registry.WithNodesGivenUp(p.State.Records, banned)
		p.caveat("The storage nodes %s had been given up by the time of a later `meridian range "+
			"recover`, and can never return.", list(names))
	}
	return nil
}

// keepMusters records who took part in the last rebuild, which also gave up nodes that it could not
// name. One node's word will do, because the nodes that a muster excludes are only shut out, and
// only until that node's certificate is revoked. One muster is kept for each certificate.
func (s Survey) keepMusters(p *Plan) {
	copies := map[string]int{}
	hasSpoken := map[string]bool{}
	for _, addr := range slices.Sorted(maps.Keys(s.Nodes)) {
		n := s.Nodes[addr]
		if n == nil || n.Cluster != p.Cluster || len(n.Muster) == 0 {
			continue
		}
		holder := s.Holders[addr]
		isPossible := len(n.Muster) <= registry.MaxNodes+1 && slices.IsSorted(n.Muster)
		if !isPossible || hasSpoken[holder] {
			continue
		}
		text := fmt.Sprint(n.Muster)
		if copies[text] == registry.MusterCopies {
			continue
		}
		id := rangemap.NodeID(n.Node)
		if records, kept := registry.WithMuster(p.State.Records, id, holder, n.Muster); kept {
			p.State.Records = records
			copies[text]++
			hasSpoken[holder] = holder != ""
		}
	}
}
