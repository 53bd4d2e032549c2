package planner

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	surveyEvery = 500 * time.Millisecond
	// maxReviews is how many ranges one round reviews from each of its three sources: reports,
	// changed nodes and timers. The rest wait for the next round, so that moves begin meanwhile.
	maxReviews = 8 << 10
	// longAgo stands for "never". It is half the lowest time, so subtracting it cannot overflow.
	longAgo = time.Duration(math.MinInt64 / 2)
)

// Policy is all that operators decide, apart from the state of nodes.
type Policy struct {
	Settings Settings `json:"settings"`
	Rules    Rules    `json:"rules"`
	// Paused stops the planner from beginning any move that an operator did not ask for. Moves that
	// are under way go on, and a successor adopts their learners. But it drops no extra voter,
	// which a lowered rule could have left as well (journal/bugs/extra-voter-in-pause.md).
	Paused bool `json:"paused"`
	// ChoseUnwrappedPD says that an operator has set admit_unwrapped_pd to true by name, so that
	// finalizing leaves it on. Release 0.2.0 drops this, and the operator is then asked again.
	ChoseUnwrappedPD bool `json:"chose_unwrapped_pd,omitempty"`
	// InheritsUnwrappedPD says that the setting is on although nobody has ever set it. If that
	// release drops this, the operator is asked too.
	InheritsUnwrappedPD bool `json:"inherits_unwrapped_pd,omitempty"`
	// Deals may include some that are over.
	Deals []Deal `json:"deals,omitempty"`
	// KeepsSurplus says that the rules may be out of date, so no range is cut down to its rule. It
	// is not stored with them (placement/deletions.go).
	KeepsSurplus bool `json:"-"`
}

// DefaultPolicy keeps three replicas of everything, as far apart as the labels allow.
func DefaultPolicy() Policy {
	return Policy{Settings: DefaultSettings(), Rules: Rules{{Name: DefaultRule, Replicas: 3}}}
}

// CheckFormatLevel refuses a policy that a member of the previous release would misread, as long as
// such a member may run.
func (p Policy) CheckFormatLevel(active int) error {
	const zonesLevel = 2
	const dealsLevel = 3
	const remedy = "%s needs format level %d, and the cluster uses level %d: " +
		"upgrade every server, and run `meridian upgrade finalize` first"
	if len(p.Deals) > 0 && active < dealsLevel {
		return refused(remedy, "keeping a span spread", dealsLevel, active)
	}
	if active >= zonesLevel {
		return nil
	}
	if p.Settings.ZoneWait != 0 {
		return refused(remedy, "zone_wait", zonesLevel, active)
	}
	for _, r := range p.Rules {
		if r.namesZones() || len(r.RequireAny) > 0 {
			const kind = "a rule with zones, leader zones or several values of a label"
			return refused(remedy, kind, zonesLevel, active)
		}
	}
	return nil
}

// A Planner lasts for one term of the coordinator's leader. It learns what its predecessor began
// from the storage nodes, and from a Handoff if there is one.
//
// It is not safe for concurrent use: the caller holds the range map's lock for every call. Nobody
// else may call the map's TakeChanged, or the planner would miss those reports.
type Planner struct {
	// Dealer evens out ranges that were split ahead of their load.
	Dealer Dealer

	ranges *rangemap.Map
	policy Policy
	rules  ruleSet
	random *rand.Rand
	// now is the time of the latest round, and surveyedAt that of the latest periodic survey.
	now, surveyedAt time.Duration
	// These show which reports may be out of date. See outdated.go.
	hears           func(node, peer rangemap.NodeID) bool
	isCut           func(node, peer uint64) bool
	reportsLagUntil time.Duration

	// These describe the storage nodes, as of the last survey.
	nodes nodeTable
	means means

	// These limit and measure the copies.
	budgets  budgets
	throttle clusterThrottle
	meter    copyMeter
	// isCatchingUp says that some node sends a copy which has no reservation. See guide.go.
	isCatchingUp bool
	// copying has the moves that hold a reservation. One that has released it stays until the next
	// call of retuneCopies.
	copying map[rangemap.RangeID]*move
	// lapsing has the reservations that have outlasted their moves. See grant.go.
	lapsing []lapsingCopy

	// These remember things about single ranges.
	tasks    taskTable
	evidence majorityEvidence
	pins     pinTable
	small    smallRanges
	hotSpans hotSpans
	named    []NamedLeaver

	leaderAdvice leaderAdvice
	history      moveHistory
	takeover     takeover

	// steps collects what the current round will return.
	steps []Step
	// pacer is that of the current round, or nil.
	pacer Pacer
	// wasCutShort says that the latest round left work undone.
	wasCutShort bool
	// surveyedLabels is the labelsDigest as of the last survey.
	surveyedLabels uint64
	// These say where each walk over the nodes begins. See walkNodes.
	nextLight, nextBacklog, nextLeaders int
}

