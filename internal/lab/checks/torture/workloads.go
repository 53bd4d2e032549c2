package torture

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/checks/register"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// workload runs until the channel until is closed. It calls underWay once it has been served.
type workload func(ctx context.Context, until <-chan struct{}, underWay func()) error

// torture attacks the members and the storage nodes at once, under the bank and the registers.
func (s *storage) torture(ctx context.Context) error {
	starting, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := cluster.Await(starting, func() error {
		return errors.Join(s.applySettings(starting), s.allRangesHealthy(starting))
	}); err != nil {
		return err
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	attacksOver := make(chan struct{})
	var workloads errgroup.Group
	for _, run := range []workload{s.runBank, s.runRegisters} {
		underWay := make(chan struct{})
		signal := sync.OnceFunc(func() { close(underWay) })
		workloads.Go(func() error {
			defer signal()
			return run(ctx, attacksOver, signal)
		})
		<-underWay
	}

	var background, attacks sync.WaitGroup
	background.Go(func() { s.churnRanges(ctx) })
	background.Go(func() {
		if machine.Sleep(ctx, s.remaining()/2) {
			s.waitsAreShort.Store(true)
			// This fails only if the run ends first.
			_ = cluster.Await(ctx, func() error { return s.applySettings(ctx) })
		}
	})
	attacks.Go(func() { s.coordinatorNemesis().attack(ctx) })
	attacks.Go(func() { s.nemesis().attack(ctx) })
	attacks.Wait()
	close(attacksOver)
	if s.history.Summary().Violations > 0 {
		stop()
	}
	err := workloads.Wait()
	if ctx.Err() != nil {
		err = nil // The workloads were cancelled, so their error says nothing more than that.
	}
	stop()
	background.Wait()
	return err
}

// applySettings gives the coordinator the settings that should hold now. It is needed again after a
// restore, which brings back the settings in the backup.
func (s *storage) applySettings(ctx context.Context) error {
	settings := maps.Clone(copyBudgets)
	if s.waitsAreShort.Load() {
		maps.Copy(settings, shortWaits)
	}
	operator := adminclient.New(s.cluster.Addrs(), s.cluster.Dialer())
	return operator.Post(ctx, "/api/settings", settings, nil)
}

// remaining is how long faults will still be started.
func (s *storage) remaining() time.Duration { return max(s.Duration-s.history.Now(), time.Second) }

func (s *storage) runBank(ctx context.Context, until <-chan struct{}, underWay func()) error {
	config := bank.Config{
		Addrs:    s.cluster.Addrs(),
		Certs:    s.cluster.Certs(trust.Gateway),
		Until:    until,
		Seed:     s.Seed,
		Workers:  tellers,
		Paid:     s.notePayment,
		Accounts: 100,
		Rate:     200,
		Retain:   30 * time.Second,
		Progress: func(bank.Second) { underWay() },
	}
	if s.GCLifetime != 0 {
		if err := s.leaveGCToTheCluster(ctx, &config); err != nil {
			return err
		}
	}
	report, err := bank.Run(ctx, config)
	s.countOperations("bank", int(report.Commits))
	if s.GCLifetime != 0 {
		s.countOperations("old snapshots read", int(report.OldSnapshots))
		s.countOperations("old snapshots refused", int(report.CollectedSnapshots))
	}
	for _, problem := range report.Problems {
		s.history.Violate("bank", "%s", problem)
	}
	return err
}

func (s *storage) runRegisters(ctx context.Context, until <-chan struct{}, underWay func()) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-until
		stop()
	}()
	report, err := register.Run(ctx, register.Config{
		Addrs: s.cluster.Addrs(), Certs: s.cluster.Certs(trust.Gateway), Seed: s.Seed,
		Progress: underWay,
	})
	s.countOperations("register", report.Operations)
	for _, problem := range report.Problems {
		s.history.Violate("register", "%s", problem)
	}
	return err
}
