package placesim

import "time"

// quietFor is how long nothing must move for balancing to count as over.
const quietFor = time.Minute

type expectCmd struct {
	Repaired expectRepairedCmd `cmd:"" help:"Until every range has all its replicas again."`
	Balanced expectBalancedCmd `cmd:"" help:"Until every node is within 5% of the mean use, and moves have stopped."`
	Cool     expectCoolCmd     `cmd:"" help:"No node is much busier than the mean, and no move has been undone."`
	Placed   expectPlacedCmd   `cmd:"" help:"Until every range has the zones and the leader that its rule asks for."`
	Drained  expectDrainedCmd  `cmd:"" help:"Until every draining node is empty."`
	Dealt    expectDealtCmd    `cmd:"" help:"Until no node has a tenth more or less than its share of the parts."`
	Counted  expectCountedCmd  `cmd:"" help:"Until the planner's counts of ranges are true."`
	Still    expectStillCmd    `cmd:"" help:"Nothing moves."`
}

type expectRepairedCmd struct {
	// Within is counted from the end of the wait before repair.
	Within    time.Duration `default:"2h"`
	OverBound float64
	// IfPossible exempts the ranges that have lost their majority, which no planner may touch.
	IfPossible bool
}

func (c *expectRepairedCmd) Run(w *World) error {
	due := w.judge.dueAt
	least := w.leastRepairTime()
	r := &w.report
	if w.judge.lostBytes == 0 {
		due = w.now
	}
	repaired := w.repaired(func(r *keyRange) bool {
		return c.IfPossible && !hasMajority(r.replicas, replica.healthy)
	})
	w.require(repaired() || w.runUntil(due+c.Within-w.now, repaired),
		"not repaired within %v of the wait's end", c.Within)
	// The lower bound holds only for a single loss. After several, some of the copying was done
	// before the last wait ended.
	if least > 0 && w.judge.firstDueAt == due {
		r.RepairS = (w.now - due).Seconds()
		r.LeastRepairS = least.Seconds()
		r.OverBound = r.RepairS / r.LeastRepairS
		w.require(c.OverBound == 0 || r.OverBound <= c.OverBound,
			"repair took %.3f times the least, not %v", r.OverBound, c.OverBound)
	}
	w.judge.lostBytes = 0
	return nil
}

type expectBalancedCmd struct {
	Within    time.Duration `default:"24h"`
	OverBound float64
}

func (c *expectBalancedCmd) Run(w *World) error {
	_, leastBytes := w.imbalance()
	r := &w.report
	copied := w.report.CopiedBytes
	began := w.now
	balanced := func() bool {
		if w.now-max(w.judge.lastMove, began) < quietFor {
			return false
		}
		off, _ := w.imbalance()
		return off <= balancedWithin
	}
	w.require(w.runUntil(c.Within, balanced), "not balanced and still within %v", c.Within)
	if leastBytes > 0 {
		r.OverBound = float64(r.CopiedBytes-copied) / leastBytes
		w.require(c.OverBound == 0 || r.OverBound <= c.OverBound,
			"balancing moved %.3f times the least, not %v", r.OverBound, c.OverBound)
	}
	return nil
}

type expectCoolCmd struct {
	For      time.Duration `default:"30m"`
	OverMean float64       `default:"1.2"`
}

func (c *expectCoolCmd) Run(w *World) error {
	r := &w.report
	r.HottestOverMean = w.hottestOverMean()
	w.runUntil(c.For, func() bool {
		r.HottestOverMean = max(r.HottestOverMean, w.hottestOverMean())
		return false
	})
	w.require(r.HottestOverMean <= c.OverMean,
		"the busiest node reached %.3f times the mean, not %v", r.HottestOverMean, c.OverMean)
	w.require(r.MovesUndone == 0, "%d moves were undone", r.MovesUndone)
	return nil
}

type expectStillCmd struct {
	For time.Duration `default:"30m"`
}

func (c *expectStillCmd) Run(w *World) error {
	before := w.report.Steps
	w.run(c.For)
	w.report.LateSteps += w.report.Steps - before
	w.require(w.report.Steps == before,
		"%d steps were planned while the cluster should have been still", w.report.Steps-before)
	return nil
}