// New returns the planner for a term that the range map has just begun. The policy must have passed
// CheckPolicy.
func New(ranges *rangemap.Map, policy Policy, seed uint64) *Planner {
	p := &Planner{
		ranges:     ranges,
		policy:     policy,
		rules:      policy.Rules.compile(),
		random:     rand.New(rand.NewPCG(seed, 0)),
		now:        ranges.TermStart(),
		surveyedAt: longAgo,
		nodes:      newNodeTable(),
		throttle:   clusterThrottle{throttle: throttle{share: 1}, ramp: 1},
		copying:    map[rangemap.RangeID]*move{},
		tasks:      newTaskTable(),
		evidence:   majorityEvidence{},
		pins:       pinTable{byRange: map[rangemap.RangeID]*pin{}},
		small:      smallRanges{since: map[rangemap.RangeID]smallSince{}},
	}
	p.budgets.settings = &p.policy.Settings
	p.Dealer = Dealer{Wall: func() time.Time { return time.Time{} }, planner: p}
	p.Dealer.follow(policy.Deals)
	p.survey()
	return p
}

// Policy returns the policy in force.
func (p *Planner) Policy() Policy { return p.policy }

// SetPolicy puts into force a policy that has passed CheckPolicy.
func (p *Planner) SetPolicy(policy Policy) {
	old := p.policy
	p.policy = policy
	p.rules = policy.Rules.compile()
	p.Dealer.follow(policy.Deals)
	p.survey()
	p.surveyRules()
	p.tasks.wakeParked(p.now)
	sizesChanged := old.Settings.SplitBytes != policy.Settings.SplitBytes ||
		old.Settings.MergeBytes != policy.Settings.MergeBytes
	if !reflect.DeepEqual(old.Rules, policy.Rules) {
		p.nodes.reviewUnderNewRules()
	} else if sizesChanged {
		p.nodes.reviewAllRanges()
	}
}

// Plan runs one round, and returns the steps to send now. It should be called about ten times a
// second. A step that has no effect is returned again later, so the caller may drop one that it
// cannot send.
func (p *Planner) Plan(now time.Duration) []Step { return p.PlanInSlices(now, nil) }

// PlanInSlices is Plan with pauses. It returns only the steps that follow the last of them.
func (p *Planner) PlanInSlices(now time.Duration, pacer Pacer) []Step {
	p.pacer = pacer
	p.wasCutShort = false
	elapsed := now - p.now
	p.now = now
	surveyed := now-p.surveyedAt >= surveyEvery || p.hasNewNodes()
	if surveyed {
		p.surveyedAt = now
		p.survey()
		p.meter.sample(now, p.tasks.counts.BytesLeft > 0 && p.globalHold().Cause == "")
		p.surveyThrottles()
		p.surveyShares()
		p.nodes.closeIdleWindows()
		p.surveyCatchUps()
		for _, n := range p.nodes.all {
			n.pacedTransfers = 0
		}
	}
	surveyed = p.followTakeover(surveyed)

	p.reviewReported()
	p.reviewChangedNodes()
	p.reviewDue()
	p.continueScan()
	p.noteCatchingUp()

	p.topUpRates()
	if !p.nodes.mostlySilent || slices.ContainsFunc(p.nodes.all, p.isLongSilent) {
		p.serveQueues()
	}
	if surveyed {
		p.Dealer.deal()
	}
	if surveyed && p.globalHold().Cause == "" {
		p.shareBacklogs()
		p.relieveFullDisks()
		if p.takeover.balanceReady && p.loadsAreKnown() {
			p.relieveHeat()
		}
		if p.takeover.balanceReady {
			p.balanceDisks()
			p.balanceLeaders()
		}
	}
	p.retuneCopies(elapsed)
	return p.takeSteps()
}

