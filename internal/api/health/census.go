package health

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// censusReuseFactor limits the cost of counting ranges. A count is reused for this many times as
// long as it took. So however many people watch a large cluster, counting takes a twentieth of one
// core, while a small cluster is in effect counted afresh each time.
const censusReuseFactor = 20

// unsureReuseFactor is for a count that left ranges unknown, as during a start. That changes within
// seconds with no change in any node's state, and on busy machines the count itself takes seconds.
const unsureReuseFactor = 3

// Census is the leader's count of the storage nodes and the data. It looks at every range itself,
// using the storage nodes' reports, so it is still right if the planner is behind or wrong.
type Census struct {
	Stores        int   `json:"stores"`
	Racks         int   `json:"racks"`
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	// Zones are in order of name. NeedingAnyZone counts the served ranges that any zone's loss
	// might stop, because their nodes have no zone, or too few of them are dependable.
	Zones          []ZoneCensus `json:"zones,omitempty"`
	NeedingAnyZone int          `json:"needing_any_zone,omitempty"`
	// Ailing lists, by state, the nodes that are neither up nor removed. It also lists those that
	// are full or that copy slowly, so a node may appear more than once.
	Ailing map[planner.Cause][]rangemap.NodeID `json:"ailing"`
	// Unlabelled are the nodes that hold replicas, and lack a zone or a rack although others have
	// one. Any of them may really stand in another's rack.
	Unlabelled []rangemap.NodeID `json:"unlabelled,omitempty"`
	// Ahead are the nodes that hold a write whose timestamp is above the ceiling, and so above
	// every timestamp that the group has issued.
	Ahead []rangemap.NodeID `json:"ahead,omitempty"`

	Ranges int   `json:"ranges"`
	Bytes  int64 `json:"bytes"`
	// Unreported counts the ranges that have not reported to this leader, and are known only from
	// earlier ones. Gaps counts the spans of keys for which no range is known.
	Unreported int `json:"unreported"`
	Gaps       int `json:"gaps"`
	availability.Safety
	// EvidenceAgeMillis is how old the evidence for Safety may be. A more recent failure may not
	// show yet.
	EvidenceAgeMillis int64 `json:"evidence_age_ms"`
	// Waits are the nodes whose disks have yet to be verified, or that wait for witnesses.
	Waits []NodeWait `json:"waits"`
	// Apart are the nodes that reach the coordinator, but that one of their peers does not hear.
	Apart []rangemap.NodeID `json:"apart,omitempty"`
	// Unreachable has the address of each node that is heard, but does not answer there.
	Unreachable map[rangemap.NodeID]string `json:"unreachable,omitempty"`
	// Refused says, for each node, why another process was recently denied its ID or address.
	Refused map[rangemap.NodeID]string `json:"refused,omitempty"`
	// Banned has the nodes that some other says a rebuild gave up, though the log does not.
	Banned []Ban `json:"banned,omitempty"`
	// GCHeld says why old versions have not been collected for a while, or is empty.
	GCHeld string `json:"gc_held,omitempty"`
	// RefusedGateway names a caller that seems to use client-go, which is not admitted.
	RefusedGateway string `json:"refused_gateway,omitempty"`
	// ExpiringNodes and ExpiringRelays are those whose certificates need to be renewed.
	ExpiringNodes  map[rangemap.NodeID]trust.Expiry `json:"expiring_nodes,omitempty"`
	ExpiringRelays map[string]trust.Expiry          `json:"expiring_relays,omitempty"`

	Paused   bool             `json:"paused"`
	Progress planner.Progress `json:"progress"`

	// nodes are all that have not been removed.
	nodes []rangemap.NodeID
}

// safetyCache holds the last count of the ranges. It expires at until. It is also void under a new
// leader, and once any node's state or links differ from those in nodes. Otherwise a silent node
// could be shown beside "every range has all its replicas".
type safetyCache struct {
	sync.Mutex
	availability.Safety
	zones     availability.ZoneTally
	by        *placement.Leader
	nodes     availability.Nodes
	at, until time.Duration
}

