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
			File: dir + "linger.go", Old: "calm*calm*calm*calm", New: "calm",
			Says: "after a flood",
		},
		"TestTheLengthOfPasses": {
			File: dir + "linger.go", Old: "maxWeight = 4", New: "maxWeight = 400",
			Says: "long passes have turned",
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
			File: dir + "linger.go", Old: "-toleratedExcess, maxExcess)",
			New: "-toleratedExcess, 100*maxExcess)", Says: "raised the linger",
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
