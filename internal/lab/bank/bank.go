// Package bank moves money between unevenly busy accounts through stock txnkv, and checks that none is made
// or lost. Each run opens accounts of its own, so any number can share a cluster.
//
// Every snapshot must add up. Every transfer also writes its teller's journal, which the teller's next
// transfer reads: that shows a lost commit at once, and settles one whose outcome was unknown. So at the
// end each balance is known exactly, in memory that does not grow with the length of the run.
package bank

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// attemptTimeout ends a transaction that a frozen node holds, which makes the client look for another leader.
	attemptTimeout = 5 * time.Second
	// patience is how long opening and closing the bank wait for a cluster that is not well.
	patience   = 90 * time.Second
	retryPause = 50 * time.Millisecond
)

// Config is a run. Only Addrs is required.
type Config struct {
	Addrs []string
	Certs string // A directory; empty for plaintext.
	// Duration is how long transfers go on; zero is until the context ends.
	Duration time.Duration
	// Rate is transfers a second, each timed from when it was due. Zero is as many as the tellers can do.
	Rate       float64
	Workers    int           // Tellers; 16 by default.
	Accounts   int           // 1,000 by default.
	AuditEvery time.Duration // The pause between snapshots; half a second by default.
	// Retain, if set, has the bank move the whole cluster's GC safe point to this long ago, that often.
	// Each time visits every range.
	Retain time.Duration
	Seed   uint64
	// Progress, if set, is called with each second as it ends.
	Progress func(Second)
	// Commit, if set, is called with each transfer's wait, from many goroutines.
	Commit func(wait time.Duration)
	// Until, once closed, ends the transfers as the end of Duration does.
	Until <-chan struct{}
}

type bank struct {
	Config
	*tally
	*book
	// The auditor has a client of its own, so that it shares no routes or timestamps with the tellers.
	client, auditor *txnkv.Client
	// newest is the highest timestamp that either client has been given.
	newest atomic.Uint64
	alarms int64 // As the run began.
}

// Run opens the accounts, transfers until the time is up, and checks the books. If ctx ends first, the last
// check is left out. An error means that the check could not be made; what it found wrong is in the Report.
func Run(ctx context.Context, config Config) (Report, error) {
	config.Workers = cmp.Or(config.Workers, 16)
	config.Accounts = cmp.Or(config.Accounts, 1000)
	config.AuditEvery = cmp.Or(config.AuditEvery, 500*time.Millisecond)
	b := &bank{Config: config, tally: newTally(), alarms: stock.Alarms()}
	err := b.run(ctx)
	if n := stock.Alarms() - b.alarms; n > 0 {
		b.violation("the stock client raised %d alarms, as it does when a timestamp goes back", n)
	}
	return b.report(), err
}

func (b *bank) run(ctx context.Context) (err error) {
	for _, client := range []**txnkv.Client{&b.client, &b.auditor} {
		if *client, err = stock.Txn(ctx, b.Addrs, b.Certs); err != nil {
			return err
		}
		defer (*client).Close()
	}
	if err := persist(ctx, b.open); err != nil {
		return fmt.Errorf("cannot open the accounts: %w", err)
	}
	tellers := b.trade(ctx)
	if ctx.Err() != nil || stock.Alarms() > b.alarms { // A client is of no more use after an alarm.
		return nil
	}
	if err := b.close(ctx, tellers); err != nil {
		return fmt.Errorf("cannot check the final balances: %w", err)
	}
	return nil
}

// trade runs the tellers and the auditor for the length of the run.
func (b *bank) trade(ctx context.Context) []*teller {
	hours, shut := context.WithCancel(ctx)
	defer shut()
	if b.Duration > 0 {
		defer time.AfterFunc(b.Duration, shut).Stop()
	}
	go func() {
		select {
		case <-b.Until:
			shut()
		case <-hours.Done():
		}
	}()
	var staff sync.WaitGroup
	queue := &queue{opened: time.Now(), rate: b.Rate}
	tellers := make([]*teller, b.Workers)
	for i := range tellers {
		tellers[i] = newTeller(b, i)
		staff.Go(func() { tellers[i].work(hours, queue) })
	}
	staff.Go(func() {
		for machine.Sleep(hours, b.AuditEvery) {
			b.audit(hours) // A snapshot that cannot be read proves nothing either way.
		}
	})
	staff.Go(func() {
		for b.Retain > 0 && machine.Sleep(hours, b.Retain) {
			b.collect(hours) // The next one makes up for a failure.
		}
	})
	for open := true; open; {
		second := time.Now().Truncate(time.Second)
		if open = machine.Sleep(hours, time.Until(second.Add(time.Second))); !open {
			staff.Wait()
		}
		if ended := b.endSecond(second); b.Progress != nil {
			b.Progress(ended)
		}
	}
	b.traded = time.Since(queue.opened)
	return tellers
}

// timestamp is a new one, checked against all that came before it.
func (b *bank) timestamp(ctx context.Context, client *txnkv.Client) (uint64, error) {
	before := b.newest.Load()
	ts, err := client.GetTimestamp(ctx)
	if err == nil && ts <= before {
		b.violation("timestamp %d was asked for after %d had been given", ts, before)
	}
	for ts > before && !b.newest.CompareAndSwap(before, ts) {
		before = b.newest.Load()
	}
	return ts, err
}

// persist tries until it succeeds or patience is lost.
func persist(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, patience/4)
		err := try(attempt)
		cancel()
		if err == nil || !machine.Sleep(ctx, retryPause) {
			return err
		}
	}
}
