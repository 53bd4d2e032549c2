package frontend

// Each frontend sizes its loops as if it had its cores to itself. Where several share a machine,
// they then have more busy loops than cores. A loop that waits for its core holds its requests for
// milliseconds, so fewer loops are quicker. journal/every-core.md has the measurements.

import (
	"net"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// neighbours decides how many of a frontend's loops may serve gateways.
type neighbours struct {
	cores, loops int
	// shareCores says that the loops have waited for cores beside busy neighbours. Frontends on one
	// machine may also be pinned apart, and the roster does not show that.
	shareCores bool
	// waited is how long the loops had waited for cores at the last review, or zero if that had no
	// reason to ask.
	waited time.Duration
}

// review is called in each announceEvery. waited is as for Frontend.waitedForCores.
func (n *neighbours) review(
	self fastlane.Frontend, roster []fastlane.Frontend, waited func() time.Duration,
) (loops int) {
	sharers := 1
	for _, other := range roster {
		isAsBusy := other.Messages > self.Messages/2
		if other.Addr != self.Addr && isAsBusy && onOneMachine(self.Addr, other.Addr) {
			sharers++
		}
	}
	// One core is left for polls and all else, and the share is rounded to the nearest. A relay may
	// lie about its address, so at most half of the loops are given up.
	share := max((n.cores-1+sharers/2)/sharers, (n.loops+1)/2)
	if share >= n.loops {
		n.shareCores = false
		n.waited = 0
		return n.loops
	}
	if !n.shareCores {
		before := n.waited
		n.waited = waited()
		n.shareCores = before != 0 && n.waited-before > announceEvery/2
	}
	if n.shareCores {
		return share
	}
	return n.loops
}

func onOneMachine(addr, otherAddr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	other, _, _ := net.SplitHostPort(otherAddr)
	return host == other || (net.ParseIP(host).IsLoopback() && net.ParseIP(other).IsLoopback())
}

// waitedForCores is how long all the loops together have been ready to run without running.
func (fe *Frontend) waitedForCores() (waited time.Duration) {
	for _, l := range fe.loops[:loopCount] {
		waited += udp.WaitedForCore(int(l.thread.Load()))
	}
	return waited
}