// Census counts the nodes and the ranges. Only the leader can.
func (ch *Checker) Census(ctx context.Context, leader *placement.Leader) (Census, error) {
	// Take the lock before gathering evidence, so that the evidence does not age while we wait.
	ch.lastSafety.Lock()
	defer ch.lastSafety.Unlock()
	c := Census{Ailing: map[planner.Cause][]rangemap.NodeID{}}
	var nodes availability.Nodes
	began := ch.dialer.Machine.Now()
	err := leader.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
		c.Bytes = v.Bytes()
		c.Unreported = v.Len() - v.FreshLen()
		c.Gaps = v.Gaps()
		c.Paused = p.Policy().Paused
		c.Progress = p.Progress()
		nodes = availability.NodesOf(leader, v, p, now)
		racks := map[string]bool{}
		for _, n := range v.Nodes() {
			if p.CopiesSlowly(n.ID) {
				c.Ailing[planner.SlowCopies] = append(c.Ailing[planner.SlowCopies], n.ID)
			}
			if state := nodes[n.ID].State; state != planner.Removed {
				c.count(n, state)
				racks[availability.RackOf(n.Labels)] = true
			}
		}
		delete(racks, "")
		c.Racks = len(racks)
		c.Zones = countZones(v.Nodes(), nodes)
		c.Unlabelled = unlabelledAmong(v.Nodes())
		return nil
	})
	if err != nil {
		return c, err
	}
	records, err := leader.Nodes(ctx)
	if err != nil {
		return c, err
	}
	c.Ahead = ch.nodesAhead(records)
	c.Refused = refusalsOf(records)
	c.Banned = bansOf(records)
	c.GCHeld = describeGCHold(leader.GCHold())
	c.RefusedGateway = leader.RefusedGateway()
	c.Waits = nodeWaits(nodes)
	c.Apart = nodes.Apart()
	c.Unreachable = ch.addresses.unreachable()
	err = ch.recount(ctx, leader, nodes, began, c.Gaps > 0)
	ch.findExpiring(&c, records, nodes)
	c.Safety = ch.lastSafety.Safety
	c.NeedingAnyZone = ch.lastSafety.zones.Needing("", nodes)
	for i, z := range c.Zones {
		c.Zones[i].NeededBy = ch.lastSafety.zones.Needing(string(z.Name), nodes)
	}
	c.Ranges = c.Served + c.Unavailable + c.Unknown
	c.EvidenceAgeMillis = (availability.MaxEvidenceAge + ch.dialer.Machine.Now() -
		ch.lastSafety.at).Milliseconds()
	// Our count misses a range that has fewer replicas than its rule asks for, since only the
	// planner reads the rules. But the planner's count includes unavailable ranges, so cap it.
	c.Short = max(c.Short, min(c.Progress.Degraded, c.Ranges-c.Unavailable))
	return c, err
}

// nodesAhead lists the nodes that hold a timestamp above the ceiling. That happens if a node did
// not answer during a recovery, and had later writes than any node that did.
func (ch *Checker) nodesAhead(nodes []placement.Node) (ahead []rangemap.NodeID) {
	_, ceilingMillis := ch.member.OracleTime()
	ceiling := uint64(timestamp.At(ceilingMillis))
	for _, n := range nodes {
		if n.Seen.Timestamp > ceiling {
			ahead = append(ahead, n.ID)
		}
	}
	return ahead
}

// Ban is one node's word that another was given up.
type Ban struct {
	Node rangemap.NodeID `json:"node"`
	By   rangemap.NodeID `json:"by"`
	// ShutOut is false if the node had already been taken back.
	ShutOut bool `json:"shut_out"`
}

func bansOf(nodes []placement.Node) (bans []Ban) {
	for _, n := range nodes {
		if n.BannedBy != 0 && !n.Lost && n.State != rangemap.Removed {
			bans = append(bans, Ban{Node: n.ID, By: n.BannedBy, ShutOut: n.Holding.ShutOut})
		}
	}
	return bans
}

func refusalsOf(nodes []placement.Node) map[rangemap.NodeID]string {
	reasons := map[rangemap.NodeID]string{}
	for _, n := range nodes {
		if n.Refused != "" {
			reasons[n.ID] = n.Refused
		}
	}
	return reasons
}

func (c *Census) count(n *rangemap.Node, state planner.Cause) {
	c.Stores++
	c.nodes = append(c.nodes, n.ID)
	c.CapacityBytes += n.Stats.CapacityBytes
	c.UsedBytes += n.Stats.UsedBytes
	if state != availability.Up {
		c.Ailing[state] = append(c.Ailing[state], n.ID)
	}
	if float64(n.Stats.UsedBytes) > planner.FullDisk*float64(n.Stats.CapacityBytes) &&
		n.Stats.CapacityBytes > 0 {
		c.Ailing[planner.DiskFull] = append(c.Ailing[planner.DiskFull], n.ID)
	}
}

// recount counts the ranges again, unless the cached count is still valid. nodes was gathered at
// the time at.
func (ch *Checker) recount(
	ctx context.Context, leader *placement.Leader, nodes availability.Nodes, at time.Duration,
	hasGaps bool,
) error {
	memo := &ch.lastSafety
	now := ch.dialer.Machine.Now
	if memo.by == leader && at < memo.until &&
		maps.EqualFunc(memo.nodes, nodes, availability.Node.SameAs) {
		return nil
	}
	nodes.FindStopped(ctx, ch.dialer.Machine.Dial)
	began := now()
	var counted availability.Safety
	var zones availability.ZoneTally
	leader.Sweep(nil, nil, func(r *rangemap.Range) bool {
		assessed := nodes.Assess(r)
		counted.Add(assessed)
		zones.Add(assessed)
		return ctx.Err() == nil
	})
	took := now() - began
	if err := leader.Confirmed(ctx, ctx.Err()); err != nil {
		return err
	}
	memo.Safety = counted
	memo.zones = zones
	memo.by = leader
	memo.nodes = nodes
	memo.at = at
	// Dialling a silent node may have taken its whole timeout, while other callers waited for the
	// lock. So reuse the count for that long too.
	memo.until = now() + censusReuseFactor*took + (began - at)
	if hasGaps || counted.Unknown > counted.Unchecked {
		memo.until = now() + unsureReuseFactor*took + (began - at)
	}
	return nil
}

// NodeIDs lists the storage nodes that have not been removed. It is empty in a decoded Census.
func (c *Census) NodeIDs() []rangemap.NodeID { return c.nodes }
