package health

import (
	"context"
	"maps"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

// keepCountedEvery is how often the leader of many ranges checks that its count still holds.
const keepCountedEvery = time.Second

// Census is the leader's count of the storage nodes and the data. It looks at every range itself,
// using the storage nodes' reports, so it is still right if the planner is behind or wrong.
type Census struct {
	Stores        int   `json:"stores"`
	Racks         int   `json:"racks"`
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	// Replaced are the silent nodes on which no range has a replica any more.
	Replaced []rangemap.NodeID `json:"replaced,omitempty"`
	// Keepers hold the roll and no data, and are not among the Stores. RollKeepers counts all nodes
	// that hold it, and is 0 without a roll.
	Keepers     []Keeper `json:"keepers,omitempty"`
	RollKeepers int      `json:"roll_keepers"`
	// Promises are those that depend on the nodes.
	Promises []Promise `json:"promises,omitempty"`
	// Zones are in order of name. NeedingAnyZone counts the served ranges that any zone's loss
	// might stop, because their nodes have no zone, or too few of them are dependable.
	Zones          []ZoneCensus `json:"zones,omitempty"`
	NeedingAnyZone int          `json:"needing_any_zone,omitempty"`
	// Ailing lists, by state, the nodes that are neither up nor removed. It also lists those that
	// are full, copy slowly or are in maintenance, so a node may appear more than once.
	Ailing map[planner.Cause][]rangemap.NodeID `json:"ailing"`
	// GivenUp are the lost nodes that can never return, and that have yet to be removed.
	GivenUp []rangemap.NodeID `json:"given_up,omitempty"`
	// Unlabelled are the nodes that hold replicas, and lack a zone or a rack although others have
	// one. Any of them may really stand in another's rack.
	Unlabelled []rangemap.NodeID `json:"unlabelled,omitempty"`
	// Ahead are the nodes that hold a write whose timestamp is above the ceiling, and so above
	// every timestamp that the group has issued.
	Ahead []rangemap.NodeID `json:"ahead,omitempty"`
	// TurnedAway are the new nodes that are refused, since their data may be above its timestamps.
	TurnedAway []rangemap.NodeID `json:"turned_away,omitempty"`
	// Inherited are the nodes that cannot register, since an earlier cluster may have served them.
	Inherited []rangemap.NodeID `json:"inherited,omitempty"`

	Ranges int   `json:"ranges"`
	Bytes  int64 `json:"bytes"`
	// Unreported counts the ranges that have not reported to this leader, and are known only from
	// earlier ones. Gaps counts the spans of keys for which no range is known.
	Unreported int `json:"unreported"`
	Gaps       int `json:"gaps"`
	availability.Safety
	// UnsparedVoters is how many of SpareVoters the keepers or the notaries cannot spare, and
	// QuorumsNeedRack says that they need some rack.
	UnsparedVoters  int  `json:"unspared_voters,omitempty"`
	QuorumsNeedRack bool `json:"quorums_need_rack,omitempty"`
	// AnyZoneStops is what the loss of even a zone without storage nodes might stop.
	AnyZoneStops Stopped `json:"any_zone_stops,omitzero"`
	// Uncounted is how many of the Unknown ranges wait only for a count that is under way.
	Uncounted int `json:"uncounted,omitempty"`
	// EvidenceAgeMillis is how old the evidence for Safety may be. A more recent failure may not
	// show yet.
	EvidenceAgeMillis int64 `json:"evidence_age_ms"`
	// Waits are the nodes whose disks have yet to be verified, or that wait for witnesses.
	Waits []NodeWait `json:"waits"`
	// Apart are the nodes that reach the coordinator, but that one of their peers does not hear.
	Apart []rangemap.NodeID `json:"apart,omitempty"`
	// Unreachable has the address of each node that is heard, but does not answer there.
	Unreachable map[rangemap.NodeID]string `json:"unreachable,omitempty"`
	// HeardMillis is how long the leader has heard each running node, without a break or a restart.
	HeardMillis map[rangemap.NodeID]int64 `json:"heard_ms,omitempty"`
	// Refused says, for each node, why another process was recently denied its ID or address.
	Refused map[rangemap.NodeID]string `json:"refused,omitempty"`
	// Banned has the nodes that some other says a rebuild gave up, though the log does not.
	Banned []Ban `json:"banned,omitempty"`
	// Unverified has the revocations and removals that only one keeper's old roll tells of.
	Unverified map[uint64]roll.Excluded `json:"unverified,omitempty"`
	// GCHeld says why old versions have not been collected for a while, or is empty.
	GCHeld string `json:"gc_held,omitempty"`
	// GCOverdue is how long ago the lifetime ended for the oldest versions that are still kept.
	GCOverdue time.Duration `json:"gc_overdue_ns,omitempty"`
	// DeletionsHeld says that deletions wait for an operator, after a recovery or a restore.
	DeletionsHeld bool `json:"deletions_held,omitempty"`
	// RefusedGateway names a caller that seems to use client-go, which is not admitted.
	RefusedGateway string `json:"refused_gateway,omitempty"`
	// ExpiringNodes and ExpiringRelays are those whose certificates need to be renewed.
	ExpiringNodes  map[rangemap.NodeID]trust.Expiry `json:"expiring_nodes,omitempty"`
	ExpiringRelays map[string]trust.Expiry          `json:"expiring_relays,omitempty"`
	// These have said that their logs take no lines, or that they refuse their certificate files.
	LogFailing         Servers `json:"log_failing,omitzero"`
	CertificateRefused Servers `json:"certificate_refused,omitzero"`
	Throttled          Servers `json:"throttled,omitzero"`

	Paused   bool             `json:"paused"`
	Progress planner.Progress `json:"progress"`
	// RangeWaits has the commonest cause first.
	RangeWaits []RangeWait `json:"range_waits,omitempty"`
	// StillLeading are the running nodes in maintenance that have yet to pass on some range's lead.
	StillLeading []rangemap.NodeID `json:"still_leading,omitempty"`

	// nodes are all that have not been removed.
	nodes []rangemap.NodeID
}

// situationOf may be called only from within Leader.Inspect.
func (ch *Checker) situationOf(
	leader *placement.Leader, v *rangemap.Map, p *planner.Planner, now time.Duration,
) situation {
	return situation{
		fence:         leader.Fence(),
		at:            ch.dialer.Machine.Now(),
		nodes:         availability.NodesOf(leader, v, p, now),
		ranges:        v.Len(),
		hasGaps:       v.Gaps() > 0,
		hasUnreported: !v.AllFresh(),
	}
}

// KeepCounted has a count of many ranges ready before anybody asks for it, until ctx ends.
func (ch *Checker) KeepCounted(ctx context.Context, placing *placement.Service) {
	renew := func(ctx context.Context, leader *placement.Leader) {
		var s situation
		look := func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
			s = ch.situationOf(leader, v, p, now)
			return nil
		}
		if leader.RangeCount() >= manyRanges && leader.Inspect(ctx, look) == nil {
			_, _ = ch.countRanges(ctx, leader, s) // It fails only if the term has ended.
		}
	}
	for machine.Sleep(ctx, keepCountedEvery) {
		ch.ifLeading(ctx, placing, renew)
	}
}

