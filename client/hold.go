package client

import (
	"sync/atomic"

	"github.com/ledgerline/meridian/client/holds"
)

// Hold keeps garbage collection from passing a timestamp, until its method Release is called or
// its Client is closed.
type Hold = holds.Hold

// Hold asks the cluster to keep the versions that a snapshot at ts can see. Package txn does so for
// each transaction. The oldest hold travels in the Check frames that keep the client's sessions
// alive.
//
// A hold is not confirmed. It comes too late for a timestamp below the safe point, lapses if the
// client is cut off for a minute, and is overridden at the limit that `meridian gc` shows. Storage
// nodes then refuse the reads that would need a collected version.
func (c *Client) Hold(ts Timestamp) *Hold { return c.holds.Add(ts) }

// holdPath keeps the holds of an idle client on their way to the leader. A relay that is cut from
// the members goes on answering Checks with its last roster, and only a late timestamp makes a
// client look for another. So one that has a hold, and hears no member, asks for timestamps.
type holdPath struct {
	// batches is how many the client had sent at the last review.
	batches uint64
	// isAsking says that the last such request is still waiting.
	isAsking atomic.Bool
}

// Receive drops a timestamp.
func (p *holdPath) Receive(uint64, Timestamp, error) { p.isAsking.Store(false) }

// reviewHoldPath needs the lock.
func (c *Client) reviewHoldPath() {
	p := &c.holdPath
	batches := c.gateway.Stats().Batches
	isIdle := batches == p.batches && !p.isAsking.Load()
	p.batches = batches
	if isIdle && c.now()-c.sharing.inTouchAt > rosterPeriod && c.holds.Oldest() != 0 {
		p.isAsking.Store(true)
		if _, err := c.add(c.now(), request{receiver: p}, 1); err != nil {
			p.isAsking.Store(false)
		}
	}
}
