package planner

import "iter"

// A round's work is bounded, but after the loss of a zone it still takes tens of milliseconds, and
// heartbeats and reports need the same lock. So the caller may interrupt it at the places that call
// mayPause. No Range or task is held across such a call, since anything can change during it.

// A round's steps are sent only when it ends, so a long one delays every move. So its reviews and
// its searches for targets are cut short. The three sources of reviews share slicesForReviews, and
// the later two have one more each, so that reports cannot starve them.
const (
	slicesForReviews = 3
	slicesForCopies  = 3
	// slicesForWalk is for each walk over the nodes that starts transfers or removals.
	slicesForWalk = 2
)

// A Pacer divides a round into slices.
type Pacer interface {
	// BeginSlice starts the time of the slice that follows a pause.
	BeginSlice()
	// IsSliceOver is asked after each few microseconds of work.
	IsSliceOver() bool
	// Pause takes the slice's steps. It may release the lock, and must have it again to return.
	Pause(steps []Step)
	// SlicesUsed counts those that the round has finished.
	SlicesUsed() int
}

// mayPause reports whether it has paused.
func (p *Planner) mayPause() bool {
	if p.pacer == nil || !p.pacer.IsSliceOver() {
		return false
	}
	p.pacer.Pause(p.takeSteps())
	if p.hasNewNodes() {
		p.survey()
	}
	// A survey of thousands of nodes would use the slice up. While nodes keep joining, the round
	// would then take one step for each survey, and each of them would wait for one.
	p.pacer.BeginSlice()
	return true
}

func (p *Planner) slicesUsed() int {
	if p.pacer == nil {
		return 0
	}
	return p.pacer.SlicesUsed()
}

// hasTime is false once the round has had so many slices. The caller then leaves its work undone.
func (p *Planner) hasTime(slices int) bool {
	p.wasCutShort = p.wasCutShort || p.slicesUsed() >= slices
	return p.slicesUsed() < slices
}

// walkNodes yields each node once, or as many as there is time for. next is where it begins, and is
// set to where it stopped, so that every node has its turn.
func (p *Planner) walkNodes(next *int) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		nodes := p.nodes.all
		lastSlice := p.slicesUsed() + slicesForWalk
		for i := range nodes {
			at := (*next + i) % len(nodes)
			if !p.hasTime(lastSlice) {
				*next = at
				return
			}
			if !yield(nodes[at]) {
				return
			}
		}
	}
}

// WasCutShort says that the last round ran out of time, so that the next should follow soon.
func (p *Planner) WasCutShort() bool { return p.wasCutShort }

// mayGoOn is mayPause for optional moves. It is false if an operator has paused the planner since.
func (p *Planner) mayGoOn() bool { return !p.mayPause() || p.globalHold().Cause == "" }

func (p *Planner) hasNewNodes() bool { return len(p.nodes.all) != len(p.ranges.Nodes()) }

func (p *Planner) takeSteps() []Step {
	steps := p.steps
	p.steps = nil
	return steps
}
