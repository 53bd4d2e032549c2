package leadership

import "slices"

// An only voter that hears no learner has one wall clock. If that is ahead, believing it moves
// timestamps into the future for good. But in a cluster with a roll, the keepers have clocks too.
// So there, a lone wall clock moves the group's time only as far as the keepers' clocks have come.
// Those can only hold time back, so storage nodes that lie cannot move it ahead.
//
// A leader hears the keepers only once its term is open. After a restart it therefore opens the
// term at the time in its log, and counts the rest of what its wall clock says as skipped. It gives
// no timestamp until the keepers have ended that doubt, since one could be far behind the time.
// See journal/bugs/lone-voter-clock.md.

// loneClock is what a leader knows of the time besides its own wall clock.
type loneClock struct {
	// The keepers' clocks are keepersOffsetMillis ahead of this member's monotonic clock. It is
	// zero until they have been heard.
	keepersOffsetMillis int64
	// doubtedMillis is the part of the clock's skipped time that only the wall clock has shown.
	doubtedMillis int64
}

// holdLoneClockBack replaces a lone reading by as much of it as the monotonic clock or the keepers
// confirm.
func (n *Node) holdLoneClockBack(walls []int64) []int64 {
	if len(walls) != 1 || n.horizon.current() == nil {
		return walls
	}
	pausedMillis := max(n.clock.SkippedMillis()-n.lone.doubtedMillis, 0)
	keepersMillis := n.Now.Milliseconds() + n.lone.keepersOffsetMillis
	return []int64{min(walls[0], max(n.clock.Millis(n.Now)+pausedMillis, keepersMillis))}
}

// resumeClock sets the clock for a term that is about to open.
func (n *Node) resumeClock(walls []int64) {
	walls = n.state.Lead().addedToEach(walls)
	// A regrouping's term is a floor from the clocks of all who took part.
	agreedMillis := int64(n.state.RegroupTerm) - FloorMarginMillis
	if !n.regrouped || len(n.state.Participants) == 1 {
		agreedMillis = 0
	}
	if len(walls) != 1 || n.horizon.current() == nil {
		majority := n.peers.wallMajority(len(walls))
		if majorityOf(len(n.state.Participants)) >= majority {
			raiseSlowWalls(walls, majority, agreedMillis)
		}
		n.clock.Resume(n.Now, n.state.ClockMillis, walls, majority)
		return
	}
	n.clock.Resume(n.Now, max(n.state.ClockMillis, agreedMillis), nil, 1)
	n.lone.doubtedMillis += n.clock.Doubt(n.Now, walls[0])
}

// raiseSlowWalls is for a leader that may not hear every clock that has agreed on a time. It counts
// them as having reached that time, unless a majority of those that it hears has not.
func raiseSlowWalls(walls []int64, majority int, agreedMillis int64) {
	if len(walls) < majority {
		return
	}
	slices.Sort(walls)
	agreedMillis = min(agreedMillis, walls[majority-1])
	for i := range walls {
		walls[i] = max(walls[i], agreedMillis)
	}
}

// steerClock corrects the clock by the wall clocks that have been heard lately.
func (n *Node) steerClock(walls []int64) {
	if len(walls) == 1 && n.horizon.current() != nil && n.lone.doubtedMillis > 0 {
		return // Only the keepers or a learner can end the doubt.
	}
	majority := n.peers.wallMajority(len(walls))
	leadMillis := n.state.Lead().AddedTo(n.WallMillis) - n.WallMillis
	n.clock.Steer(n.Now, n.holdLoneClockBack(walls), majority, leadMillis)
	n.leading.leads.measure(&n.state, LeadKey, n.clock, n.Time, walls, majority)
	n.leading.leads.measure(&n.state, FoundingLeadKey, n.clock, n.Time, walls, majority)
	if len(walls) >= majority {
		n.clock.NoteOwnWall(n.Now, n.WallMillis)
	}
	n.lone.doubtedMillis = min(n.lone.doubtedMillis, n.clock.SkippedMillis())
}

// HearKeepersClocks tells a leader that has settled a roll of its own the Unix time on some of that
// roll's keepers, of which there are so many.
func (n *Node) HearKeepersClocks(t Time, walls []int64, keepers int) {
	n.advanceTime(t)
	slices.Sort(walls)
	millis := walls[len(walls)/2]
	n.lone.keepersOffsetMillis = millis - n.Now.Milliseconds()
	ownMillis := n.state.Lead().AddedTo(n.WallMillis)
	reachedMillis := min(n.state.KeepersLead().AddedTo(millis), ownMillis)
	n.clock.EndDoubt(n.Now, n.lone.doubtedMillis, reachedMillis)
	if n.serving() && !n.clockIsDisputed() {
		most := majorityOf(keepers)
		n.leading.leads.measure(&n.state, keepersLeadKey, n.clock, n.Time, walls, most)
	}
	n.lone.doubtedMillis = 0
}
