package planner

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// replicaBytes is added to each replica's size, so that empty ranges are spread out too.
	replicaBytes = 100_000
	// bytesPerKey is how many bytes of traffic weigh as much as touching one key.
	bytesPerKey = 4096
)

// weight is what a replica or a leader adds to a node, in each of the three measures that are
// balanced. The load is in keys a second.
type weight struct {
	bytes   int64
	leaders int
	load    int64
}

func (w *weight) add(other weight, times int) {
	w.bytes += int64(times) * other.bytes
	w.leaders += times * other.leaders
	w.load += int64(times) * other.load
}

// replicaWeight is what each replica of a range weighs. Every replica applies the writes.
func replicaWeight(r *rangemap.Range) weight {
	return weight{bytes: r.Bytes + replicaBytes, load: writes(r.Load)}
}

// leaderWeight is what a range's leader weighs on top of its replicaWeight.
func leaderWeight(r *rangemap.Range) weight { return weight{leaders: 1, load: Traffic(r.Load)} }

// weightOn is what a range weighs on one of its nodes.
func weightOn(r *rangemap.Range, n *node) weight {
	w := replicaWeight(r)
	if r.Leader == n.ID {
		w.add(leaderWeight(r), 1)
	}
	return w
}

func writes(l rangemap.Load) int64 { return l.WriteKeys + l.WriteBytes/bytesPerKey }

// Traffic turns a load into one number, in keys a second, by which ranges and nodes are judged hot
// or cold.
func Traffic(l rangemap.Load) int64 { return l.ReadKeys + l.ReadBytes/bytesPerKey + writes(l) }

// The methods below weigh a node as it will be once the moves under way are done. If it were
// weighed as it is, it would go on attracting or shedding ranges until the first of those moves had
// been copied and reported. It would overshoot, and then swing back.

func (n *node) leaders() float64 { return float64(n.Totals.Leaders + n.pending.leaders) }

func (n *node) load() float64 {
	return float64(Traffic(n.Totals.LeaderLoad) + writes(n.Totals.ReplicaLoad) + n.pending.load)
}

// diskUse is the fraction of a node's disk that its ranges take. Until enough ranges are fresh,
// their sum may be old or incomplete, so the node's own figure is used instead.
func (p *Planner) diskUse(n *node) float64 {
	if !p.takeover.balanceReady {
		return n.diskShare(n.Stats.UsedBytes + n.pending.bytes)
	}
	return n.diskShare(n.Totals.Bytes + int64(n.Totals.Replicas)*replicaBytes + n.pending.bytes)
}

// fullness is like diskUse, but also counts whatever else is on the disk. The ranges' sizes are
// their leaders' word, so they may exceed the node's own figure only by what can have been on its
// way to the node since then. Otherwise one leader could make every node that it knows look full.
func (p *Planner) fullness(n *node) float64 {
	own := n.diskShare(n.Stats.UsedBytes + n.pending.bytes)
	onItsWay := n.diskShare(n.in.reserved.BytesInFlight + n.in.limit.BytesInFlight)
	return min(max(p.diskUse(n), own), own+onItsWay)
}

func (n *node) diskShare(bytes int64) float64 {
	return float64(bytes) / float64(max(n.Stats.CapacityBytes, 1))
}

// means are the averages over all fit nodes, as of the last survey. Balancing aims at them.
type means struct{ diskUse, leaders float64 }

func (p *Planner) surveyMeans() {
	var nodes, capacity, used, leaders float64
	for _, n := range p.nodes.all {
		if n.fit() {
			nodes++
			capacity += float64(n.Stats.CapacityBytes)
			used += p.diskUse(n) * float64(n.Stats.CapacityBytes)
			leaders += n.leaders()
		}
	}
	p.means.diskUse = used / max(capacity, 1)
	p.means.leaders = leaders / max(nodes, 1)
	p.surveyMeanLoads()
}

// surveyMeanLoads compares each node with all fit nodes, or with those of its own zone if a rule
// names zones. Otherwise every node of a zone that has all the leaders would count as hot for ever,
// and none of them could relieve another.
func (p *Planner) surveyMeanLoads() {
	byZone := slices.ContainsFunc(p.policy.Rules, Rule.namesZones)
	groupOf := func(n *node) *zoneState {
		if byZone {
			return n.zone
		}
		return nil
	}
	loads := map[*zoneState]float64{}
	nodes := map[*zoneState]float64{}
	for _, n := range p.nodes.all {
		if n.fit() {
			loads[groupOf(n)] += n.load()
			nodes[groupOf(n)]++
		}
	}
	for _, n := range p.nodes.all {
		n.meanLoad = loads[groupOf(n)] / max(nodes[groupOf(n)], 1)
	}
}
