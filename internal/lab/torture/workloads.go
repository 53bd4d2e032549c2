package torture

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/lab/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/register"
	"github.com/ledgerline/meridian/internal/machine"
)

// torture attacks the members and the storage nodes at once, under the bank and the registers.
func (s *storage) torture(ctx context.Context) error {
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	operator := admin.NewClient(s.cluster.Addrs(), s.cluster.Dialer())
	if err := cluster.Await(starting, func() error {
		return errors.Join(operator.Post(starting, "/api/settings", budgets, nil), s.whole(starting))
	}); err != nil {
		return err
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var workloads errgroup.Group
	for _, run := range []func(context.Context, func()) error{s.runBank, s.runRegisters} {
		underWay := make(chan struct{})
		signal := sync.OnceFunc(func() { close(underWay) })
		workloads.Go(func() error {
			defer signal()
			return run(ctx, signal)
		})
		<-underWay
	}

	var meddling, attacks sync.WaitGroup
	meddling.Go(func() { s.meddle(ctx) })
	meddling.Go(func() {
		if machine.Sleep(ctx, s.remaining()/2) {
			_ = cluster.Await(ctx, func() error { return operator.Post(ctx, "/api/settings", shortWaits, nil) }) // Until the run ends.
		}
	})
	attacks.Go(func() { s.coordinatorNemesis().attack(ctx) })
	attacks.Go(func() { s.nemesis().attack(ctx) })
	attacks.Wait()
	if s.history.Summary().Violations > 0 {
		stop()
	}
	err := workloads.Wait()
	if ctx.Err() != nil {
		err = nil // Being cut short is all that it says.
	}
	stop()
	meddling.Wait()
	return err
}

// remaining is how long a workload that starts now should last.
func (s *storage) remaining() time.Duration { return max(s.Duration-s.history.Now(), time.Second) }

func (s *storage) runBank(ctx context.Context, underWay func()) error {
	report, err := bank.Run(ctx, bank.Config{
		Addrs: s.cluster.Addrs(), Duration: s.remaining(), Seed: s.Seed,
		Accounts: 100, Rate: 200, Retain: 30 * time.Second, Progress: func(bank.Second) { underWay() },
	})
	s.countOperations("bank", int(report.Commits))
	for _, problem := range report.Problems {
		s.history.Violate("bank", "%s", problem)
	}
	return err
}

func (s *storage) runRegisters(ctx context.Context, underWay func()) error {
	report, err := register.Run(ctx, register.Config{Addrs: s.cluster.Addrs(), Duration: s.remaining(), Seed: s.Seed, Progress: underWay})
	s.countOperations("register", report.Operations)
	for _, problem := range report.Problems {
		s.history.Violate("register", "%s", problem)
	}
	return err
}
