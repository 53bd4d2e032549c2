package planner

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A Cause is the kind of a Reason. Its value is a stable name for scripts and
// metric labels.
type Cause string

// Why something is done.
const (
	Adopted         Cause = "adopted"
	Requested       Cause = "requested"
	LastCopies      Cause = "last-copies"
	ReplicaLost     Cause = "replica-lost"
	TooFewReplicas  Cause = "too-few-replicas"
	TooManyReplicas Cause = "too-many-replicas"
	RuleBoundary    Cause = "rule-boundary"
	WrongLabels     Cause = "wrong-labels"
	WrongZone       Cause = "wrong-zone"
	SpreadBroken    Cause = "spread-broken"
	Crowded         Cause = "crowded"
	LeaderPreferred Cause = "leader-preferred"
	LeaderBarred    Cause = "leader-barred"
	LeaderZone      Cause = "leader-zone"
	Draining        Cause = "draining"
	DiskFull        Cause = "disk-full"
	Hot             Cause = "hot"
	TooLarge        Cause = "too-large"
	Small           Cause = "small"
	DiskBalance     Cause = "disk-balance"
	LeaderBalance   Cause = "leader-balance"
	Backlog         Cause = "backlog"
	Dealt           Cause = "dealt"
)

// Why a node is not chosen for a replica, or why its leaders are moved off it.
const (
	Unheard        Cause = "unheard"
	Overdue        Cause = "overdue"
	Silent         Cause = "silent"
	Slow           Cause = "slow"
	Flapping       Cause = "flapping"
	InMaintenance  Cause = "maintenance"
	Lost           Cause = "lost"
	Removed        Cause = "removed"
	RecentlyFailed Cause = "shunned"
	SlowCopies     Cause = "slow-copies"
	CutLink        Cause = "cut-link"
	Throttled      Cause = "throttled"
	Underused      Cause = "underused"
	HasReplica     Cause = "has-replica"
	SameDomain     Cause = "same-domain"
	ZoneFull       Cause = "zone-full"
	NoAnswer       Cause = "no-answer"
	StandIn        Cause = "stand-in"
)

// Why nothing is done.
const (
	Settled       Cause = "settled"
	Unreported    Cause = "unreported"
	NoMajority    Cause = "no-majority"
	MayReturn     Cause = "may-return"
	RackSilent    Cause = "rack-silent"
	ZoneSilent    Cause = "zone-silent"
	Unreachable   Cause = "unreachable"
	LeaderUnready Cause = "leader-unready"
	MostlySilent  Cause = "mostly-silent"
	Paused        Cause = "paused"
	DeletionsHeld Cause = "deletions-held"
	NoTarget      Cause = "no-target"
	BudgetSpent   Cause = "budget-spent"
	Stuck         Cause = "stuck"
	SplitFailed   Cause = "split-failed"
	LeadsAMove    Cause = "leads-a-move"
	OverBudget    Cause = "over-budget"
	BreaksSpread  Cause = "breaks-spread"
	Cancelled     Cause = "cancelled"
	Outrun        Cause = "outrun"
	HotKey        Cause = "hot-key"
	PartialMap    Cause = "partial-view"
	Busy          Cause = "busy"
	RepairFirst   Cause = "repair-first"
	Kept          Cause = "kept"
)

// priorityOrder lists the causes whose tasks wait in queues, the most important first. Each gets
// what those before it leave of the budgets. A move that is under way ranks above them all. Full
// disks, heat and balance rank below them all, and take what is left.
var priorityOrder = []Cause{
	Requested, LastCopies, ReplicaLost, TooFewReplicas, NoAnswer, Slow, Flapping, InMaintenance,
	LeaderBarred, TooManyReplicas, RuleBoundary, WrongLabels, SpreadBroken, WrongZone, Crowded,
	LeaderPreferred, Draining, TooLarge, Small, LeaderZone,
}

// urgent says whether the cause is a lack of replicas.
func (c Cause) urgent() bool { return c == LastCopies || c == ReplicaLost || c == TooFewReplicas }

// waits says whether the cause puts a repair off until a timer runs out.
func (c Cause) waits() bool { return c == MayReturn || c == RackSilent || c == Unreachable }

// A Reason says why something is done, or is not. The code that decides makes
// it, and the command line, the dashboard and the tests show it.
type Reason struct {
	Cause Cause           `json:"cause"`
	Node  rangemap.NodeID `json:"node,omitempty"` // the node that the cause is about, if any
	// For is how long a replica has been away or, for a wait, how much is left.
	For time.Duration `json:"for_ns,omitempty"`
}

