package frontend

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ledgerline/meridian/client/fastlane"
)

// heldCalls is a session whose handler holds every call until it is cancelled.
type heldCalls struct {
	*calls
	serial uint64
}

func newHeldCalls(t *testing.T, owner *tenant) *heldCalls {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go func() {
		hello := append([]byte{18, 0, fastlane.Version, byte(fastlane.Hello)}, make([]byte, 16)...)
		_, _ = near.Write(hello)
		_, _ = io.Copy(io.Discard, near)
	}()
	lane, _, err := fastlane.Accept(far)
	if err != nil {
		t.Fatal(err)
	}
	hold := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	return &heldCalls{calls: &calls{
		handler: http.HandlerFunc(hold), session: &session{Session: lane, tenant: owner},
		conn: far, life: t.Context(), open: map[uint64]openCall{},
	}}
}

// holds makes some calls, and returns how many of them have reached the handler.
func (c *heldCalls) holds(count int, target string) int {
	before := len(c.open)
	for range count {
		c.serial++
		_ = c.take(fastlane.Frame{Kind: fastlane.Call, Serial: c.serial, Body: []byte(target)})
	}
	synctest.Wait()
	return len(c.open) - before
}

func TestAFloodOfCallsIsBoundedAndLeavesRoomForRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookup = "GET /route/v1?key=00"
		fleet := new(tenant)
		flood, endFlood := context.WithCancel(t.Context())
		total := 0
		const sessions = 2 * maxExtraCalls / fastlane.MaxOpenCalls
		for range sessions {
			c := newHeldCalls(t, fleet)
			c.life = flood
			held := c.holds(2*fastlane.MaxOpenCalls, lookup)
			if held > fastlane.MaxOpenCalls {
				t.Errorf("one session holds %d calls", held)
			}
			total += held
		}
		if total != maxExtraCalls+sessions {
			t.Errorf("one identity holds %d calls", total)
		}
		modest := newHeldCalls(t, fleet)
		if modest.holds(2, lookup) != 1 || modest.holds(2, "GET /revocations") != 1 {
			t.Error("beside the flood, a session does not get just one lookup and one poll")
		}
		_ = modest.take(fastlane.Frame{Kind: fastlane.Cancel, Serial: 1})
		endFlood()
		synctest.Wait()
		if len(modest.open) != 1 || fleet.extraCalls.Load() != 0 {
			t.Errorf("%d calls outlast their callers", fleet.extraCalls.Load())
		}
	})
}

func TestASessionReachesOnlyRoutesAndRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newHeldCalls(t, new(tenant))
		for _, target := range []string{
			"GET /api/memory", "GET /route/v1/../../api/memory", "POST /route/v1",
			"GET http://elsewhere/route/v1", "GET /revocations/endorsement", "", "GET /%",
		} {
			if c.holds(1, target) > 0 {
				t.Errorf("%q reaches the handler", target)
			}
		}
	})
}
