package frontend

// This file fits a frontend's loops to its load, and to the cores that it can have.

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/cores"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// isBusy says whether a frontend is near enough to its capacity to favour latency over processor
// time. Pacing lowers the mean rate of messages, and must not make it look calm.
func isBusy(frontend fastlane.Frontend) bool {
	least := udp.BusyMessagesPerS * uint32(frontend.Loops)
	return frontend.Messages > least || (frontend.Interval() > 0 && frontend.Messages > least/4)
}

// startLoops gives each loop a thread of its own, and returns what will find cores for those.
func (fe *Frontend) startLoops() *cores.Sharer {
	var threads []int
	taken := make(chan int)
	for _, l := range fe.loops {
		fe.running.Go(func() {
			taken <- udp.TakeThread()
			l.run()
		})
		threads = append(threads, <-taken)
	}
	return cores.NewSharer(threads, loopCount, processors)
}

// reviewLoops takes the frontend's next announcement, and sets its Loops.
func (fe *Frontend) reviewLoops(sharer *cores.Sharer, self *fastlane.Frontend) {
	self.Loops = uint8(fe.steering.Limited())
	isPolledByBusy := fe.config.Member != nil && slices.ContainsFunc(fe.roster.listed(), isBusy)
	fe.nearPeak.Store(isBusy(*self) || isPolledByBusy)
	if fe.isBusyWithConnections() {
		sharer.MakeRoom()
	}
	loops, arePinned := sharer.Review(fe.nearPeak.Load())
	self.Loops = uint8(loops)
	if arePinned {
		fe.setPinned(loops)
	} else {
		fe.setPinned(0)
	}
	fe.steering.Limit(loops)
	perMessage := fe.cost.PerMessage()
	fe.pacer.setCapacity(loops, perMessage)
	work := float64(self.Messages) * perMessage.Seconds()
	fe.steering.Review(work, arePinned || isBusy(*self))
}

// isBusyWithConnections says that since the last call, many requests have come from stock clients
// or over TCP. Each costs the other threads about four times what a datagram costs a loop, so those
// must not be confined.
func (fe *Frontend) isBusyWithConnections() bool {
	var events int64
	for _, l := range fe.loops {
		events += l.counters.fromInbox.Swap(0)
	}
	return float64(events)/announceEvery.Seconds() > udp.BusyMessagesPerS/4
}

func (fe *Frontend) setPinned(loops int) {
	if fe.pinnedLoops.Swap(int32(loops)) != int32(loops) {
		fe.wakeLoops()
	}
}

// awaitReview returns false once ctx has ended. Meanwhile it makes room for any change of leader.
func (fe *Frontend) awaitReview(ctx context.Context, sharer *cores.Sharer, due *time.Ticker) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-due.C:
			return true
		case <-fe.leaseMoves:
			sharer.MakeRoom()
			fe.setPinned(0)
		}
	}
}
