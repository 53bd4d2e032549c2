package agent

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
)

// OutageLog logs when the cluster stops answering, and why. The Go client waits through everything,
// even the revocation of its certificate, so callers see only their own timeouts.
type OutageLog struct{ hasAnswer atomic.Bool }

// Observe is for client.WithObserver.
func (l *OutageLog) Observe(o client.Observation) {
	if o.Err != nil {
		slog.Warn("refused an answer", "from", o.Frontend, "err", o.Err)
		return
	}
	l.hasAnswer.Store(true)
}

// Watch looks once a second, until ctx ends. It logs each new reason of an outage.
func (l *OutageLog) Watch(ctx context.Context, stats func() client.Stats) {
	logged := ""
	for before := stats(); machine.Sleep(ctx, fastlane.RetryAfter); {
		now := stats()
		hasAnswer := l.hasAnswer.Swap(false)
		isUnserved := !hasAnswer && (now.Sessions == 0 || now.Retries > before.Retries)
		refusal := fmt.Sprint(now.TurnedAway)
		switch {
		case hasAnswer && logged != "":
			slog.Info("the cluster answers again")
			logged = ""
		case isUnserved && refusal != logged:
			slog.Warn("the cluster does not answer: see `meridian status`, and check --certs",
				"sessions", now.Sessions, "last_refusal", now.TurnedAway)
			logged = refusal
		}
		before = now
	}
}
