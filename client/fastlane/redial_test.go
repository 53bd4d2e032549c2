package fastlane

import (
	"context"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

const testBackoff = 500 * time.Millisecond

// patientLink links to a frontend whose handshake is done when shake returns nil.
func patientLink(t *testing.T, shake func(context.Context) error) *Link {
	caller := Caller{
		IsPatient:    true,
		MaxBackoff:   testBackoff,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*Link, error) {},
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			if err := shake(ctx); err != nil {
				return nil, err
			}
			near, far := net.Pipe()
			go func() {
				_, _ = io.ReadFull(far, make([]byte, len(Magic)))
				if s, _, err := Accept(far); err == nil {
					s.Welcome(1)
				}
			}()
			return near, nil
		},
	}
	return caller.Link(t.Context(), "member:1")
}

func TestAGatewayKeepsItsPlaceButIsNotHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := patientLink(t, func(ctx context.Context) error {
			select {
			case <-time.After(9 * time.Second):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		time.Sleep(1100 * time.Millisecond)
		if !link.Failed() {
			t.Error("a silent frontend is still awaited")
		}
		time.Sleep(8 * time.Second)
		if link.Session() == nil || link.Failed() {
			t.Error("the caller left the queue before its turn")
		}
	})
}

func TestRedialsSlowDownWhileHandshakesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int32
		patientLink(t, func(context.Context) error {
			attempts.Add(1)
			return io.EOF
		})
		time.Sleep(1000 * time.Second)
		// The mean pause is 2 s, so about 500 are due, give or take 13.
		if n := attempts.Load(); n < 350 || n > 650 {
			t.Errorf("a frontend that refuses got %d attempts", n)
		}
	})
}

func TestRedialsStayPromptWhileAFrontendIsDeadOrFrozen(t *testing.T) {
	for fault, fail := range map[string]func(context.Context) error{
		"dead": func(context.Context) error {
			return &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		},
		"frozen": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			failedAt := time.Now()
			patientLink(t, func(ctx context.Context) error {
				if pause := time.Since(failedAt); pause > testBackoff {
					t.Errorf("a %s frontend was left alone for %v", fault, pause)
				}
				defer func() { failedAt = time.Now() }()
				return fail(ctx)
			})
			time.Sleep(5 * time.Minute)
		})
	}
}

func TestAFleetConnectsToAMemberAtAFixedRate(t *testing.T) {
	// In Go 1.26 all timers of a synctest bubble share one context of the race detector, which
	// crashes when thousands of them fire on several threads at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const wantPerS = 1250
	for _, size := range []int{2500, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			var attempts atomic.Int64
			caller := Caller{
				IsPatient: true, MaxBackoff: testBackoff, Changed: func(*Link, error) {},
				Spread: func(*Link) time.Duration { return gateway.Fleet(size).ConnectSpread() },
				Dial: func(ctx context.Context, _ string) (net.Conn, error) {
					attempts.Add(1)
					<-ctx.Done()
					return nil, ctx.Err()
				},
			}
			for range size {
				caller.Link(t.Context(), "member:1")
			}
			for range 2 {
				time.Sleep(time.Second)
				if perS := attempts.Swap(0); perS < wantPerS*3/4 || perS > wantPerS*5/4 {
					t.Errorf("%d gateways made %d attempts a second", size, perS)
				}
			}
		})
	}
}