// wording gives each cause its sentence, in which {node} and {time} stand for a Reason's Node and
// For.
var wording = map[Cause]string{
	Adopted: "finishing the copy to node {node}, which was found under way",
	LastCopies: "its last copies are at risk, " +
		"and its replica on node {node} has been away for {time}",
	ReplicaLost:    "its replica on node {node} has been away for {time}",
	WrongLabels:    "node {node} lacks the labels that the rule asks for",
	Crowded:        "it puts replicas in fewer zones, racks or hosts than it could",
	WrongZone:      "one zone has more of its replicas than its rule gives to that zone",
	SpreadBroken:   "its replica on node {node} is closer to another than its rule's spread allows",
	BreaksSpread:   "a replica on node {node} would break its rule's spread",
	ZoneFull:       "the zone of node {node} has all the replicas that the rule gives it",
	LeaderBarred:   "its rule keeps leaders out of the zone of node {node}",
	LeaderZone:     "its rule prefers a leader in another zone",
	LeaderUnready:  "node {node} should lead, once it has been steady for a while",
	NoAnswer:       "node {node} does not answer at its address",
	Draining:       "node {node} is draining",
	DiskFull:       "the disk of node {node} is nearly full",
	Hot:            "node {node} is busier than the rest",
	DiskBalance:    "node {node} is fuller than the rest",
	LeaderBalance:  "node {node} leads more ranges than the rest",
	Backlog:        "node {node} has more repairs to send than the other live replica's node",
	Dealt:          "node {node} has more than its share of the ranges that are being spread",
	Kept:           "it is kept spread, so it is neither merged nor moved for balance",
	Unheard:        "node {node} has not reported to this leader yet",
	Overdue:        "node {node} has missed its last reports",
	Silent:         "node {node} has been silent for {time}",
	Slow:           "node {node} is slow",
	Flapping:       "node {node} keeps falling silent or crashing",
	InMaintenance:  "node {node} is in maintenance",
	Lost:           "the data of node {node} is taken to be gone",
	Removed:        "node {node} has been removed",
	RecentlyFailed: "a copy to node {node} got stuck lately",
	SlowCopies:     "node {node} copies far more slowly than the others",
	CutLink:        "node {node} does not reach another of the range's nodes",
	Throttled:      "the copies of node {node} are slowed down, since they delay its clients",
	Underused:      "node {node} is emptier than the rest",
	Outrun: "the request was dropped, " +
		"because the range or its nodes changed while it waited",
	HasReplica: "node {node} has a replica already",
	SameDomain: "the rule keeps it apart from the replica on node {node}",
	StandIn: "node {node} stands in for a lost node that may return, " +
		"and the range must not need such nodes for its majority",
	MayReturn: "its replica on node {node} may return: repair begins in {time}",
	RackSilent: "the rack of node {node} is silent, which is often only a switch: " +
		"repair begins in {time}",
	ZoneSilent: "the zone of node {node} is silent: " +
		"its replicas are not replaced, unless zone_wait is set and runs out",
	Unreachable: "node {node} is silent, but the range's leader still hears it: " +
		"repair begins in {time}",
	BudgetSpent:     "waiting for room in the copy budgets, or its turn on node {node}",
	Stuck:           "its move was not getting anywhere",
	Requested:       "an operator asked for it",
	TooFewReplicas:  "it has fewer replicas than its rule asks for",
	TooManyReplicas: "it has more replicas than its rule asks for",
	RuleBoundary:    "another rule begins inside it",
	LeaderPreferred: "its rule prefers a leader with other labels",
	TooLarge:        "it is larger than split_bytes",
	Small:           "it and its neighbour are small and cold",
	Settled:         "nothing needs to move",
	Unreported:      "this leader has accepted no report of it yet, or its leader is gone",
	NoMajority: "a majority of its replicas is out of touch: bring their nodes back, " +
		"or if they are lost for good, see `meridian range recover`",
	MostlySilent: "most nodes are silent at once, " +
		"which points at the network and not at their disks: planning waits for them",
	Paused:   "planning is paused: resume it to go on",
	NoTarget: "no node can take it: add one, or loosen its rule",
	DeletionsHeld: "it has more replicas than its rule asks for, but a later rule may be lost: " +
		"check the rules, and run `meridian resume --deletions`",
	OverBudget: "the budgets have no room for the copy to node {node}, " +
		"now that the range has grown or has another leader",
	SplitFailed: "it is larger than split_bytes, and its last split failed, " +
		"as that of one huge key does: the next try is in {time}",
	LeadsAMove: "node {node} keeps the lead of a range until its move has ended",
	Cancelled:  "an operator cancelled the move",
	HotKey:     "its load is on one key or on its last keys, which splits do not divide",
	PartialMap: "balancing waits until every node and range has reported to this leader, " +
		"or been silent for repair_wait",
	Busy:        "a move of it, or of its neighbour, is under way",
	RepairFirst: "balancing waits until repairs and drains are done",
}

func (r Reason) String() string {
	sentence := strings.Replace(wording[r.Cause], "{node}", fmt.Sprint(r.Node), 1)
	return strings.Replace(sentence, "{time}", r.For.Round(time.Second).String(), 1)
}
