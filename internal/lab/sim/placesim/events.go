package placesim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has the scenario's commands for what happens to the cluster. docs/simulator.md
// describes their flags.

const (
	maxNodes  = 10_000
	maxRanges = 10_000_000
)

type clusterCmd struct {
	Nodes      int `default:"320"`
	Racks      int `default:"16"`
	Zones      int
	Ranges     int           `default:"640000"`
	RangeMB    float64       `name:"range-mb" default:"93.75"`
	DiskGB     float64       `name:"disk-gb" default:"1000"`
	LinkMB     float64       `name:"link-mb" default:"100"`
	Load       float64       `default:"5"`
	Uneven     float64       `default:"1"`
	Foreground float64       `default:"0"`
	Delay      time.Duration `default:"1s"`
	Copysets   int
	// Latency is that of an idle node, and Noise the standard deviation of its logarithm.
	Latency time.Duration `default:"1ms"`
	Noise   float64
	// Plain nodes send no digest, and report every range to each new coordinator, as TiKV does.
	Plain bool
	// ByNode has nodes list the peers that they do not hear, as they do from format level 3 on.
	ByNode bool
}

func (c *clusterCmd) linkBytesPerS() int64 { return int64(c.LinkMB * megabyte) }

func (c *clusterCmd) Run(w *World) error {
	if w.Nodes > 0 && c.Nodes > 0 {
		c.Racks = max(c.Racks*w.Nodes/c.Nodes, min(c.Racks, 3))
		c.Nodes = w.Nodes
	}
	c.Ranges = cmp.Or(w.Ranges, c.Ranges)
	// The tests of floats are negated, instead of reversed, so that they also refuse NaN.
	switch {
	case c.Nodes < 3 || c.Nodes > maxNodes || c.Ranges < 1 || c.Ranges > maxRanges:
		return fmt.Errorf("give from 3 to %d nodes, and from 1 to %d ranges", maxNodes, maxRanges)
	case c.Racks < 1 || c.Racks > c.Nodes || c.Zones < 0 || c.Zones > c.Racks:
		return errors.New(
			"give at least one rack, no more racks than nodes, and no more zones than racks")
	case !(min(c.DiskGB, c.LinkMB) >= 1 && min(c.RangeMB, c.Load, c.Uneven, c.Foreground) >= 0) ||
		c.Delay < 0 || c.Copysets < 0:
		return errors.New("--disk-gb and --link-mb must be at least 1, and nothing may be negative")
	case c.Latency < 0 || c.Latency > time.Minute || !(c.Noise >= 0 && c.Noise <= 2):
		return errors.New("give a --latency of up to a minute, and a --noise of up to 2")
	case max(c.DiskGB, c.LinkMB, c.RangeMB, c.Load) > 1e6 || c.Uneven > 2 || c.Foreground >= 1 ||
		c.Copysets > 1000:
		return errors.New("keep sizes and loads to a million, --copysets to 1000, --uneven to 2, " +
			"and --foreground below 1")
	}
	w.config = *c
	w.coordinator.ranges = rangemap.New()
	for i := range c.Nodes {
		w.addNode(i%c.Racks+1, int64(c.DiskGB*gigabyte))
	}
	w.layOut()
	w.beginTerm()
	for _, n := range w.nodes {
		n.link.fence = w.coordinator.term
		n.link.storedFence = w.coordinator.term
	}
	for _, r := range w.ranges {
		w.deliver(r, w.reportOf(r), w.coordinator.term)
	}
	return nil
}

type runCmd struct {
	For time.Duration `arg:""`
}

func (c *runCmd) Run(w *World) error {
	w.run(c.For)
	return nil
}

// someNodes picks nodes by number, or by the number of their rack or zone.
type someNodes struct {
	Node []int
	Rack []int
	Zone []int
}

