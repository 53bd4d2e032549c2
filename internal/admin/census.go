package admin

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

// censusRest is how many times as long as a count took its result is used again. However many people watch
// a large cluster, it spends a twentieth of one core on them, and a small one is always counted afresh.
const censusRest = 20

// Census is the state of the data. It counts the replicas itself, so that it is true from the moment
// a node falls silent, and still true if the planner is behind or wrong.
type Census struct {
	Stores        int   `json:"stores"`
	Racks         int   `json:"racks"`
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	// Ailing lists, by state, the nodes that are neither up nor removed. Full ones are listed there too.
	Ailing map[planner.Cause][]atlas.NodeID `json:"ailing"`
	// Ahead are the nodes that hold a write with a timestamp that the group has yet to reach.
	Ahead []atlas.NodeID `json:"ahead,omitempty"`

	Ranges int   `json:"ranges"`
	Bytes  int64 `json:"bytes"`
	// Unreported ranges are known only from earlier leaders. Gaps are spans of keys with no known range.
	Unreported int `json:"unreported"`
	Gaps       int `json:"gaps"`
	Safety

	Paused   bool             `json:"paused"`
	Progress planner.Progress `json:"progress"`
}

// Safety is what only a look at every range can tell.
type Safety struct {
	// NoMajority ranges cannot serve. Short ones can, but lack a healthy replica.
	NoMajority int `json:"no_majority"`
	Short      int `json:"short"`
	// SpareVoters is the fewest voters that any range that serves could lose and still serve.
	SpareVoters int `json:"spare_voters"`
	// RackBound ranges would stop if the wrong rack failed.
	RackBound int `json:"rack_bound"`
}

// safetyMemo is the last count. It is void as soon as the leader or the state of a node changes.
type safetyMemo struct {
	sync.Mutex
	Safety
	by    *placement.Leader
	nodes presences
	until time.Duration
}

func (s *Server) census(r *http.Request, leader *placement.Leader) (any, error) {
	c := Census{Ailing: map[planner.Cause][]atlas.NodeID{}}
	var nodes presences
	err := leader.Inspect(r.Context(), func(v *atlas.View, p *planner.Planner, now time.Duration) error {
		c.Ranges, c.Bytes, c.Unreported, c.Gaps = v.Len(), v.Bytes(), v.Len()-v.FreshLen(), v.Gaps()
		c.Paused, c.Progress, nodes = p.Policy().Paused, p.Progress(), presencesOf(v, p, now)
		racks := map[string]bool{}
		for _, n := range v.Nodes() {
			if state := nodes[n.ID].state; state != planner.Removed {
				c.count(n, state)
				racks[rackOf(n.Labels)] = true
			}
		}
		delete(racks, "")
		c.Racks = len(racks)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if c.Ahead, err = s.nodesAhead(r.Context(), leader); err != nil {
		return nil, err
	}
	c.Safety, err = s.safety(r.Context(), leader, nodes)
	c.Short = max(c.Short, c.Progress.Degraded) // Only the planner knows how many a rule asks for.
	return c, err
}

// nodesAhead finds out afterwards what a recovery could not: that a node which did not answer then had later writes.
func (s *Server) nodesAhead(ctx context.Context, leader *placement.Leader) (ahead []atlas.NodeID, err error) {
	nodes, err := leader.Nodes(ctx)
	ceiling := uint64(s.member.State().Ceiling)
	for _, n := range nodes {
		if n.Seen.Timestamp > ceiling {
			ahead = append(ahead, n.ID)
		}
	}
	return ahead, err
}

func (c *Census) count(n *atlas.Node, state planner.Cause) {
	c.Stores++
	c.CapacityBytes += n.Stats.CapacityBytes
	c.UsedBytes += n.Stats.UsedBytes
	if state != up {
		c.Ailing[state] = append(c.Ailing[state], n.ID)
	}
	if float64(n.Stats.UsedBytes) > planner.FullDisk*float64(n.Stats.CapacityBytes) && n.Stats.CapacityBytes > 0 {
		c.Ailing[planner.DiskFull] = append(c.Ailing[planner.DiskFull], n.ID)
	}
}

func (s *Server) safety(ctx context.Context, leader *placement.Leader, nodes presences) (Safety, error) {
	memo, now := &s.lastSafety, s.dialer.Machine.Now
	memo.Lock()
	defer memo.Unlock()
	began := now()
	if memo.by == leader && began < memo.until && maps.Equal(memo.nodes, nodes) {
		return memo.Safety, nil
	}
	var counted Safety
	serving := 0
	leader.Sweep(nil, nil, func(r *atlas.Range) bool {
		if counted.add(nodes.weigh(r), serving == 0) {
			serving++
		}
		return ctx.Err() == nil
	})
	took := now() - began
	if err := leader.Confirmed(ctx, ctx.Err()); err != nil {
		return counted, err
	}
	memo.Safety, memo.by, memo.nodes, memo.until = counted, leader, nodes, began+censusRest*took
	return counted, nil
}

// add counts a range, and says whether it serves.
func (s *Safety) add(r strength, first bool) bool {
	if r.spare < 0 {
		s.NoMajority++
		return false
	}
	if first || r.spare < s.SpareVoters {
		s.SpareVoters = r.spare
	}
	if r.short {
		s.Short++
	}
	if r.inOneRack > r.spare {
		s.RackBound++
	}
	return true
}

// presences is what a range's strength depends on, for each node.
type presences map[atlas.NodeID]presence

type presence struct {
	state planner.Cause
	rack  int // Nodes without a rack label all have the same, since nothing says that they are apart.
}

func presencesOf(v *atlas.View, p *planner.Planner, now time.Duration) presences {
	nodes, racks := presences{}, map[string]int{}
	for _, n := range v.Nodes() {
		rack := rackOf(n.Labels)
		if racks[rack] == 0 {
			racks[rack] = len(racks) + 1
		}
		nodes[n.ID] = presence{stateOf(n, p, now), racks[rack]}
	}
	return nodes
}

// strength is what a range can survive.
type strength struct {
	// spare is how many more voters it can lose, and negative if it has lost too many.
	spare int
	// inOneRack is the most healthy voters that it has in any one rack.
	inOneRack int
	short     bool
}

func (nodes presences) weigh(r *atlas.Range) (s strength) {
	voters, live, racks := 0, 0, make([]int, 0, atlas.MaxReplicas)
	for _, replica := range r.Replicas {
		if replica.Learner {
			continue
		}
		voters++
		if n := nodes[replica.Node]; !replica.Down() && !isAway(n.state) {
			if live++; !replica.Pending {
				racks = append(racks, n.rack)
			}
		}
	}
	for _, rack := range racks {
		together := 0
		for _, other := range racks {
			if other == rack {
				together++
			}
		}
		s.inOneRack = max(s.inOneRack, together)
	}
	// A voter that is behind keeps a range alive, since it will catch up, but is nothing to count on.
	majority := voters/2 + 1
	s.spare, s.short = max(len(racks)-majority, min(live-majority, 0)), len(racks) < voters
	return s
}
