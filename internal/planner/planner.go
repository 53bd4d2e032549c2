// Package planner decides where every replica and range leader lives. It is a core: a function of the view,
// the policy, the time and a seed, with no sockets, files, goroutines or clock.
//
// Work reaches it in two ways. A range that reports, or whose node gets into trouble or out of it, is diagnosed
// (need.go), and if it needs something it gets a ticket, which waits its turn (queue.go). And twice a second the
// nodes are surveyed (node.go), and those that stand out shed heat, bytes or leaders (heat.go, balance.go). Either
// way a move begins, and is carried out one safe step at a time (advance.go, safety.go), within the budgets
// (budget.go). So a round costs what changed, and the number of nodes, but not the number of ranges.
package planner

import (
	"math"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	surveyEvery = 500 * time.Millisecond
	// maxReviews bounds each of a round's three sources of ranges to look at, since the view is locked
	// meanwhile. The rest wait for the next round.
	maxReviews = 8 << 10
	longAgo    = time.Duration(math.MinInt64 / 2)
)

// Policy is all that operators decide, apart from the state of nodes.
type Policy struct {
	Settings Settings `json:"settings"`
	Rules    Rules    `json:"rules"`
	// Paused begins no move that an operator did not ask for. Those under way are finished.
	Paused bool `json:"paused"`
}

// DefaultPolicy keeps three replicas of everything, as far apart as the labels allow.
func DefaultPolicy() Policy {
	return Policy{Settings: DefaultSettings(), Rules: Rules{{Name: DefaultRule, Replicas: 3}}}
}

// A Planner lasts for one term, and inherits nothing: what its predecessor began, it learns from reports.
// It shares its view's lock, and is the only caller of the view's TakeChanged.
type Planner struct {
	view   *atlas.View
	policy Policy
	rules  []*rule // the default, then the overrides in order of key
	random *rand.Rand
	now    time.Duration

	nodes    []*node // in order of ID
	nodeByID map[atlas.NodeID]*node
	racks    map[string]*rack
	cluster  account
	pace     float64 // from minShare to 1: see surveyPace
	climate  climate

	// tickets has every range that needs something. Each is in one queue: parked, or one of a node's.
	tickets map[atlas.RangeID]*ticket
	parked  *btree.BTreeG[*ticket]
	counts  counts

	pins         map[atlas.RangeID]*pin
	pinsExpireAt time.Duration
	small        smallRanges
	hotKeys      []hotKey
	history      []Move

	steps []Step // this round's
}

// New returns the planner for a term that the view has just begun. The policy must have passed CheckPolicy.
func New(view *atlas.View, policy Policy, seed uint64) *Planner {
	p := &Planner{
		view:     view,
		policy:   policy,
		rules:    policy.Rules.compile(),
		random:   rand.New(rand.NewPCG(seed, 0)),
		now:      view.Began(),
		nodeByID: map[atlas.NodeID]*node{},
		racks:    map[string]*rack{},
		climate:  climate{surveyed: longAgo, calmSince: longAgo},
		tickets:  map[atlas.RangeID]*ticket{},
		parked:   newQueue(wakesBefore),
		pins:     map[atlas.RangeID]*pin{},
		small:    smallRanges{since: map[atlas.RangeID]smallness{}},
	}
	p.survey()
	return p
}

// Policy returns the policy in force.
func (p *Planner) Policy() Policy { return p.policy }

// SetPolicy puts into force a policy that has passed CheckPolicy.
func (p *Planner) SetPolicy(policy Policy) {
	old := p.policy
	p.policy, p.rules = policy, policy.Rules.compile()
	p.survey()
	p.surveyRules()
	p.wakeParked()
	if !reflect.DeepEqual(old.Rules, policy.Rules) ||
		old.Settings.SplitBytes != policy.Settings.SplitBytes || old.Settings.MergeBytes != policy.Settings.MergeBytes {
		p.reviewAll()
	}
}

// Plan returns the steps to send now, and should be called about ten times a second. A step that has no
// effect is returned again later, so one that cannot be sent may be dropped.
func (p *Planner) Plan(now time.Duration) []Step {
	p.now = now
	surveying := now-p.climate.surveyed >= surveyEvery || len(p.nodes) != len(p.view.Nodes())
	if surveying {
		p.climate.surveyed = now
		p.survey()
	}
	p.reviewReported()
	p.reviewUnsettled()
	p.reviewDue()
	if !p.climate.mostlySilent {
		p.serveQueues()
	}
	if surveying && p.hold().Cause == "" {
		p.shareBacklogs()
		p.relieveFullDisks()
		if p.climate.whole {
			p.relieveHeat()
			p.balanceDisks()
			p.balanceLeaders()
		}
	}
	steps := p.steps
	p.steps = nil
	return steps
}

// hold is why no move begins of the planner's own accord, or the zero Reason.
func (p *Planner) hold() Reason {
	switch {
	case p.climate.mostlySilent:
		return Reason{Cause: MostlySilent}
	case p.policy.Paused:
		return Reason{Cause: Paused}
	}
	return Reason{}
}

func (p *Planner) reviewReported() {
	for _, id := range p.view.TakeChanged(maxReviews) {
		p.review(id, true)
	}
}

// reviewUnsettled goes through the ranges of nodes whose trouble changed. It goes downwards because the
// view fills a hole in a node's list from the end, which then cannot make it miss one.
func (p *Planner) reviewUnsettled() {
	left := maxReviews
	for _, n := range p.nodes {
		for n.unreviewed = min(n.unreviewed, n.Totals.Replicas); n.unreviewed > 0 && left > 0; left-- {
			n.unreviewed--
			p.review(p.view.RangeOn(n.Node, n.unreviewed).ID, false)
		}
	}
}

func (p *Planner) reviewDue() {
	for range maxReviews {
		if t, ok := p.parked.Min(); ok && t.wake <= p.now {
			p.review(t.id, false)
		} else if id, ok := p.small.ripe(p.now); ok {
			p.review(id, false)
		} else {
			return
		}
	}
}

func (p *Planner) reviewAll() {
	for _, n := range p.nodes {
		n.unreviewed = n.Totals.Replicas
	}
}