func (s someNodes) pick(w *World) ([]*node, error) {
	noSuchNode := slices.ContainsFunc(s.Node, outside(len(w.nodes)))
	noSuchRack := slices.ContainsFunc(s.Rack, outside(len(w.racks)))
	if slices.ContainsFunc(s.Zone, outside(w.config.Zones)) {
		return nil, fmt.Errorf("there is no such zone: the cluster has %d", w.config.Zones)
	}
	if len(s.Node)+len(s.Rack)+len(s.Zone) == 0 || noSuchNode || noSuchRack {
		return nil, fmt.Errorf("give --node from 1 to %d, or --rack from 1 to %d",
			len(w.nodes), len(w.racks))
	}
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return !slices.Contains(s.Node, int(n.ID)) && !slices.Contains(s.Rack, n.rack.number) &&
			!slices.Contains(s.Zone, n.zone)
	}), nil
}

// outside returns a test of whether a number is not one of 1 to count.
func outside(count int) func(int) bool { return func(i int) bool { return i < 1 || i > count } }

// someRanges picks the first Count ranges from number Range on. With LedBy, it takes only those
// that this node leads.
type someRanges struct {
	Range int `default:"1"`
	LedBy int
	Count int `default:"1"`
}

func (s someRanges) pick(w *World) (ranges []*keyRange, _ error) {
	for _, r := range w.ranges[min(max(s.Range-1, 0), len(w.ranges)):] {
		if r == nil || len(ranges) >= s.Count {
			continue
		}
		if s.LedBy == 0 || (r.leader != nil && int(r.leader.ID) == s.LedBy) {
			ranges = append(ranges, r)
		}
	}
	if len(ranges) == 0 {
		return nil, fmt.Errorf(
			"there is no such range: give --range from 1 to %d, or --led-by a live node",
			len(w.ranges))
	}
	return ranges, nil
}

type killCmd struct {
	someNodes
	Range int
}

func (c *killCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	if err != nil {
		return err
	}
	if c.Range != 0 {
		var r *keyRange
		if c.Range >= 1 && c.Range <= len(w.ranges) {
			r = w.ranges[c.Range-1]
		}
		if r == nil || r.on(nodes[0]) == nil {
			return fmt.Errorf("range %d has no replica on node %d", c.Range, nodes[0].ID)
		}
		r.on(nodes[0]).brokenAt = w.now + 1 // The 1 ns keeps it from being zero, which means never.
		w.elect(r, true)
		return nil
	}
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.dead })
	for _, n := range nodes {
		n.dead = true
		n.diedAt = w.now
	}
	w.noteLoss(nodes)
	w.disturb(nodes)
	return nil
}

// cutCmd cuts nodes off from the coordinator, until they are revived. They go on serving their
// ranges.
type cutCmd struct{ someNodes }

func (c *cutCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	for _, n := range nodes {
		n.link.fence = 0
		n.cutAt = w.now + 1
		if !w.config.Plain {
			w.after(cutOffAfter, func() { w.handOver(n, nil) })
		}
	}
	return err
}

type reviveCmd struct{ someNodes }

func (c *reviveCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	for _, n := range nodes {
		if n.dead {
			w.judge.lostBytes = max(w.judge.lostBytes-n.bytes, 0)
		}
		n.dead = false
		n.slow = false
		n.stalled = false
		n.isUnanswering = false
		n.copyBytesPerS = 0
		n.cutAt = 0
	}
	w.reportProbes()
	w.disturb(nodes)
	w.connect(nodes, func(*node) time.Duration { return w.randomUpTo(time.Second) })
	return err
}

type sickenCmd struct {
	someNodes
	Slow, Stalled bool
	FillGB        uint32 `name:"fill-gb"`
	CopyMB        uint16 `name:"copy-mb"`
	Declared      bool
	// Unanswering nodes are Stalled, and the coordinator finds that it cannot call them.
	Unanswering bool
}

func (c *sickenCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	for _, n := range nodes {
		n.slow = c.Slow
		n.stalled = c.Stalled || c.Unanswering
		n.isUnanswering = c.Unanswering
		n.otherBytes = min(int64(c.FillGB)*gigabyte, n.capacityBytes)
		n.copyBytesPerS = int64(c.CopyMB) * megabyte
		n.declaresRate = c.Declared
	}
	w.after(probesTake, w.reportProbes)
	return err
}

