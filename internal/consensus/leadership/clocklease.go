package leadership

import (
	"slices"
	"time"
)

// This is a lease that trusts clocks, as PD's does. While it lasts, a grant needs no other member.
// A successor waits until it has run out. That is NOT SAFE if the holder's clock can stop.

const (
	// clockLease covers a tick and a round trip to a far zone, with room for a late heartbeat.
	clockLease = 150 * time.Millisecond
	// successorsWait allows for clocks whose rates differ by 5%.
	successorsWait = clockLease + clockLease/20
)

// clockLeaseEnd counts only the voters that had promised no later epoch when they answered.
func (n *Node) clockLeaseEnd() time.Duration {
	shown, _ := n.lease.Shown()
	moments := []time.Duration{n.Now}
	for _, p := range n.otherVoters() {
		if p.last.Lease.Epoch == shown {
			moments = append(moments, p.confirmed)
		}
	}
	if len(moments) < n.majority() {
		return 0
	}
	slices.Sort(moments)
	return moments[len(moments)-n.majority()] + clockLease
}
