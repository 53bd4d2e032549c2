package bancheck

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/pdext"
)

// lease is the serving lease. Its zero value has ended.
type lease struct {
	// endsAt is by the node's steady clock, and endsMillis by the oracle's time.
	endsAt, endsMillis atomic.Int64
}

// RenewLease takes the time at which an accepted heartbeat was sent, so that a late answer does not
// make the lease longer. sentMillis is the oracle's time then, or an earlier one.
func (g *Gate) RenewLease(sentAt time.Duration, sentMillis int64) {
	g.lease.endsMillis.Store(sentMillis + pdext.ServingLease.Milliseconds())
	g.lease.endsAt.Store(int64(sentAt + pdext.ServingLease))
}

// LeaseEnd says when the lease ends, by the steady clock and by the oracle's time.
func (g *Gate) LeaseEnd() (at time.Duration, millis int64) {
	return time.Duration(g.lease.endsAt.Load()), g.lease.endsMillis.Load()
}

// HoldsLease goes by the steady clock. It says whether the node may answer a probe.
func (g *Gate) HoldsLease() bool { return g.now() < time.Duration(g.lease.endsAt.Load()) }

func (g *Gate) leaseCovers(request Request) bool {
	tellsTime := request.Millis != 0
	return tellsTime && request.Millis <= g.lease.endsMillis.Load() && g.HoldsLease()
}