// Census counts the nodes and the ranges. Only the leader can.
func (ch *Checker) Census(ctx context.Context, leader *placement.Leader) (Census, error) {
	c := Census{Ailing: map[planner.Cause][]rangemap.NodeID{}}
	var s situation
	var nodes, all availability.Nodes // Only all has the keepers.
	err := leader.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
		c.Bytes = v.Bytes()
		c.Unreported = v.Len() - v.FreshLen()
		c.Gaps = v.Gaps()
		c.Paused = p.Policy().Paused
		c.Progress = p.Progress()
		c.RangeWaits = rangeWaits(p)
		s = ch.situationOf(leader, v, p, now)
		nodes = s.nodes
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
		all = maps.Clone(nodes)
		for _, n := range v.NodesAndKeepers() {
			if n.Keeper {
				all[n.ID] = availability.Node{State: availability.StateOf(leader, n, p, now)}
			}
			if n.Fresh && !availability.IsAway(all[n.ID].State) {
				c.noteNodeAilments(n)
			}
		}
		delete(racks, "")
		c.Racks = len(racks)
		c.Zones = countZones(p, v.NodesAndKeepers(), nodes)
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
	quorums, err := leader.Quorums()
	if err != nil {
		return c, err
	}
	c.Keepers = keepersAmong(records)
	c.RollKeepers = quorums.RollKeepers
	c.Promises = promisesWith(records, c.RollKeepers > 0)
	c.Ahead = ch.nodesAhead(records)
	c.noteTurnedAway(records)
	c.Inherited = placement.InheritedNodes(leader)
	c.Refused = refusalsOf(records)
	c.GivenUp = givenUpAmong(records)
	c.Banned = bansOf(records)
	c.Unverified = leader.Missed().Unverified
	c.GCHeld = DescribeGCHold(leader.GCHold())
	c.GCOverdue = leader.GCOverdue()
	c.DeletionsHeld = leader.HoldsDeletions()
	c.RefusedGateway = leader.RefusedGateway()
	c.Waits = nodeWaits(all)
	c.noteRelayAilments(ch.member.Frontend().Frontends())
	c.Apart = nodes.Apart()
	c.Unreachable = ch.addresses.unreachable()
	c.HeardMillis = ch.addresses.heardMillis(s.at, records, nodes)
	counted, err := ch.countRanges(ctx, leader, s)
	ch.findExpiring(&c, records, all)
	c.Safety = counted.Safety
	c.Uncounted = counted.uncounted
	c.NeedingAnyZone = counted.zones.Needing("", nodes)
	for i, z := range c.Zones {
		c.Zones[i].NeededBy = counted.zones.Needing(string(z.Name), nodes)
	}
	c.judgeQuorums(quorums)
	c.Ranges = c.Served + c.Unavailable + c.Unknown
	c.EvidenceAgeMillis = (availability.MaxEvidenceAge + ch.dialer.Machine.Now() -
		counted.at).Milliseconds()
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

func givenUpAmong(nodes []placement.Node) (ids []rangemap.NodeID) {
	for _, n := range nodes {
		if n.Lost && !n.Displaced && n.State != rangemap.Removed && !n.Keeper {
			ids = append(ids, n.ID)
		}
	}
	return ids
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
	if state == planner.Silent && n.Totals.Replicas == 0 {
		c.Replaced = append(c.Replaced, n.ID)
	}
	if n.Maintenance && state != planner.InMaintenance && n.State == rangemap.Serving && !n.Lost {
		c.Ailing[planner.InMaintenance] = append(c.Ailing[planner.InMaintenance], n.ID)
	}
	if state == planner.InMaintenance && n.Totals.Leaders > 0 {
		c.StillLeading = append(c.StillLeading, n.ID)
	}
	if float64(n.Stats.UsedBytes) > planner.FullDisk*float64(n.Stats.CapacityBytes) &&
		n.Stats.CapacityBytes > 0 {
		c.Ailing[planner.DiskFull] = append(c.Ailing[planner.DiskFull], n.ID)
	}
}

// countRanges assesses every range, unless the last count still holds or a new one takes too long.
func (ch *Checker) countRanges(
	ctx context.Context, leader *placement.Leader, s situation,
) (rangeCount, error) {
	now := ch.dialer.Machine.Now
	return ch.counter.get(ctx, s, func() (rangeCount, error) {
		ctx := context.WithoutCancel(ctx)
		c := rangeCount{situation: s}
		c.nodes = maps.Clone(s.nodes) // The caller may still read them.
		c.nodes.FindStopped(ctx, ch.dialer.Machine.Dial)
		began := now()
		err := leader.SweepKeyless(func(r *rangemap.Range) {
			assessed := c.nodes.Assess(r)
			c.Add(assessed)
			c.zones.Add(assessed)
		})
		took := now() - began
		if took > countPatience {
			c.restUntil = now() + took
		}
		// Dialling a silent node may have taken its whole timeout, while other callers waited. So
		// reuse the count for that long too.
		c.until = now() + censusReuseFactor*took + (began - s.at)
		if s.hasGaps || s.hasUnreported || c.Unknown > c.Unchecked {
			c.until = now() + unsureReuseFactor*took + (began - s.at)
		}
		ctx, cancel := context.WithTimeout(ctx, censusTimeout)
		defer cancel()
		return c, leader.Confirmed(ctx, err)
	})
}

// NodeIDs lists the storage nodes that have not been removed. It is empty in a decoded Census.
func (c *Census) NodeIDs() []rangemap.NodeID { return c.nodes }
