package availability

import (
	"path"
	"time"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// Up is the state of a node with which nothing is wrong.
	Up planner.Cause = "up"
	// Waiting is the state of a node whose disk other nodes have yet to verify.
	Waiting planner.Cause = "waiting"
	// silentAfter is six missed heartbeats of a reference storage node. The planner waits longer,
	// because it moves data when it decides that a node is silent. An operator who asks whether the
	// data is safe should be told at once.
	silentAfter = 6 * protocol.HeartbeatInterval
)

// RackOf names a node's rack, as ZONE/RACK if it has a zone. It is empty without a rack label.
func RackOf(labels map[string]string) string {
	if labels["rack"] == "" {
		return ""
	}
	return path.Join(labels["zone"], labels["rack"])
}

// StateOf returns Up, or the worst thing that is wrong with a node. Call it only from within
// Leader.Inspect.
func StateOf(
	leader *placement.Leader, n *rangemap.Node, p *planner.Planner, now time.Duration,
) planner.Cause {
	if n.Keeper {
		return KeeperState(n.NodeRecord, now-n.HeardAt)
	}
	evidence := leader.Evidence(n.ID)
	state := p.Trouble(n.ID).Cause
	// TiKV sends a heartbeat only every 10 s, so silentAfter does not apply to it. We recognise it
	// because it reports no copy rate.
	heartbeatsOften := n.Stats.CopyBytesPerS > 0
	switch {
	case n.State == rangemap.Removed:
		return planner.Removed
	case n.Lost:
		return planner.Lost
	case now-n.HeardAt >= silentAfter && (heartbeatsOften || !n.Fresh):
		return planner.Silent
	case evidence.Serving != nil && len(evidence.WaitsFor) > 0:
		return Waiting
	case state == "":
		return Up
	}
	return state
}

// KeeperState is StateOf for a node that holds only the roll, of which the planner knows nothing.
func KeeperState(n rangemap.NodeRecord, silence time.Duration) planner.Cause {
	switch {
	case n.State == rangemap.Removed:
		return planner.Removed
	case n.Lost:
		return planner.Lost
	case silence >= silentAfter:
		return planner.Silent
	case n.State == rangemap.Draining:
		return planner.Draining
	case n.Maintenance:
		return planner.InMaintenance
	}
	return Up
}

// IsAway says whether a node in this state cannot be counted on to vote.
func IsAway(state planner.Cause) bool {
	return state == planner.Silent || state == planner.Lost || state == planner.Removed
}
