package planner

import "time"

const (
	// minShare keeps repair going however slow the foreground is, which may have nothing to do with it.
	minShare = 1.0 / 16
	// Latency has risen once it is this many times the quiet figure, and noiseFloor more.
	risen      = 1.3
	noiseFloor = 500 * time.Microsecond
	// The sum over all nodes is steadier than one node's p99, so a smaller rise of it can be believed.
	risenOverall = 1.15
	// firstPace is one lane of each node.
	firstPace = 1.0 / lanes
)

// A throttle shrinks a node's budgets while its foreground latency is up: quickly down, and slowly back.
type throttle struct {
	share float64 // from minShare to 1
	// recent and quiet are running means of the reported latency: over a few reports, and over the times
	// when nothing was being copied.
	recent, quiet float64
}

func (t *throttle) observe(reported time.Duration, copying bool) {
	latency := float64(reported)
	if latency == 0 {
		t.share = min(t.share+minShare, 1)
		return
	}
	if t.quiet == 0 {
		t.recent, t.quiet = latency, latency
	}
	// One stall, such as an election, should neither stop repair nor pass for the quiet figure.
	latency = min(latency, 4*t.quiet)
	t.recent += (latency - t.recent) / 4
	memory := 64.0
	if copying {
		memory = 1024 // A rise that outlasts many minutes of throttling is the workload's own.
	}
	t.quiet += (latency - t.quiet) / memory
	if t.recent > risen*t.quiet+float64(noiseFloor) {
		t.share = max(t.share*3/4, minShare)
	} else {
		t.share = min(t.share+minShare/2, 1)
	}
}

// surveyPace sets the share of their budgets that all nodes are held to. A transaction touches several
// nodes, so it suffers from stalls that are too rare to show on any one. And a copy hurts most as it ends,
// many seconds after it was allowed: so with clients about, copying begins gently and speeds up slowly.
func (p *Planner) surveyPace() {
	var recent, tolerable float64
	for _, n := range p.nodes {
		if n.Fresh && !n.gone() && n.Stats.Latency > 0 {
			recent, tolerable = recent+n.throttle.recent, tolerable+risenOverall*n.throttle.quiet+float64(noiseFloor)
		}
	}
	const step = 1.0 / 64
	switch {
	case recent == 0:
		p.pace = 1
	case recent > tolerable:
		p.pace = max(p.pace*7/8, minShare)
	case p.cluster.copies > 0 || p.pace < firstPace:
		p.pace = min(p.pace+step, 1)
	default:
		p.pace = max(p.pace-step, firstPace)
	}
}
