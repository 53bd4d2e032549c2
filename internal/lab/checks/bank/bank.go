// Package bank is a transactional workload that checks snapshot isolation and durability. It
// transfers money between accounts, some far busier than others, through package client/txn, and
// checks that no money is made or lost. Each run opens accounts of its own, so any number of runs
// can share a cluster.
//
// There are two checks. An auditor keeps reading all accounts in one snapshot, whose sum must never
// change. That alone would miss a whole transfer that was lost. So each worker, called a teller,
// also has a journal key. Every transfer writes its attempt's number there, and the teller's next
// transfer reads it back. That shows a lost commit at once, and tells whether an attempt with an
// unknown outcome did commit. At the end each balance is therefore known exactly, in memory that
// does not grow with the length of the run.
package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// attemptTimeout ends an attempt that is stuck, as at a range without a majority.
	attemptTimeout = 5 * time.Second
	// setupTimeout is how long opening the accounts, and checking them at the end, may wait for a
	// cluster that is unhealthy.
	setupTimeout = 90 * time.Second
	retryPause   = 50 * time.Millisecond
)

// Config is a run. Only Addrs is required.
type Config struct {
	Addrs []string
	Certs string // A directory; empty for plaintext.
	// Duration is how long transfers go on; zero is until the context ends.
	Duration time.Duration
	// Rate is transfers a second, each timed from when it was due. Zero is as many as the tellers
	// can do.
	Rate       float64
	Workers    int           // Tellers; 16 by default.
	Accounts   int           // 1,000 by default.
	AuditEvery time.Duration // The pause between snapshots; half a second by default.
	// Retain, if set, makes the bank collect garbage at this interval. Each time it moves the whole
	// cluster's GC safe point to Retain ago, which visits every range.
	Retain time.Duration
	// LookBack, if set, adds audits of snapshots that are up to so old.
	LookBack time.Duration
	Seed     uint64
	// Progress, if set, is called with each second as it ends.
	Progress func(Second)
	// Commit, if set, is called with each transfer's wait, from many goroutines.
	Commit func(wait time.Duration)
	// Paid, if set, is called likewise with the teller's number. A teller repeats a transfer until
	// it commits, so one that is stuck stops its teller.
	Paid func(teller int)
	// Until, once closed, ends the transfers as the end of Duration does.
	Until <-chan struct{}
}

type bank struct {
	Config
	*tally
	*keyLayout
	// The auditor has a client of its own, so that it shares no routes or timestamps with the
	// tellers.
	client, auditor *txn.DB
	// newest is the highest timestamp that either client has been given.
	newest atomic.Uint64
}

// Run opens the accounts, transfers until the time is up, and checks the books. If ctx ends first,
// the last check is left out. An error means that the check could not be made; what it found wrong
// is in the Report.
func Run(ctx context.Context, config Config) (Report, error) {
	config.Workers = cmp.Or(config.Workers, 16)
	config.Accounts = cmp.Or(config.Accounts, 1000)
	config.AuditEvery = cmp.Or(config.AuditEvery, 500*time.Millisecond)
	b := &bank{Config: config, tally: newTally()}
	err := b.run(ctx)
	return b.report(), err
}

func (b *bank) run(ctx context.Context) (err error) {
	// The tellers and the auditor get their routes in different ways, so that both are checked.
	b.client, err = stock.DB(ctx, b.Addrs, b.Certs, txn.WithClientOptions(client.WithRouteFeed()))
	if err != nil {
		return err
	}
	defer b.client.Close()
	b.auditor, err = stock.DB(ctx, b.Addrs, b.Certs)
	if err != nil {
		return err
	}
	defer b.auditor.Close()
	if err := retryUntilSuccess(ctx, b.open); err != nil {
		return fmt.Errorf("cannot open the accounts: %w", err)
	}
	tellers := b.runTransfers(ctx)
	if ctx.Err() != nil {
		return nil
	}
	if err := b.close(ctx, tellers); err != nil {
		return fmt.Errorf("cannot check the final balances: %w", err)
	}
	return nil
}

// runTransfers runs the tellers and the auditor for the length of the run.
func (b *bank) runTransfers(ctx context.Context) []*teller {
	running, stop := context.WithCancel(ctx)
	defer stop()
	if b.Duration > 0 {
		defer time.AfterFunc(b.Duration, stop).Stop()
	}
	go func() {
		select {
		case <-b.Until:
			stop()
		case <-running.Done():
		}
	}()
	var tasks sync.WaitGroup
	queue := &queue{opened: time.Now(), rate: b.Rate}
	tellers := make([]*teller, b.Workers)
	for i := range tellers {
		tellers[i] = newTeller(b, i)
		tasks.Go(func() { tellers[i].work(running, queue) })
	}
	tasks.Go(func() {
		for machine.Sleep(running, b.AuditEvery) {
			b.audit(running) // A snapshot that cannot be read proves nothing either way.
		}
	})
	if b.LookBack > 0 {
		tasks.Go(func() { b.auditThePast(running) })
	}
	tasks.Go(func() {
		for b.Retain > 0 && machine.Sleep(running, b.Retain) {
			b.collectGarbage(running) // The next one makes up for a failure.
		}
	})
	for open := true; open; {
		second := time.Now().Truncate(time.Second)
		open = machine.Sleep(running, time.Until(second.Add(time.Second)))
		if !open {
			tasks.Wait()
		}
		if ended := b.endSecond(second); b.Progress != nil {
			b.Progress(ended)
		}
	}
	b.transferTime = time.Since(queue.opened)
	return tellers
}

// begin starts a transaction, and checks that its timestamp is above every one that had been
// received when it was asked for.
func (b *bank) begin(ctx context.Context, db *txn.DB) (*txn.Txn, error) {
	before := b.newest.Load()
	t, err := db.Begin(ctx)
	if err != nil {
		return nil, b.judge(err)
	}
	ts := uint64(t.StartTS())
	if ts <= before {
		b.violation("timestamp %d was asked for after %d had been given", ts, before)
	}
	for ts > before && !b.newest.CompareAndSwap(before, ts) {
		before = b.newest.Load()
	}
	return t, nil
}

// judge passes an error on. It counts as a violation if the client has caught an old timestamp.
func (b *bank) judge(err error) error {
	if errors.Is(err, client.ErrWentBack) {
		b.violation("%v", err)
	}
	return err
}

// retryUntilSuccess calls try until it succeeds or setupTimeout has passed.
func retryUntilSuccess(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, setupTimeout/4)
		err := try(attempt)
		cancel()
		if err == nil || !machine.Sleep(ctx, retryPause) {
			return err
		}
	}
}
