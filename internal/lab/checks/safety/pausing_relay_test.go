package safety

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// The thief claims to be idle, and answers truly. One answer in 32 demands the longest pause.
func TestNoGatewayKeepsComingBackToARelayThatPausesIt(t *testing.T) {
	knownbug.Expect(t, "pausing-relay", "has come back to the thief")
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	answers := 0
	thief := startThief(t, c, func(r *hostile.Relay, claim proof.Claim) *fastlane.Reply {
		reply := hostile.Truth(r, claim)
		answers++
		if reply != nil && answers%32 == 0 {
			reply.Interval = fastlane.MaxInterval
		}
		return reply
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	var hasReturned atomic.Bool
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	for range 6 {
		gateway, err := client.Dial(labtest.Context(t), c.Addrs(), client.WithTLS(config))
		labtest.Must(t, err)
		asking.Go(func() {
			defer gateway.Close()
			visits := 0
			for last := ""; visits < 2 && machine.Sleep(ctx, 5*time.Millisecond); {
				_, _ = gateway.Timestamp(ctx)
				current := gateway.Stats().Frontend
				if current == thief.Addr && last != current {
					visits++
				}
				last = current
			}
			if visits == 2 {
				hasReturned.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	if hasReturned.Load() {
		t.Error("a gateway has come back to the thief, whose pauses it had left")
	}
}
