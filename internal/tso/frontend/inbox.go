package frontend

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// inbox brings a loop work from other goroutines. It holds at most policy.Capacity events.
type inbox struct {
	mu sync.Mutex
	// events and spare are swapped at each take, so that nothing is allocated. Whoever makes events
	// non-empty signals wakeup.
	events, spare []event
	wakeup        udp.EventFD
	closed        bool
	// signalling keeps wakeup open for those who signal it after they have released the lock.
	signalling sync.WaitGroup
}

// event is one of three things. With a link, it is a reply that came over that link's TCP
// connection. With the kind Detour, it is another frontend's detour. Otherwise it is a request for
// timestamps.
type event struct {
	requester requester
	count     uint32
	// delay is the queueing delay that a gateway reported.
	delay time.Duration
	// claims come with a request, and tags with a reply. Package proof explains both.
	claims, tags []byte

	// kind is zero for an Ask.
	kind fastlane.Kind
	// isTermCheck marks a call of ConfirmTerm.
	isTermCheck bool
	// onlyWakes marks an event that is there to start a pass, and has nothing else.
	onlyWakes bool

	link   *fastlane.Link
	serial uint64
	reply  *quorum.PollReply
}

// post returns false if the inbox is full or closed.
func (in *inbox) post(l event) bool {
	in.mu.Lock()
	if in.closed || len(in.events) >= int(policy.Capacity) {
		in.mu.Unlock()
		return false
	}
	in.events = append(in.events, l)
	if len(in.events) > 1 {
		in.mu.Unlock()
		return true
	}
	// The signal is sent without the lock. The loop often wakes on this very core, and would
	// otherwise find the lock held by the thread that it has just preempted.
	in.signalling.Add(1)
	in.mu.Unlock()
	in.wakeup.Signal()
	in.signalling.Done()
	return true
}

// take returns the events, which are valid until the next call.
func (in *inbox) take() (events []event, closed bool) {
	in.wakeup.Clear()
	clear(in.spare)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.events, in.spare = in.spare, in.events
	in.events = in.events[:0]
	return in.spare, in.closed
}
