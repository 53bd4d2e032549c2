package planner

import "github.com/ledgerline/meridian/internal/atlas"

const (
	// replicaBytes is added to each replica's size, so that empty ranges are spread out too.
	replicaBytes = 100_000
	// bytesPerKey is how many bytes of traffic weigh as much as touching one key.
	bytesPerKey = 4096
)

// weight is what is balanced.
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

// holding is what each replica of a range weighs, and leading what its leader weighs on top of that.
func holding(r *atlas.Range) weight {
	return weight{bytes: r.Bytes + replicaBytes, load: writes(r.Load)}
}
func leading(r *atlas.Range) weight { return weight{leaders: 1, load: Traffic(r.Load)} }

func writes(l atlas.Load) int64 { return l.WriteKeys + l.WriteBytes/bytesPerKey }

// Traffic is a load as one number, by which ranges and nodes are hot or cold.
func Traffic(l atlas.Load) int64 { return l.ReadKeys + l.ReadBytes/bytesPerKey + writes(l) }

// A node is weighed as it will be once the moves under way are done. Weighed as it is, it would attract or
// shed ranges for as long as the first of them take to copy and report, and then swing back.

func (n *node) leaders() float64 { return float64(n.Totals.Leaders + n.shift.leaders) }

func (n *node) load() float64 {
	return float64(Traffic(n.Totals.LeaderLoad) + writes(n.Totals.ReplicaLoad) + n.shift.load)
}

// use is the share of a node's disk that its ranges take. Until the view is whole their sum may be old or
// partial, so the node's own figure stands in for it.
func (p *Planner) use(n *node) float64 {
	if !p.climate.whole {
		return n.share(n.Stats.UsedBytes + n.shift.bytes)
	}
	return n.share(n.Totals.Bytes + int64(n.Totals.Replicas)*replicaBytes + n.shift.bytes)
}

// fullness also counts whatever else is on the disk.
func (p *Planner) fullness(n *node) float64 {
	return max(p.use(n), n.share(n.Stats.UsedBytes+n.shift.bytes))
}

func (n *node) share(bytes int64) float64 {
	return float64(bytes) / float64(max(n.Stats.CapacityBytes, 1))
}

func (p *Planner) surveyMeans() {
	var nodes, capacity, used, leaders, load float64
	for _, n := range p.nodes {
		if n.fit() {
			nodes++
			capacity += float64(n.Stats.CapacityBytes)
			used += p.use(n) * float64(n.Stats.CapacityBytes)
			leaders += n.leaders()
			load += n.load()
		}
	}
	p.climate.meanUse = used / max(capacity, 1)
	p.climate.meanLeaders = leaders / max(nodes, 1)
	p.climate.meanLoad = load / max(nodes, 1)
}
