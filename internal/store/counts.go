package store

import "sync/atomic"

// Counts are totals since the process began. They let a test judge the coordinator by what its
// nodes received.
type Counts struct {
	// Commands were for a range that this node led. The Unprompted among them came from a
	// coordinator to which that range had not yet reported, which promise P5 forbids.
	Commands, Unprompted atomic.Uint64
	// CopiedInBytes are declared bytes, counted as they arrive.
	CopiedInBytes atomic.Uint64
}

// Totals returns the current value of each count.
func (c *Counts) Totals() (commands, unprompted, copiedInBytes uint64) {
	return c.Commands.Load(), c.Unprompted.Load(), c.CopiedInBytes.Load()
}
