package frontend

// A connection tells a gateway of a revocation through its long poll, and of the frontend's end by
// closing. A session without one is sent a Notice instead.

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
)

// notices is what a frontend has to tell those sessions.
type notices struct {
	// version is that of the list of revocations, and isDue says that it has changed.
	version atomic.Uint64
	isDue   chan struct{}

	mu sync.Mutex
	// unsent is for the changes since the last Notice. Its Since is zero if there are none.
	// isUnexplained says that it does not describe them all.
	unsent        fastlane.NoticeBody
	isUnexplained bool

	// sending guards serial, which is that of the last Notice.
	sending sync.Mutex
	serial  uint64
}

// SetRevocations takes the version of this process's list of revocations. If the last version
// differs only by added entries, a renewal of the certificate or both, those say so. Otherwise they
// are zero. Gateways are told of each version but the first since the start. It never waits.
func (fe *Frontend) SetRevocations(version uint64, added []string, isRenewal bool) {
	change := fastlane.NoticeBody{Revocations: version, Added: added}
	if isRenewal {
		change.ApplyWithin = renewalSpread(gateway.Fleet(fe.fleet.Load()))
	}
	isExplained := change.ApplyWithin > 0 || (len(added) > 0 && !isRenewal)
	fe.tickets.notices.note(change, isExplained)
}

// renewalSpread lets a fleet make about 300 applications a second, which take one core of the
// servers. At four times that rate, 10,000 gateways stalled for seconds (journal/tickets.md). It is
// zero for a small fleet, which applies at once.
func renewalSpread(fleet gateway.Fleet) time.Duration {
	return (4 * fleet.ConnectSpread()).Truncate(time.Second)
}

// RenewalTime is how much longer a large fleet takes to learn a new certificate than a small one. A
// gateway notices that its moment has come at its next CheckIn, and then takes its turn to connect.
func (fe *Frontend) RenewalTime() time.Duration {
	fleet := gateway.Fleet(fe.fleet.Load())
	if !fleet.IsLarge() {
		return 0
	}
	return renewalSpread(fleet) + fleet.CheckGap() + 2*fleet.ConnectSpread()
}

func (n *notices) note(change fastlane.NoticeBody, isExplained bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.version.Swap(change.Revocations)
	if before == change.Revocations || before == 0 {
		return
	}
	n.unsent.Since = cmp.Or(n.unsent.Since, before)
	n.unsent.ApplyWithin = cmp.Or(n.unsent.ApplyWithin, change.ApplyWithin)
	n.unsent.Added = append(n.unsent.Added, change.Added...)
	n.isUnexplained = n.isUnexplained || !isExplained
	select {
	case n.isDue <- struct{}{}:
	default: // The Notices that are about to leave will have this version.
	}
}

func (n *notices) take() fastlane.NoticeBody {
	n.mu.Lock()
	defer n.mu.Unlock()
	body := n.unsent
	if n.isUnexplained {
		body = fastlane.NoticeBody{}
	}
	body.Revocations = n.version.Load()
	n.unsent = fastlane.NoticeBody{}
	n.isUnexplained = false
	return body
}

// Dismiss tells the gateways without a connection that the process is about to end. It takes no
// Open afterwards.
func (fe *Frontend) Dismiss() {
	if fe.tickets.isOpen.Swap(false) {
		fe.notify(true)
	}
}

// notify sends a Notice to each live session. A pending one has not proved its address.
func (fe *Frontend) notify(isStopping bool) {
	n := &fe.tickets.notices
	n.sending.Lock()
	defer n.sending.Unlock()
	n.serial++
	body := n.take()
	body.IsStopping = isStopping
	f := fastlane.Frame{Kind: fastlane.Notice, Serial: n.serial, Body: body.Append(nil)}
	packet := new(fastlane.Packet)
	for s := range fe.sessions.all {
		if s.ticketed != nil && s.ticketed.IsLive() {
			fe.outlet.sendTo(s.Seal(packet, f), s.answersFrom, s.ticketed.Addr)
		}
	}
}