// probesTake is how long the coordinator takes to find that a node does not answer.
const probesTake = 6 * time.Second

func (w *World) reportProbes() {
	var ids []rangemap.NodeID
	for _, n := range w.nodes {
		if n.isUnanswering {
			ids = append(ids, n.ID)
		}
	}
	if w.coordinator.planner != nil {
		w.coordinator.planner.SetUnanswering(ids)
	}
}

type addCmd struct {
	Nodes    int `default:"1"`
	NewRacks int
	DiskGB   uint16 `name:"disk-gb"`
}

func (c *addCmd) Run(w *World) error {
	if c.Nodes < 1 || c.Nodes > maxNodes-len(w.nodes) || c.NewRacks < 0 || c.NewRacks > c.Nodes {
		return fmt.Errorf("give from 1 to %d nodes, and no more new racks than nodes",
			maxNodes-len(w.nodes))
	}
	first := 1
	racks := len(w.racks)
	if c.NewRacks > 0 {
		first = racks + 1
		racks = c.NewRacks
	}
	for i := range c.Nodes {
		w.addNode(first+i%racks, int64(cmp.Or(float64(c.DiskGB), w.config.DiskGB)*gigabyte))
	}
	w.connect(w.nodes[len(w.nodes)-c.Nodes:], func(*node) time.Duration { return 0 })
	return nil
}

type heatCmd struct {
	someRanges
	Reads, Writes uint32
	OneKey        bool
}

func (c *heatCmd) Run(w *World) error {
	ranges, err := c.pick(w)
	for _, r := range ranges {
		r.addToTotals(-1)
		r.reads = int64(c.Reads)
		r.writes = int64(c.Writes)
		r.oneKey = c.OneKey
		r.addToTotals(+1)
		w.after(measureFor, func() { w.sendReport(r) })
	}
	return err
}

type resizeCmd struct {
	someRanges
	MB uint16 `name:"mb" required:""`
}

func (c *resizeCmd) Run(w *World) error {
	ranges, err := c.pick(w)
	for _, r := range ranges {
		w.change(r, func() { r.bytes = int64(c.MB) * megabyte })
	}
	return err
}

type churnCmd struct {
	Percent float64 `default:"5"`
}

func (c *churnCmd) Run(w *World) error {
	for _, r := range w.ranges {
		if r == nil || r.leader == nil || 100*w.random.Float64() >= c.Percent {
			continue
		}
		if to := r.replicas[w.random.IntN(len(r.replicas))]; to.node == r.leader {
			w.split(r, nil)
		} else if to.healthy() && !to.learner {
			w.setLeader(r, to.node)
		}
	}
	return nil
}

type coordinatorCmd struct {
	Action   string `arg:"" enum:"stop,start"`
	Empty    bool
	LateNode []int
	Late     uint16
	LateBy   time.Duration `default:"20s"`
	// Every starts yet another successor at this interval, for the rest of the run.
	Every time.Duration
}

func (c *coordinatorCmd) Run(w *World) error {
	if w.coordinator.planner != nil {
		w.coordinator.handoff = new(w.coordinator.planner.Handoff())
		w.coordinator.planner = nil
		w.coordinator.stopped = w.now
	}
	if c.Action == "stop" {
		return nil
	}
	if c.Empty {
		w.coordinator.handoff = nil
		w.coordinator.ranges = rangemap.New()
		for _, n := range w.nodes {
			w.putRecord(n)
		}
	}
	late := slices.Clone(c.LateNode)
	for _, i := range w.random.Perm(len(w.nodes))[:min(int(c.Late), len(w.nodes))] {
		late = append(late, i+1)
	}
	if c.Every > 0 {
		w.after(c.Every-tick, func() { _ = c.Run(w) }) // It has run once without an error.
	}
	w.beginTerm()
	w.judge.awaitingRepair = w.judge.lostBytes > 0 && w.now > w.judge.firstDueAt
	w.connect(w.nodes, func(n *node) time.Duration {
		if slices.Contains(late, int(n.ID)) {
			return max(c.LateBy, 0)
		}
		return w.randomUpTo(time.Second)
	})
	return nil
}
