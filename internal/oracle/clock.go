package oracle

import (
	"slices"
	"time"
)

const (
	// smallStepMillis is a disagreement with the wall clocks that is mended at once.
	smallStepMillis = 10_000
	// doubtFor is how long a majority must insist on a larger one.
	doubtFor = 5 * time.Minute
	// absurdStepMillis is never believed: time cannot be taken back, and no group sleeps for a year.
	absurdStepMillis = 365 * 24 * 3600 * 1000
	// earliestMillis is before Meridian existed, so a clock below it has never been set.
	earliestMillis = 1_700_000_000_000
	// slackMillis covers the age of the readings that the clock is compared with.
	slackMillis = 100
)

// Clock is the group's idea of Unix time. It advances with a member's steady clock, passes from leader to
// leader, and takes from wall clocks only what a majority of them agree on. Only accuracy rests on it.
type Clock struct {
	offsetMillis int64
	running      bool
	// agreedAt is when the wall clocks were last within a small step.
	agreedAt time.Duration
}

// Millis reads the clock at a moment of steady time.
func (c Clock) Millis(now time.Duration) int64 { return now.Milliseconds() + c.offsetMillis }

// Running is false until the group has told this process the time.
func (c Clock) Running() bool { return c.running }

// Follow adopts the leader's reading.
func (c *Clock) Follow(now time.Duration, millis int64) {
	*c = Clock{offsetMillis: millis - now.Milliseconds(), running: true, agreedAt: now}
}

// Resume starts a term no earlier than the reading in the log. After a restart of the whole group nobody
// has kept time, so this is the one moment when the wall clocks are believed without delay.
func (c *Clock) Resume(now time.Duration, loggedMillis int64, walls []int64, majority int) {
	start := loggedMillis
	if c.running {
		start = max(start, c.Millis(now))
	} else if reached, _, ok := agree(walls, majority); ok && believable(start, reached) {
		start = max(start, reached)
	}
	c.Follow(now, start)
}

// Steer jumps forward to a time that a majority has reached, or loses a millisecond if a majority is behind.
func (c *Clock) Steer(now time.Duration, walls []int64, majority int) {
	reached, notPassed, ok := agree(walls, majority)
	if !ok {
		return
	}
	millis := c.Millis(now)
	behind, ahead := reached-millis, millis-notPassed
	if max(behind, ahead) <= smallStepMillis {
		c.agreedAt = now
	} else if now-c.agreedAt < doubtFor {
		return
	}
	if behind > 0 && believable(millis, reached) {
		c.offsetMillis += behind
	} else if ahead > slackMillis && ahead < absurdStepMillis {
		c.offsetMillis--
	}
}

func believable(from, to int64) bool { return from < earliestMillis || to-from < absurdStepMillis }

// agree finds the latest time that a majority has reached, and the earliest that a majority has not passed.
func agree(walls []int64, majority int) (reached, notPassed int64, ok bool) {
	if len(walls) < majority {
		return 0, 0, false
	}
	slices.Sort(walls)
	return walls[len(walls)-majority], walls[majority-1], true
}