// survey brings everything that is derived from the nodes up to date.
func (p *Planner) survey() {
	p.surveyNodes()
	p.surveyCopyRates()
	p.surveyBudgets()
	p.pins.expire(p.now)
	p.evidence.expire(p.now)
}

func (p *Planner) surveyNodes() {
	p.surveyedLabels = p.labelsDigest()
	if p.nodes.survey(p.ranges, p.now, p.repairWait()) {
		// A range that was on hold may have a target now, or may no longer need one.
		p.surveyRules()
		p.tasks.wakeParked(p.now)
	}
	if !p.takeover.balanceReady && p.knowsEnoughToBalance() {
		p.takeover.balanceReady = true
		p.takeover.balanceReadyAt = p.now
	}
	p.surveyMeans()
}

// globalHold says why the planner begins no move of its own accord. It returns the zero Reason if
// nothing stops it.
func (p *Planner) globalHold() Reason {
	switch {
	case p.nodes.mostlySilent:
		return Reason{Cause: MostlySilent}
	case p.policy.Paused:
		return Reason{Cause: Paused}
	}
	return Reason{}
}

// reviewReported reviews the ranges that have reported since they were last reviewed.
func (p *Planner) reviewReported() {
	left := min(p.ranges.Backlog(), maxReviews)
	for ; left > 0 && p.hasTime(slicesForReviews); left -= rangemap.PrefetchLen {
		for _, id := range p.ranges.TakeChanged(min(left, rangemap.PrefetchLen)) {
			p.review(id, true)
			p.mayPause()
		}
	}
}

// reviewChangedNodes reviews the ranges of nodes whose health, state or labels have changed, which
// can take several rounds. It goes from the end of a node's list towards the start. When a range
// leaves the node meanwhile, the range map fills the hole with the list's last entry, so in this
// direction a range may be reviewed twice, but none is missed.
func (p *Planner) reviewChangedNodes() {
	// Passing over this many ranges counts as one review.
	const passesPerReview = 8
	left := maxReviews * passesPerReview
	lastSlice := max(p.slicesUsed(), slicesForReviews) + 1
	for _, n := range p.nodes.all {
		n.unreviewed = min(n.unreviewed, n.Totals.Replicas)
		for n.unreviewed > 0 && left > 0 && p.hasTime(lastSlice) {
			n.unreviewed--
			r := p.ranges.RangeOn(n.Node, n.unreviewed)
			if n.sharesReview && r.Replicas[0].Node != n.ID {
				left--
			} else {
				left -= passesPerReview
				p.review(r.ID, false)
			}
			if p.mayPause() {
				n.unreviewed = min(n.unreviewed, n.Totals.Replicas)
			}
		}
		n.mayBreakRules = n.mayBreakRules && n.unreviewed > 0
	}
}

// reviewDue reviews the tasks whose timers have run out, and then the ranges that have been small
// for long enough to be merged, or whose merge was given up.
func (p *Planner) reviewDue() {
	lastSlice := max(p.slicesUsed(), slicesForReviews) + 1
	for left := maxReviews; left > 0 && p.hasTime(lastSlice); left-- {
		if id, ok := p.tasks.firstDue(p.now); ok {
			p.review(id, false)
		} else if id, ok := p.small.nextDue(p.now); ok {
			p.review(id, false)
		} else if id, ok := p.pins.nextParted(); ok {
			p.review(id, false)
		} else if !p.tasks.continueWaking(p.now) {
			return
		}
		p.mayPause()
	}
	// Millions of holds can end together, and the moves under way must not wait behind them.
	for range p.tasks.moving.Len() {
		if t, ok := p.tasks.moving.Min(); ok && t.wakeAt <= p.now {
			p.review(t.id, false)
			p.mayPause()
		}
	}
}

// assert stops the process if the planner's own bookkeeping is broken. It is only for conditions
// that no report and no request can make false.
func assert(condition bool, violation string) {
	if !condition {
		panic("planner: " + violation)
	}
}
