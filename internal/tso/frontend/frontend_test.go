package frontend

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// Nothing else would notice a request whose count was damaged on its way.
func TestXDPIsRefusedWithoutTLS(t *testing.T) {
	fe := &Frontend{config: Config{XDPDevice: "no-such-device", Listen: new(net.TCPAddr)}}
	if err := fe.openXDP(); !strings.Contains(fmt.Sprint(err), "needs --certs") {
		t.Errorf("it was not refused for that: %v", err)
	}
}

func TestEachGuardOfTheLoopsIsMissedWhenRemoved(t *testing.T) {
	const dir = "internal/tso/frontend/"
	for test, m := range map[string]mutant.Mutant{
		"TestXDPIsRefused": {
			File: dir + "frontend.go", Old: "if fe.config.Identity == nil {", New: "if false {",
			Says: "not refused",
		},
		"TestOnlyStaleRequests": {
			File: dir + "loop.go", Old: "&& !isAfterPause {", New: "&& (true || isAfterPause) {",
			Says: "a pause's queue",
		},
		"TestOnlyAQueueThatAPause": {
			File: dir + "pause.go", Old: "w.isLone = now-waited >= w.resumedAt",
			New: "w.isLone = true", Says: "after a second pause",
		},
		"TestAnOvershoot": {
			File: dir + "pacer.go", Old: "interval /= 2", New: "interval -= interval / calmPart",
			Says: "to come down",
		},
		"TestAFloodsLinger": {
			File: dir + "linger.go", Old: "lingerWindows = 64", New: "lingerWindows = 256",
			Says: "after a flood",
		},
		"TestLingeringShortens/half_the_capacity": {
			File: dir + "linger.go", Old: "r.load = max(r.load, 1)", New: "",
			Says: "of that with no linger",
		},
		"TestAnObedientGateways": {
			File: dir + "session.go", Old: "interval := p.intervalFor(s.tenant)",
			New: "interval := gap", Says: "held or dropped",
		},
		"TestAMembersPollSets": {
			File: dir + "loop.go", Old: "if !isMembersPoll &&",
			New: "if (true || isMembersPoll) &&", Says: "were deferred",
		},
		"TestRelaysShareABudget": {
			File: dir + "loop.go", Old: "l.queue.Pace(l.frontend.pollGap())", New: "",
			Says: "a loop polled",
		},
		"TestABusyFrontendKeeps": {
			File: dir + "pacer.go", Old: "p.shares[bits.TrailingZeros32(^exempt)]",
			New: "slices.Max(p.shares[bits.Len(0):])", Says: "FAIL.*with_two_identities",
		},
		"TestAStallLeavesNoLongLinger": {
			File: dir + "linger.go", Old: "ignoredWindows = 4",
			New: "ignoredWindows = 0", Says: "raised the linger",
		},
		"TestOthersNeverLinger": {
			File: dir + "pacer.go", Old: "p.tracker = lingerTracker{}", New: "",
			Says: "an honest identity lingers",
		},
		"TestLingeringShortens/mostly_older": {
			File: dir + "linger.go", Old: "return lingering > r.count()/2",
			New: "return lingering > 0", Says: "median has risen",
		},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./"+dir, "^"+test)
		})
	}
}
