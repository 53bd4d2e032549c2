package torture

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// The bank's audits show that payments are right, which they also are if none is made. This file
// checks that they go on. It counts the tellers that pay, and not the payments. A teller repeats
// one transfer until it commits, so a single stuck account stops ever more of them.

const tellers = 16

// payments has the time, on the history's clock, of each teller's latest transfer.
type payments [tellers]atomic.Int64

// madeSince fails unless so many tellers have paid after a time.
func (p *payments) madeSince(since time.Duration, byTellers int) error {
	stuck := 0
	for i := range p {
		if time.Duration(p[i].Load()) <= since {
			stuck++
		}
	}
	if tellers-stuck < byTellers {
		return fmt.Errorf("%d of %d tellers have made no payment", stuck, tellers)
	}
	return nil
}

func (s *storage) notePayment(teller int) { s.paid[teller].Store(int64(s.history.Now())) }

// awaitPayments records a violation unless every teller, and a gateway that starts now, can pay
// while the round's faults are in force.
func (r *round) awaitPayments() {
	since := r.history.Now()
	r.awaitUntil(func(context.Context) error { return r.storage.paid.madeSince(since, tellers) })
	r.awaitUntil(r.commitAsNewGateway)
	r.countOperations("payments under a fault", 1)
	r.note("payments were checked in %.1fs", (r.history.Now() - since).Seconds())
}

func (r *run) commitAsNewGateway(ctx context.Context) error {
	db, err := stock.DB(ctx, r.cluster.Addrs(), r.cluster.Certs(trust.Gateway))
	if err == nil {
		err = errors.Join(db.Put(ctx, []byte("new gateway"), make([]byte, 2000)), db.Close())
	}
	if err != nil {
		return fmt.Errorf("a new gateway commits nothing: %w", err)
	}
	return nil
}
