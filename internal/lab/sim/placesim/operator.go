package placesim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has the scenario's commands for what an operator does.

// operate does something that an operator might. A refusal is printed, and the scenario goes on.
func (w *World) operate(do func(*planner.Planner) error) error {
	if w.coordinator.planner == nil {
		return errors.New("the coordinator is stopped: start it first")
	}
	if err := do(w.coordinator.planner); err != nil {
		fmt.Fprintln(w.Out, err)
	}
	return nil
}

func (w *World) setPolicy(next planner.Policy) error {
	return w.operate(func(p *planner.Planner) error {
		err := p.CheckPolicy(next)
		if err == nil {
			if next.Paused && !w.policy.Paused {
				w.notePause()
			}
			w.policy = next
			p.SetPolicy(next)
		}
		return err
	})
}

// setCmd takes each budget as MB a second and MB in flight.
type setCmd struct {
	RepairWait, RackWait, ZoneWait time.Duration
	Source, Target, Rack, Cluster  []int32
	Paused, KeepsSurplus           bool
}

func (c *setCmd) Run(w *World) error {
	next := w.policy
	s := &next.Settings
	next.Paused = c.Paused
	next.KeepsSurplus = c.KeepsSurplus
	s.RepairWait = cmp.Or(c.RepairWait, s.RepairWait)
	s.RackWait = cmp.Or(c.RackWait, s.RackWait)
	s.ZoneWait = cmp.Or(c.ZoneWait, s.ZoneWait)
	flags := map[*planner.Budget][]int32{
		&s.Source: c.Source, &s.Target: c.Target, &s.Rack: c.Rack, &s.Cluster: c.Cluster,
	}
	for budget, mb := range flags {
		if len(mb) == 2 {
			*budget = planner.Budget{
				BytesPerS:     int64(mb[0]) * megabyte,
				BytesInFlight: int64(mb[1]) * megabyte,
			}
		} else if len(mb) > 0 {
			return errors.New("write a budget as MB a second and MB in flight, such as 40,1000")
		}
	}
	return w.setPolicy(next)
}

// ruleCmd gives its keys in units of the ranges as they were laid out, from 0. So 1.5 is the middle
// of the second range.
type ruleCmd struct {
	Name        string `default:"default"`
	Start, End  float64
	Replicas    int `default:"3"`
	Spread      string
	Require     label.Choices
	Zones       planner.ZoneCounts
	Leader      map[string]string
	LeaderZones zone.Order
}

func (c *ruleCmd) Run(w *World) error {
	next := w.policy
	require, requireAny := c.Require.Split()
	next.Rules = next.Rules.With(planner.Rule{
		Name:        c.Name,
		Start:       encodeKey(uint64(c.Start * keysPerRange)),
		End:         encodeKey(uint64(c.End * keysPerRange)),
		Replicas:    c.Replicas,
		Spread:      c.Spread,
		Require:     require,
		RequireAny:  requireAny,
		Zones:       c.Zones,
		LeaderZones: c.LeaderZones,
		Leader:      c.Leader,
	})
	return w.setPolicy(next)
}

// editRecords changes some nodes' records, if check allows it.
func (w *World) editRecords(
	s someNodes, check func(*planner.Planner, ...rangemap.NodeID) error, edit func(*node),
) error {
	nodes, err := s.pick(w)
	if err != nil {
		return err
	}
	var ids []rangemap.NodeID
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return w.operate(func(p *planner.Planner) error {
		if err := check(p, ids...); err != nil {
			return err
		}
		for _, n := range nodes {
			edit(n)
			w.putRecord(n)
		}
		return nil
	})
}

type drainCmd struct{ someNodes }

func (c *drainCmd) Run(w *World) error {
	check := func(p *planner.Planner, ids ...rangemap.NodeID) error {
		d, err := p.CheckDrain(ids...)
		if err == nil {
			fmt.Fprintf(w.Out, "draining %d replicas, %.1f GB, in %v or more\n",
				d.Replicas, float64(d.Bytes)/gigabyte, d.Time)
		}
		return err
	}
	return w.editRecords(c.someNodes, check, func(n *node) { n.State = rangemap.Draining })
}

type maintenanceCmd struct {
	someNodes
	End bool
}

func (c *maintenanceCmd) Run(w *World) error {
	if c.End {
		allow := func(*planner.Planner, ...rangemap.NodeID) error { return nil }
		return w.editRecords(c.someNodes, allow, func(n *node) { n.Maintenance = false })
	}
	return w.editRecords(c.someNodes, (*planner.Planner).CheckMaintenance, func(n *node) {
		n.Maintenance = true
	})
}

type requestCmd struct {
	Kind        string `arg:"" enum:"add-learner,transfer,split,merge,cancel"`
	Range, Into rangemap.RangeID
	From, To    rangemap.NodeID
}

func (c *requestCmd) Run(w *World) error {
	return w.operate(func(p *planner.Planner) error {
		if c.Kind == "cancel" {
			return p.Cancel(c.Range)
		}
		m := planner.Move{
			Kind:  planner.Kind(c.Kind),
			Range: c.Range,
			From:  c.From,
			To:    c.To,
			Into:  c.Into,
		}
		if m.Kind == planner.AddLearner && p.CheckRequest(m) == nil {
			w.namedLeavers = p.NamedLeaversWith(m)
		}
		return p.Request(m)
	})
}

type explainCmd struct {
	Range rangemap.RangeID
	Node  rangemap.NodeID
}

func (c *explainCmd) Run(w *World) error {
	return w.operate(func(p *planner.Planner) (err error) {
		var e planner.Explanation
		switch s := p.Progress(); {
		case c.Range != 0:
			e, err = p.ExplainRange(c.Range)
		case c.Node != 0:
			e, err = p.ExplainNode(c.Node)
		default:
			fmt.Fprintf(w.Out,
				"%d without a majority, %d degraded, %d waiting, %d blocked, %d misplaced; "+
					"%d copies at %d of %d MB/s\n",
				s.NoMajority, s.Degraded, s.Waiting, s.Blocked, s.Misplaced, s.Copies,
				s.BytesPerS/megabyte, s.Budget.BytesPerS/megabyte)
			if s.Hold.Cause != "" {
				e.Reasons = append(e.Reasons, s.Hold)
			}
		}
		for _, reason := range e.Reasons {
			fmt.Fprintln(w.Out, reason)
		}
		for _, refusal := range e.Refusals {
			fmt.Fprintf(w.Out, "  not node %d: %v\n", refusal.Node, refusal.Why)
		}
		return err
	})
}

type showCmd struct{ Range int }

func (c *showCmd) Run(w *World) error {
	if c.Range != 0 {
		ranges, err := someRanges{Range: c.Range, Count: 1}.pick(w)
		for _, r := range ranges {
			fmt.Fprintf(w.Out, "range %d, %d MB, on", r.id, r.bytes/megabyte)
			for _, replica := range r.replicas {
				fmt.Fprintf(w.Out, " %d", replica.node.ID)
				if replica.node == r.leader {
					fmt.Fprint(w.Out, "*")
				}
			}
			fmt.Fprintln(w.Out)
		}
		return err
	}
	for _, n := range w.nodes {
		fmt.Fprintf(w.Out, "node %d in rack %d: %d replicas, %d leaders, %.1f%% full, load %d\n",
			n.ID, n.rack.number, n.replicas, n.leaders,
			100*float64(n.bytes+n.otherBytes)/float64(n.capacityBytes), n.load)
	}
	return nil
}
