package planner

import (
	"fmt"
	"maps"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// node is a storage node of the range map, with all that the planner has worked out about it.
type node struct {
	*rangemap.Node
	health
	// troubleSince is when the node's trouble last changed in this term.
	troubleSince time.Duration
	// surveyedState is the node's State at the last survey, by which a change is noticed.
	surveyedState rangemap.State
	// surveyedMaintenance is the same for its Maintenance, which a worse trouble hides.
	surveyedMaintenance bool
	// surveyedLabels is the same for its Labels. All of them matter, since a rule may name any.
	surveyedLabels map[string]string
	// drainingSince is when the node's drain began. It is longAgo if that was before this term and
	// no Handoff gave the time.
	drainingSince time.Duration
	// standIn is set while an older node that had this address may return. See standin.go.
	standIn bool

	// These say where the node is. See spread.go.
	path    path
	domains domains
	rack    *rack
	zone    *zoneState

	// out and in are its budgets for sending and for receiving copies.
	out, in   account
	throttle  throttle
	copySpeed copySpeed
	dominance dominance
	// catchUpBytesPerS is for Planner.CatchUpBytesPerS.
	catchUpBytesPerS int64
	// catchUpBytesOut and catchUpBytesIn are for Planner.CatchUpBytesInFlight.
	catchUpBytesOut, catchUpBytesIn int64
	// mayHideOut and mayHideIn are for a node that lists no copies. They are set until it has first
	// counted none in that direction.
	mayHideOut, mayHideIn bool
	// pending is what the moves under way have yet to add to the node's totals in the range map.
	pending weight

	// The two queues have the tasks of ranges that the node leads. Those in copyQueue wait for room
	// in the budgets. Those in lightQueue wait only until lightMoves, the number of light moves
	// under way, is below maxLightMoves.
	copyQueue, lightQueue *taskQueue
	lightMoves            int
	// pacedTransfers counts the moves for LeaderZone that it has begun since the last survey.
	pacedTransfers int
	// unreviewed is how many of its ranges are still to be reviewed after a change of the node.
	unreviewed int
	// sharesReview means that every node's ranges are being reviewed. Each range is then left to
	// the node of its first replica.
	sharesReview bool
	// mayBreakRules means that the review follows a change of the rules, its labels or its state.
	mayBreakRules bool

	// meanLoad is what its load is compared with. See surveyMeanLoads.
	meanLoad float64
	// hotSince is when its load rose well above the mean. It is zero while the node is not hot.
	hotSince time.Duration
	// These are the earliest times of the next search for a range to move for disk balance, for
	// leader balance and for heat. A search that finds nothing is not repeated at once.
	diskSearchAt, leaderSearchAt, heatSearchAt time.Duration
}

func newNode(known *rangemap.Node) *node {
	return &node{
		Node:          known,
		health:        newHealth(known),
		surveyedState: known.State,
		drainingSince: longAgo,
		mayHideOut:    true,
		mayHideIn:     true,
		throttle:      throttle{share: 1},
		copyQueue:     newTaskQueue(goesBefore),
		lightQueue:    newTaskQueue(goesBefore),
	}
}

// wanted says whether the node is meant to keep its replicas, whether or not it is up now.
func (n *node) wanted() bool { return n.State == rangemap.Serving && !n.Lost }

// isNeeded is false for a node that is leaving, or that holds nothing.
func (n *node) isNeeded() bool { return n.wanted() && n.Totals.Replicas > 0 }

// A rack is the nodes that share a zone label and a rack label. A node without one is alone in its
// own.
type rack struct {
	out, in account
	// silent means that the rack has several nodes, and that most of them are missing.
	silent bool
	// silentSince is when the node was last heard that made it so.
	silentSince time.Duration
	nodes       []*node
}

// nodeTable has all storage nodes and their racks, and notices when many fall silent together.
type nodeTable struct {
	// all is in order of ID, and includes removed nodes.
	all   []*node
	byID  map[rangemap.NodeID]*node
	racks map[string]*rack
	zones map[string]*zoneState

	// mostlySilent means that over half of the nodes are Silent. The fault is then probably in the
	// network or at the coordinator, so no move begins, except for a range that has
	// outwaited one of them. See Planner.isOutwaited.
	mostlySilent bool
	// mostlySilentUntil is when that was last so. Waits before repair start again from there,
	// because the nodes do not all come back in the same second.
	mostlySilentUntil time.Duration
	// manyAreSlow means that slowness is the whole cluster's, as after a power cut. No node then
	// counts as Slow, since moving leaders about would only add to the load.
	manyAreSlow bool
}

func newNodeTable() nodeTable {
	return nodeTable{
		byID:              map[rangemap.NodeID]*node{},
		racks:             map[string]*rack{},
		zones:             map[string]*zoneState{},
		mostlySilentUntil: longAgo,
	}
}

// node returns the node with this ID, and never nil. A range that is not fresh may name a node that
// the consensus log has yet to record, and for that it returns an Unheard placeholder.
func (p *Planner) node(id rangemap.NodeID) *node {
	if n := p.nodes.byID[id]; n != nil {
		return n
	}
	return &node{
		Node:   &rangemap.Node{NodeRecord: rangemap.NodeRecord{ID: id}},
		health: health{trouble: Unheard},
		rack:   &rack{},
		zone:   &zoneState{silentUntil: longAgo},
	}
}

// reason gives a node's trouble as a Reason.
func (p *Planner) reason(n *node) Reason {
	if n.trouble == Silent {
		return Reason{Cause: Silent, Node: n.ID, For: p.now - n.HeardAt}
	}
	return Reason{Cause: n.trouble, Node: n.ID}
}

// survey brings the table up to date with the range map. It reports whether anything changed that
// could affect what a range needs, or which nodes can take it.
func (t *nodeTable) survey(ranges *rangemap.Map, now, repairWait time.Duration) (changed bool) {
	changed = t.addNewNodes(ranges.Nodes())
	t.manyAreSlow = t.findManySlow(now)
	for _, n := range t.all {
		changed = t.surveyNode(n, now, ranges.TermStart(), repairWait) || changed
	}
	changed = t.findStandIns() || changed
	return t.findOutages(now, repairWait) || changed
}

// findManySlow is true of over two fifths of the nodes that are heard, which is more than one zone
// of three. Up to three nodes are never many, since moving their leaders costs little.
func (t *nodeTable) findManySlow(now time.Duration) bool {
	var heard, slow int
	for _, n := range t.all {
		if !n.Fresh || n.gone() {
			continue
		}
		heard++
		if n.Stats.Slow || now < n.slowUntil {
			slow++
		}
	}
	return slow > 3 && 5*slow > 2*heard
}

// addNewNodes can go by the number of nodes, because none leaves the range map during a term.
func (t *nodeTable) addNewNodes(known []*rangemap.Node) (changed bool) {
	if len(t.all) == len(known) {
		return false
	}
	t.all = t.all[:0]
	for _, each := range known {
		if t.byID[each.ID] == nil {
			t.byID[each.ID] = newNode(each)
		}
		t.all = append(t.all, t.byID[each.ID])
	}
	return true
}

// surveyNode updates a node's health and labels, and reports whether they changed. If the change
// can matter to the node's ranges, it has them all reviewed.
func (t *nodeTable) surveyNode(n *node, now, termStart, repairWait time.Duration) (changed bool) {
	oldTrouble := n.trouble
	n.health.update(n.Node, now, termStart, repairWait)
	if n.trouble == Slow && t.manyAreSlow {
		n.trouble = n.troubleBesideSlowness(now, repairWait)
	}
	if n.State == rangemap.Draining && n.surveyedState != rangemap.Draining {
		// Between rounds, now is the last round's time, and a node that has died was heard later.
		n.drainingSince = now
		for _, other := range t.all {
			n.drainingSince = max(n.drainingSince, other.HeardAt)
		}
	}
	relabelled := n.rack != nil && !maps.Equal(n.Labels, n.surveyedLabels)
	if relabelled || n.rack == nil {
		n.surveyedLabels = maps.Clone(n.Labels)
		t.locate(n)
	}
	troubleChanged := n.trouble != oldTrouble
	if troubleChanged {
		n.troubleSince = now
	}
	// A node's first heartbeat of the term changes nothing for its ranges, if all is well.
	firstHeartbeat := oldTrouble == Unheard && n.fit()
	intentChanged := n.surveyedState != n.State || n.surveyedMaintenance != n.Maintenance
	if relabelled || intentChanged || (troubleChanged && !firstHeartbeat) {
		n.mayBreakRules = n.mayBreakRules || relabelled || n.State == rangemap.Draining
		n.surveyedState = n.State
		n.surveyedMaintenance = n.Maintenance
		n.unreviewed = n.Totals.Replicas
		n.sharesReview = false
		return true
	}
	return troubleChanged
}

// locate finds a node's failure domains, its rack and its zone from its labels.
func (t *nodeTable) locate(n *node) {
	name := fmt.Sprintf("%q %q", n.Labels["zone"], n.Labels["rack"])
	if n.Labels["rack"] == "" {
		name = fmt.Sprint(n.ID)
	}
	if t.racks[name] == nil {
		t.racks[name] = &rack{}
	}
	n.path = pathOf(n.Labels)
	n.domains = n.path.domains()
	n.rack = t.racks[name]
	n.zone = t.zoneNamed(n.Labels["zone"])
}

// reviewAllRanges has every range reviewed in the coming rounds.
func (t *nodeTable) reviewAllRanges() {
	for _, n := range t.all {
		n.unreviewed = n.Totals.Replicas
		n.sharesReview = true
	}
}
