package admin

import (
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Node is a storage node.
type Node struct {
	ID     rangemap.NodeID   `json:"id"`
	Addr   string            `json:"addr"`
	Labels map[string]string `json:"labels"`
	// Keeper says that it holds the roll and no data.
	Keeper bool `json:"keeper,omitempty"`
	// State is "up", or the worst thing that is wrong with the node. Intent is the state that the
	// operator has asked for, such as draining.
	State            planner.Cause      `json:"state"`
	Intent           rangemap.State     `json:"intent"`
	MaintenanceUntil time.Time          `json:"maintenance_until,omitzero"`
	Silence          time.Duration      `json:"silence_ns"`
	Version          string             `json:"version"`
	Stats            rangemap.NodeStats `json:"stats"`
	Totals           rangemap.Totals    `json:"totals"`
	// SilenceIsBound says that this leader has had no heartbeat that was meant for it. Silence is
	// then only a lower bound, and the node may never have been heard.
	SilenceIsBound bool `json:"silence_is_lower_bound,omitempty"`
	// Retired says that the node has noted its removal on its own disk, so that it is final.
	Retired bool `json:"retired,omitempty"`
	// IsRemovalUnsaved says that the node is removed, but that a restore could still undo that.
	IsRemovalUnsaved bool `json:"removal_unsaved,omitempty"`
}

// Rack names the node's rack, as ZONE/RACK if it has a zone, and is empty if it has no such label.
func (n Node) Rack() string { return availability.RackOf(label.Folded(n.Labels)) }

// IsInRack compares Rack with a name as an operator has typed it.
func (n Node) IsInRack(name string) bool { return n.Rack() == label.Fold(name) }

// Zone is the node's zone, in the form in which zones are compared. It is empty if it has none.
func (n Node) Zone() string { return label.Folded(n.Labels)["zone"] }

// IsInZone compares Zone with a name as an operator has typed it.
func (n Node) IsInZone(name string) bool { return n.Zone() == label.Fold(name) }

// MaxNamedRanges bounds ExplainedNode.SomeRanges.
const MaxNamedRanges = 24

// ExplainedNode is a node, with the reasons why replicas do or do not move to or from it.
type ExplainedNode struct {
	Node
	Explanation
	// SomeRanges have a replica on it, and are at most MaxNamedRanges.
	SomeRanges []rangemap.RangeID `json:"some_ranges,omitempty"`
	// WaitsFor are the nodes that have yet to verify its disk, and Unheard those it does not hear.
	WaitsFor []uint64 `json:"waits_for,omitempty"`
	Unheard  []uint64 `json:"unheard,omitempty"`
	// Notaries are the nodes that remember its writes, where 0 stands for the coordinator's log.
	// NextNotaries are those that it is changing to, if any.
	Notaries     []uint64 `json:"notaries,omitempty"`
	NextNotaries []uint64 `json:"next_notaries,omitempty"`
	// MayLeadMore says that some of its ranges may have yet to report to this leader, so that
	// Totals.Leaders may be too low.
	MayLeadMore bool `json:"may_lead_more,omitempty"`
	// StillNeededAs is empty unless the node is in maintenance, and others have yet to take over
	// from it as a keeper or a notary.
	StillNeededAs string `json:"still_needed_as,omitempty"`
}

// DefaultMaintenance is how long maintenance lasts if it is started through PD's API, which has no
// way to give a time. `meridian maintenance start` has the same default.
const DefaultMaintenance = time.Hour

// NodeAction names the nodes to drain, undrain, maintain or remove. The action is atomic: it
// applies to all of them, or is refused for all.
type NodeAction struct {
	Nodes []rangemap.NodeID `json:"nodes"`
	// For is how long maintenance lasts. Zero ends it.
	For time.Duration `json:"for_ns,omitempty"`
	// SwitchedOff is for a removal, and names lost nodes whose machines are known not to run.
	SwitchedOff []rangemap.NodeID `json:"switched_off,omitempty"`
}

// GivenUp is the outcome of removing nodes.
type GivenUp struct {
	Nodes []rangemap.NodeID `json:"nodes"`
	// MayReturn lists those Nodes without which some range may have no majority. Such a node is
	// taken back if it is started again with its disk.
	MayReturn []rangemap.NodeID `json:"may_return,omitempty"`
}
