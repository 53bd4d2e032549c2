package ticketed

// When a whole fleet opens its sessions, the Opens queue for longer than a gateway waits before it
// sends another. Each of those would cost a session that nobody uses, and so lengthen the queue.

import (
	"crypto/sha256"
	"net/netip"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// In a queue of under longQueue Opens, none has waited long enough to be repeated.
	longQueue = 256
	// maxRemembered bounds the memory in a flood that never lets the queue shrink.
	maxRemembered = 1 << 15
)

// Repeats recognises an Open that was already queued when the same ticket opened a session at the
// same address. Its sender has an answer on the way. If that is lost, its next Open is served.
// The zero value is ready.
type Repeats struct {
	// taken counts the Opens, the last of which is from sender.
	taken  int
	sender sender
	// queuedUpTo has, for each sender that was answered, the number of the last Open then queued.
	queuedUpTo map[sender]int
}

type sender struct {
	addr netip.AddrPort
	blob [sha256.Size]byte
}

// IsRepeat is called for each Open in the order of the queue, with the number that wait behind it.
func (r *Repeats) IsRepeat(open fastlane.Frame, from netip.AddrPort, behind int) bool {
	r.taken++
	r.sender = sender{from, sha256.Sum256(fastlane.BlobIn(open))}
	isRepeat := r.taken <= r.queuedUpTo[r.sender]
	if behind == 0 || len(r.queuedUpTo) == maxRemembered {
		r.queuedUpTo = nil
	}
	return isRepeat
}

// NoteAnswered says that the last Open has opened a session, and how many wait now.
func (r *Repeats) NoteAnswered(behind int) {
	if behind < longQueue {
		return
	}
	if r.queuedUpTo == nil {
		r.queuedUpTo = map[sender]int{}
	}
	r.queuedUpTo[r.sender] = r.taken + behind
}
