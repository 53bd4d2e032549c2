package gaps

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

// Accounts is their number. Each is in a range of its own.
const Accounts = 72

// bank has a teller for each account, who pays into the next one. So a lock that is left behind
// holds up a neighbour. Each half of the accounts is a ring of its own.
type bank struct {
	db        *txn.DB
	tellers   []*teller
	working   errgroup.Group
	isClosing atomic.Bool
}

type teller struct {
	account []byte
	payee   *teller
	// paid has the transfers, each of which moved one unit.
	paid []transfer
}

type transfer struct{ began, ended time.Time }

func openBank(ctx context.Context, c *cluster.Cluster, ranges int) (_ *bank, err error) {
	var certs *client.Certificates
	if dir := c.Certs(trust.Gateway); dir != "" {
		certs, err = client.LoadCertificates(dir)
		if err != nil {
			return nil, err
		}
	}
	b := new(bank)
	b.db, err = txn.Open(ctx, c.Addrs(), txn.WithCertificates(certs))
	if err != nil {
		return nil, err
	}
	// The layout deals out the leaders in turn, so this stride reaches those of every node.
	stride := (ranges/Accounts-1)/len(c.Stores)*len(c.Stores) + 1
	for i := range Accounts {
		t := &teller{account: append(layout.Key(i*stride), "/account"...)}
		b.tellers = append(b.tellers, t)
		b.working.Go(func() error { return b.db.Put(ctx, t.account, []byte("0")) })
	}
	if err := b.working.Wait(); err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *bank) busy() []*teller    { return b.tellers[:Accounts/2] }
func (b *bank) resting() []*teller { return b.tellers[Accounts/2:] }

func (b *bank) close() {
	b.db.Close()
	_ = b.working.Wait() // Any teller that was still at work has just been interrupted.
}

// start sets some tellers to work, spread evenly over the first pause.
func (b *bank) start(ctx context.Context, ring []*teller, pause time.Duration) {
	for i, t := range ring {
		t.payee = ring[(i+1)%len(ring)]
		b.working.Go(func() error {
			sleep(ctx, pause*time.Duration(i)/time.Duration(len(ring)))
			for !b.isClosing.Load() {
				began := time.Now()
				if err := t.pay(ctx, b.db); err != nil {
					return fmt.Errorf("a transfer from %s has failed: %w", t.account, err)
				}
				t.paid = append(t.paid, transfer{began, time.Now()})
				sleep(ctx, pause-time.Since(began))
			}
			return nil
		})
	}
}

func (t *teller) pay(ctx context.Context, db *txn.DB) error {
	return db.Update(ctx, func(tx *txn.Txn) error {
		if err := add(ctx, tx, t.account, -1); err != nil {
			return err
		}
		return add(ctx, tx, t.payee.account, 1)
	})
}

func add(ctx context.Context, tx *txn.Txn, account []byte, amount int) error {
	stored, err := tx.Get(ctx, account)
	if err != nil {
		return err
	}
	balance, err := strconv.Atoi(string(stored))
	tx.Put(account, []byte(strconv.Itoa(balance+amount)))
	return err
}

// audit lets each teller end its transfer, and then checks every balance.
func (b *bank) audit(ctx context.Context) error {
	b.isClosing.Store(true)
	if err := b.working.Wait(); err != nil {
		return err
	}
	for _, payer := range b.tellers {
		t := payer.payee
		stored, err := b.db.Get(ctx, t.account)
		if err != nil {
			return err
		}
		if due := len(payer.paid) - len(t.paid); string(stored) != strconv.Itoa(due) {
			return fmt.Errorf("the books are wrong: %s holds %q, not %d", t.account, stored, due)
		}
	}
	return nil
}

// longest is the most of a period that any one transfer has taken.
func longest(tellers []*teller, from, to time.Time) (gap time.Duration) {
	for _, t := range tellers {
		for _, p := range t.paid {
			gap = max(gap, min(p.ended.Sub(from), to.Sub(from))-max(p.began.Sub(from), 0))
		}
	}
	return gap
}

// medianMs is of the transfers that began in a period.
func medianMs(tellers []*teller, from, to time.Time) float64 {
	var took []time.Duration
	for _, t := range tellers {
		for _, p := range t.paid {
			if p.began.After(from) && p.began.Before(to) {
				took = append(took, p.ended.Sub(p.began))
			}
		}
	}
	if len(took) == 0 {
		return 0
	}
	slices.Sort(took)
	return took[len(took)/2].Seconds() * 1000
}
