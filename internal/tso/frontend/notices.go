package frontend

// A connection tells a gateway of a revocation through its long poll, and of the frontend's end by
// closing. A session without one is sent a Notice instead.

import (
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/fastlane"
)

// notices is what a frontend has to tell those sessions.
type notices struct {
	// version is that of the list of revocations, and isDue says that it has changed.
	version atomic.Uint64
	isDue   chan struct{}

	mu sync.Mutex
	// unsent is for the changes since the last Notice. Its Since is zero if there are none.
	unsent fastlane.NoticeBody

	// sending guards serial, which is that of the last Notice.
	sending sync.Mutex
	serial  uint64
}

// SetRevocations takes the version of this process's list of revocations. added is the new entries
// if the last version differs in nothing else, and otherwise nil. Gateways are told of each version
// but the first since the start. It never waits.
func (fe *Frontend) SetRevocations(version uint64, added []string) {
	fe.tickets.notices.note(version, added)
}

func (n *notices) note(version uint64, added []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.version.Swap(version)
	if before == version || before == 0 {
		return
	}
	isFirst := n.unsent.Since == 0
	if isFirst {
		n.unsent.Since = before
	}
	if len(added) > 0 && (isFirst || len(n.unsent.Added) > 0) {
		n.unsent.Added = append(n.unsent.Added, added...)
	} else {
		n.unsent.Added = nil // Entries alone no longer lead from Since to this version.
	}
	select {
	case n.isDue <- struct{}{}:
	default: // The Notices that are about to leave will have this version.
	}
}

func (n *notices) take() fastlane.NoticeBody {
	n.mu.Lock()
	defer n.mu.Unlock()
	body := n.unsent
	body.Revocations = n.version.Load()
	n.unsent = fastlane.NoticeBody{}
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
