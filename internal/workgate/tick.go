package workgate

// A lookup that is served by itself costs a member about 140 µs, nearly all of it in waking threads
// and in a quorum check that many could share. So while many are under way, they are served in
// ticks. See journal/lookups-in-ticks.md.

import "time"

const (
	// tick gathers 20 lookups at the target's load.
	tick = 2 * time.Millisecond
	// crowd is more lookups than one gateway has under way. Ticks go by how many overlap, and not
	// by their rate, because waiting would gather nothing for a caller that asks in sequence.
	crowd = 4
)

// GatherTime is for how long to gather further lookups once a batch has been taken. underWay counts
// those that have been taken and are not answered yet.
func GatherTime(underWay int) time.Duration {
	if underWay < crowd {
		return 0
	}
	return tick
}
