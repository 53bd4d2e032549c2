package client

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

// clientInFleet has heard of that many gateways from the member "member:1", and has no sessions.
func clientInFleet(size uint64) *Client {
	c := &Client{began: time.Now(), turnSeed: maphash.MakeSeed()}
	c.gateway = gateway.New[request](gateway.Config{})
	c.gateway.TakeFleetSize(0, new(gateway.Frontend), size)
	c.sharing.members = []string{"member:1"}
	return c
}

func TestAFleetConnectsToAMemberAtAFixedRate(t *testing.T) {
	const wantPerS = 1250
	for _, size := range []uint64{2500, 10_000} {
		simulate(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			var attempts atomic.Int64
			var gateways sync.WaitGroup
			for range size {
				gateways.Go(func() {
					for c := clientInFleet(size); ; time.Sleep(250 * time.Millisecond) {
						c.awaitTurnToConnect(ctx, "member:1", 0)
						if ctx.Err() != nil {
							return
						}
						attempts.Add(1)
					}
				})
			}
			gateways.Wait()
			if perS := attempts.Load() / 2; perS < wantPerS*3/4 || perS > wantPerS*5/4 {
				t.Errorf("%d gateways made %d attempts a second", size, perS)
			}
		})
	}
}

func TestNeitherASmallFleetNorARelayWaitsForATurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		began := time.Now()
		clientInFleet(gateway.LargeFleet-1).awaitTurnToConnect(t.Context(), "member:1", 9)
		clientInFleet(10_000).awaitTurnToConnect(t.Context(), "relay:1", 0)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("they waited for %v", waited)
		}
	})
}

func TestOnlyALargeFleetBacksOffForSeconds(t *testing.T) {
	small := fleetBackoff(100, 100)
	large := fleetBackoff(10_000, 100)
	if small > 100*time.Millisecond || large != 16*time.Second {
		t.Errorf("a small fleet waits for %v, and a large one for %v", small, large)
	}
}
