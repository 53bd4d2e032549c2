package program

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/logqueue"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// WatchAilments looks at the process's log, certificate files and CPU quota each second, until ctx
// ends. It returns a function that gives the latest finding and never waits, since a heartbeat must
// not be held up by a disk that hangs.
func WatchAilments(ctx context.Context, id *trust.Identity) func() protocol.Ailments {
	var latest atomic.Uint32
	var throttling machine.Throttling
	go throttling.Watch(ctx)
	if err := id.UnreadableAuthorities(); err != nil {
		slog.Warn("an authority is not trusted", "err", err)
	}
	go func() {
		for machine.Sleep(ctx, time.Second) {
			var found protocol.Ailments
			if logqueue.Stderr.IsFailing() {
				found |= protocol.LogFailing
			}
			if id.Refusal() != nil {
				found |= protocol.CertificateRefused
			}
			if throttling.IsOn() {
				found |= protocol.Throttled
			}
			latest.Store(uint32(found))
		}
	}()
	return func() protocol.Ailments { return protocol.Ailments(latest.Load()) }
}
