package revocation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
)

// madeUpEndorsers are two members and 500 storage nodes, which each endorse with their address.
func madeUpEndorsers(answer func(addr string) (delay time.Duration)) (*endorsers, *atomic.Int64) {
	nodes := func() (addrs []string) {
		for i := range 500 {
			addrs = append(addrs, fmt.Sprint("node", i))
		}
		return addrs
	}
	e := new(List).newEndorsers(nil, func() []string { return []string{"b", "c"} }, nodes)
	calls := new(atomic.Int64)
	e.ask = func(addr, _ string) []byte {
		calls.Add(1)
		delay := answer(addr)
		time.Sleep(delay)
		if delay >= revoked.EndorseTime {
			return nil
		}
		return []byte(addr)
	}
	return e, calls
}

func (e *endorsers) findAny() string {
	ctx, cancel := context.WithTimeout(context.Background(), revoked.EndorseTime)
	defer cancel()
	return string(e.find(ctx, "", func(signed []byte) bool { return signed != nil }))
}

func TestAFleetsEndorsementsCostAboutOneCallEachHoweverLateTheyAre(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, time.Second, revoked.EndorseTime} {
		synctest.Test(t, func(t *testing.T) {
			const gateways = 2000
			e, calls := madeUpEndorsers(func(string) time.Duration { return delay })
			var fleet sync.WaitGroup
			for range gateways {
				fleet.Go(func() {
					if e.findAny() == "" && delay == time.Millisecond {
						t.Error("a gateway got no endorsement")
					}
				})
				time.Sleep(time.Millisecond)
			}
			fleet.Wait()
			time.Sleep(time.Minute)
			if calls.Load() > gateways*11/10 {
				t.Errorf("with a delay of %v, %d gateways cost %d calls",
					delay, gateways, calls.Load())
			}
		})
	}
}

func TestAnEndorserThatFallsSilentIsPassedOverAndThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silent atomic.Value
		e, _ := madeUpEndorsers(func(addr string) time.Duration {
			if silent.Load() == addr {
				return revoked.EndorseTime
			}
			return time.Millisecond
		})
		silent.Store(e.findAny())
		if e.findAny() == "" {
			t.Error("no other endorser was found")
		}
		time.Sleep(revoked.EndorseTime)
		began := time.Now()
		for range 50 {
			e.findAny()
		}
		if took := time.Since(began); took >= endorserPatience {
			t.Errorf("later endorsements took %v", took)
		}
	})
}
