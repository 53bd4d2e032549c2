package placesim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

// wall is the time of day, on which all of the coordinator's members agree.
func (w *World) wall() time.Time { return time.Unix(0, 0).Add(w.now) }

// spreadCmd splits one range into empty parts, as its leader would.
type spreadCmd struct {
	Range int           `default:"1"`
	Parts int           `default:"200"`
	Keep  time.Duration `default:"24h"`
	// Scatter names the parts as PD's clients do, with Pause after each.
	Scatter bool
	Pause   time.Duration
}

func (c *spreadCmd) Run(w *World) error {
	picked, err := someRanges{Range: c.Range, Count: 1}.pick(w)
	if err != nil {
		return err
	}
	whole := picked[0]
	if c.Parts < 1 || c.Parts > planner.MaxDealRanges || uint64(c.Parts) > whole.end-whole.start {
		return errors.New("give fewer --parts, but at least one")
	}
	deal := planner.Deal{Start: encodeKey(whole.start), End: encodeKey(whole.end)}
	w.change(whole, func() {
		whole.bytes = 0
		whole.reads = 0
		whole.writes = 0
	})
	w.parts = []*keyRange{whole}
	width := (whole.end - whole.start) / uint64(c.Parts)
	for len(w.parts) < c.Parts {
		last := w.parts[len(w.parts)-1]
		w.split(last, encodeKey(last.start+width))
		w.parts = append(w.parts, w.ranges[len(w.ranges)-1])
	}
	w.run(2*w.config.Delay + time.Second)
	if !c.Scatter {
		next := w.policy
		deal.Until = w.wall().Add(c.Keep)
		next.Deals = append(slices.Clone(next.Deals), deal)
		return w.setPolicy(next)
	}
	for _, r := range w.parts {
		err := w.operate(func(p *planner.Planner) error { return p.Dealer.Scatter("", r.id) })
		if err != nil {
			return err
		}
		w.run(c.Pause)
	}
	return nil
}

// expectDealtCmd judges the parts of the last spread.
type expectDealtCmd struct {
	Within time.Duration `default:"10m"`
	// ByZone gives each zone's nodes the share that their zone has.
	ByZone bool
}

func (c *expectDealtCmd) Run(w *World) error {
	var fault string
	isDealt := func() bool {
		fault = c.judge(w)
		return fault == ""
	}
	dealt := isDealt() || w.runUntil(c.Within, isDealt)
	w.require(dealt, "not dealt within %v: %s", c.Within, fault)
	return nil
}

// judge allows each live node a tenth of its share either way, and at least the rounding.
func (c *expectDealtCmd) judge(w *World) (fault string) {
	replicas := map[*node]float64{}
	leaders := map[*node]float64{}
	for _, r := range w.parts {
		if w.ranges[r.id-1] == nil {
			return fmt.Sprintf("range %d was merged", r.id)
		}
		if len(r.replicas) != len(w.parts[0].replicas) {
			return fmt.Sprintf("range %d is being moved", r.id)
		}
		leaders[r.leader]++
		for _, replica := range r.replicas {
			replicas[replica.node]++
		}
	}
	live := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.dead })
	for i, counts := range []map[*node]float64{replicas, leaders} {
		for _, n := range live {
			var sum, peers float64
			for _, other := range live {
				if !c.ByZone || other.zone == n.zone {
					sum += counts[other]
					peers++
				}
			}
			if share := sum / peers; math.Abs(counts[n]-share) > max(share/10, 1) {
				return fmt.Sprintf("node %d has %v %s, and its share is %.1f",
					n.ID, counts[n], []string{"replicas", "leaders"}[i], share)
			}
		}
	}
	return ""
}
