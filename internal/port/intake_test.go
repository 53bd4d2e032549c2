package port

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

func TestAFleetWaitsUntilTheMemberHasALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fleet = 10_000
		var hasLeader atomic.Bool
		var entered atomic.Int64
		p := new(Port)
		p.PaceGateways(t.Context(), hasLeader.Load)
		for range fleet {
			go func() {
				if p.intake.enter(time.Now().Add(setupTimeout-timeToFinish)) == nil {
					entered.Add(1)
				}
			}()
		}
		mustHaveEntered := func(after time.Duration, least, most int64) {
			time.Sleep(after)
			synctest.Wait()
			if n := entered.Load(); n < least || n > most {
				t.Errorf("%d gateways were let in, and not %d to %d", n, least, most)
			}
		}
		mustHaveEntered(0, savedTokens, savedTokens)
		mustHaveEntered(4*time.Second, savedTokens+100, 500)
		hasLeader.Store(true)
		mustHaveEntered(500*time.Millisecond, 500, 1000)
		mustHaveEntered(time.Second, fleet, fleet)
	})
}

func TestOnlyGatewaysWaitAtTheIntake(t *testing.T) {
	ca := trusttest.New(t)
	for _, role := range trust.Roles {
		p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		p.intake = new(intake) // It never has a token.
		dialer := Dialer{Machine: machine.Real(), Identity: ca.Identity(role, "b")}
		go func() {
			if conn, err := dialer.Dial(t.Context(), p.Addr().String()); err == nil {
				context.AfterFunc(t.Context(), func() { conn.Close() })
			}
		}()
		_, result := acceptOne(t, p, 0)
		var want error
		if role == trust.Gateway {
			want = errNoLeaderYet
		}
		if err := <-result; !errors.Is(err, want) {
			t.Errorf("the handshake of a %s ended with %v", role, err)
		}
	}
}

func TestOverlappingDialsSuitBothACongestedAndAMendedLink(t *testing.T) {
	for _, link := range []struct {
		name                       string
		cutFor, takes, connectedAt time.Duration
	}{
		{"congested", 0, 7500 * time.Millisecond, 7500 * time.Millisecond},
		{"mended", 4500 * time.Millisecond, 0, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			dial := func(ctx context.Context, _ string) (net.Conn, error) {
				if time.Since(began) < link.cutFor {
					<-ctx.Done()
				}
				if !machine.Sleep(ctx, link.takes) {
					return nil, ctx.Err()
				}
				conn, _ := net.Pipe()
				return conn, nil
			}
			dialer := Dialer{Machine: &machine.Machine{Dial: dial}}
			_, err := dialer.DialOverlapping(t.Context(), "b:1")
			if err != nil || time.Since(began) != link.connectedAt {
				t.Errorf("a %s link gave %v after %v", link.name, err, time.Since(began))
			}
		})
	}
}
