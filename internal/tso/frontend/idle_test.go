package frontend

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// silenceEndured has a gateway check in once, and returns for how long its session then lasts.
func silenceEndured(t *testing.T, sessions int64) time.Duration {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		for _, kind := range []fastlane.Kind{fastlane.Hello, fastlane.Check} {
			start := []byte{18, 0, fastlane.Version, byte(kind)}
			_, _ = near.Write(append(start, make([]byte, 16)...))
		}
		_, _ = io.Copy(io.Discard, near)
	}()
	lane, _, err := fastlane.Accept(far)
	if err != nil {
		t.Fatal(err)
	}
	fe := &Frontend{config: Config{Machine: machine.Real()}}
	fe.roster.publish(nil)
	fe.sessions.count.Store(sessions)
	time.Sleep(-udp.Elapsed()) // Simulated time begins long before the process did.
	began := time.Now()
	_ = fe.readSession(&session{Session: lane}, far)
	return time.Since(began).Round(time.Second)
}

func TestTheSessionsOfALargeFleetMayBeSilentForLonger(t *testing.T) {
	for sessions, want := range map[int64]time.Duration{
		1: 15 * time.Second, 10_000: 45 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := silenceEndured(t, sessions); got != want {
				t.Errorf("one of %d sessions was ended after %v, not %v", sessions, got, want)
			}
		})
	}
}

func TestAFleetWithoutGraceIsCaught(t *testing.T) {
	mutant.Mutant{
		File: "internal/tso/frontend/session.go", Says: "10000 sessions was ended after 15s",
		Old: "idleTime + grace", New: "idleTime + 0*grace",
	}.CaughtBy(t, "./internal/tso/frontend", "^TestTheSessionsOfALargeFleet")
}
