package planner

// An operator sets a rule, and repeats `meridian status` until it says HEALTHY. So Progress must
// say so while some ranges have yet to be compared with their rules.

import (
	"encoding/binary"
	"encoding/json"
	"hash/fnv"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// reviewUnderWay stands in a Handoff for the digest of the rules, while their review goes on.
const reviewUnderWay = 1

// isReviewingRules says whether some range has not been reviewed since a change that may have made
// it break its rule.
func (p *Planner) isReviewingRules() bool {
	return slices.ContainsFunc(p.nodes.all, func(n *node) bool {
		return n.mayBreakRules && n.unreviewed > 0
	})
}

// awaitsScan says that digests have confirmed ranges which may never have been compared with their
// rules, because no handoff vouches for that.
func (p *Planner) awaitsScan() bool {
	_, confirmed := p.ranges.LastConfirmed()
	return confirmed && !p.takeover.hasComparedAll
}

// awaitsFirstReview says that every range has been heard of in this term, so that status no longer
// warns of missing reports, while the counts may still lack the last of them.
func (p *Planner) awaitsFirstReview() bool { return p.ranges.AllFresh() && !p.takeover.hasCaughtUp }

// labelsDigest hashes all that rules ask of the nodes, in no order.
func (p *Planner) labelsDigest() (sum uint64) {
	var text []byte
	add := func(id rangemap.NodeID, key, value string) {
		text = binary.AppendUvarint(text[:0], uint64(id))
		text = append(append(append(text, key...), '='), value...)
		sum += xxhash.Sum64(text)
	}
	for _, n := range p.ranges.Nodes() {
		add(n.ID, "", string(n.State))
		for key, value := range n.Labels {
			add(n.ID, key, value)
		}
	}
	return sum
}

// reviewUnderNewRules is reviewAllRanges for a change of the rules.
func (t *nodeTable) reviewUnderNewRules() {
	t.reviewAllRanges()
	for _, n := range t.all {
		n.mayBreakRules = true
	}
}

// reviewedRules is for a Handoff.
func (p *Planner) reviewedRules() uint64 {
	if p.isReviewingRules() {
		return reviewUnderWay
	}
	if !p.takeover.hasComparedAll {
		return 0
	}
	return p.policy.Rules.digest()
}

func (rules Rules) digest() uint64 {
	hash := fnv.New64a()
	_ = json.NewEncoder(hash).Encode(rules) // They are stored as JSON, so this cannot fail.
	return hash.Sum64()
}
