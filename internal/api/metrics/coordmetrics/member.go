// Package coordmetrics has the metrics of members and relays.
package coordmetrics

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/api/dashboard"
	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// Member is the metrics of a member's place in its group.
func Member(status func() leadership.Status) metrics.Source {
	return func(s metrics.Sheet) {
		own := status()
		s.Flag("member_leads", "Whether this member leads and holds its lease.",
			own.Leader == own.Name)
		s.Flag("member_disk_verified",
			"Whether this member's disk is known to be up to date. Until it is, "+
				"the member does not vote.",
			own.DiskState == leadership.Verified)
		self, listed := own.Member(own.Name)
		s.Flag("member_learner", "Whether this member is a Raft learner, and so has no vote.",
			listed && self.Learner)
		s.Flag("member_disk_failing", "Whether writes to this member's disk hang or fail.",
			own.Sick && !own.Uncallable)
		s.Flag("member_roll_overdue",
			"Whether this member leads without a current roll, so that timestamps come from the "+
				"reserve, or have stopped.",
			own.Horizon != "")
		s.Gauge("member_term", "The highest term that this member knows of.", float64(own.Term))
		s.Gauge("member_applied_index",
			"The index of the last Raft log entry that this member has applied.",
			float64(own.Applied))
		for _, peer := range own.Members {
			if peer.Name != own.Name {
				s.Flag("peer_up", "Whether this member hears from another.", peer.Up,
					"peer", peer.Name)
				awaited := slices.Contains(own.WaitingFor, peer.Name)
				s.Flag("member_waits_for",
					"Whether this member is waiting for another to verify its disk.",
					awaited, "peer", peer.Name)
				s.Gauge("peer_round_trip_seconds", "The round trip to another member.",
					peer.RoundTripMillis/1000, "peer", peer.Name)
				s.Gauge("peer_clock_skew_seconds", "How far another member's wall clock is ahead.",
					float64(peer.SkewMillis)/1000, "peer", peer.Name)
			}
		}
	}
}

// Placement is the metrics of ranges and storage nodes, which only the leader has.
func Placement(inspect func(context.Context, dashboard.Look) error) metrics.Source {
	return func(s metrics.Sheet) {
		ctx, cancel := context.WithTimeout(context.Background(), metrics.InspectTimeout)
		defer cancel()
		var scene dashboard.Scene
		if inspect(ctx, scene.Look) != nil {
			return
		}
		progress := scene.Progress
		s.Gauge("ranges", "Ranges that the leader knows of.", float64(scene.Ranges))
		s.Gauge("ranges_bytes", "The size of all ranges, each counted once.", float64(scene.Bytes))
		for trouble, ranges := range map[string]int{
			"no_majority": progress.NoMajority,
			"degraded":    progress.Degraded,
			"exposed":     progress.Exposed,
			"waiting":     progress.Waiting,
			"blocked":     progress.Blocked,
			"misplaced":   progress.Misplaced,
			"misled":      progress.Misled,
		} {
			s.Gauge("ranges_troubled",
				"Ranges by what is wrong with them; one may count several times. no_majority: "+
					"most replicas are out of touch. degraded: a replica is away or missing. "+
					"exposed: one more loss would stop it. waiting: a replica may yet return. "+
					"blocked: no node can take a replica. misplaced: it breaks its rule, "+
					"or is on a draining node. misled: its rule prefers another leader.",
				float64(ranges), "trouble", trouble)
		}
		// These are always there, so that a graph of a cluster at rest shows zeros.
		waiting := map[planner.Cause]int{planner.Paused: 0, planner.NoTarget: 0}
		for _, wait := range scene.Waits {
			waiting[wait.Cause] = wait.Ranges
		}
		for cause, ranges := range waiting {
			s.Gauge("ranges_waiting",
				"Ranges whose repair, drain or other move has not begun, by what it waits for.",
				float64(ranges), "cause", string(cause))
		}
		s.Gauge("moves", "Moves under way.", float64(progress.Moves))
		s.Gauge("copies", "Copies under way.", float64(progress.Copies))
		s.Gauge("copy_left_bytes", "What repairs, rules and drains have yet to copy.",
			float64(progress.BytesLeft))
		s.Gauge("copy_bytes_per_second", "The rate reserved by the copies under way.",
			float64(progress.BytesPerS))
		s.Gauge("copy_budget_bytes_per_second",
			"The limit on the cluster's copy rate, after any throttling, or 0 if there is none.",
			float64(progress.Budget.BytesPerS))
		for _, n := range scene.Nodes {
			labels := []string{"node", fmt.Sprint(n.ID), "zone", n.Zone, "rack", n.Rack}
			s.Flag("node_silent", "Whether a storage node has stopped reporting.",
				n.Silent, labels...)
			s.Flag("node_in_maintenance", "Whether a storage node is in maintenance.",
				n.Maintenance, labels...)
			s.Flag("node_flapping", "Whether a storage node keeps falling silent or crashing.",
				n.Trouble == planner.Flapping, labels...)
			s.Gauge("node_used_bytes", "What a storage node holds.",
				float64(n.UsedBytes), labels...)
			s.Gauge("node_capacity_bytes", "What a storage node can hold.",
				float64(n.CapacityBytes), labels...)
			s.Gauge("node_replicas", "Replicas on a storage node.", float64(n.Replicas), labels...)
			s.Gauge("node_leaders", "Ranges led by a storage node.", float64(n.Leaders), labels...)
			s.Gauge("node_keys_per_second", "Keys read and written on a storage node.",
				float64(n.KeysPerS), labels...)
			s.Gauge("node_latency_seconds", "A storage node's recent p99 for clients' requests.",
				n.Latency.Seconds(), labels...)
		}
	}
}
