package groupsim

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// maxWaiting is how many messages package member lets wait for one peer.
const maxWaiting = 256

// wire is the TCP connection from one member to another.
type wire struct {
	// leaveAt has the times at which the waiting messages will have left, in order.
	leaveAt []time.Duration
	// bytes counts all that has been sent, and largest is the size of the largest message.
	bytes, largest int
}

// carry sends a member's message. With BitsPerSecond it does so as package member does: the message
// is encoded, and waits for those before it on the connection. But one that fits into a datagram
// overtakes them.
func (w *World) carry(from, to *host, m leadership.Message, deliver func(leadership.Message)) {
	if w.BitsPerSecond == 0 {
		w.send(from, to, func() { deliver(m) })
		return
	}
	line, _ := json.Marshal(m) // It has only plain structs.
	arrive := func() {
		var decoded leadership.Message
		if err := json.Unmarshal(line, &decoded); err != nil {
			w.violatef("%s sent a message that cannot be decoded: %v", from.name, err)
		}
		deliver(decoded)
	}
	link := [2]*host{from, to}
	if w.wires[link] == nil {
		w.wires[link] = new(wire)
	}
	c := w.wires[link]
	c.bytes += len(line)
	c.largest = max(c.largest, len(line))
	took := time.Duration(float64(8*len(line)) / w.BitsPerSecond * float64(time.Second))
	leavesAt := w.now + took
	if len(line) > fastlane.MaxDatagramBody || w.BlocksUDP {
		c.leaveAt = slices.DeleteFunc(c.leaveAt, func(at time.Duration) bool { return at <= w.now })
		if len(c.leaveAt) >= maxWaiting {
			return
		}
		if len(c.leaveAt) > 0 {
			leavesAt = c.leaveAt[len(c.leaveAt)-1] + took
		}
		c.leaveAt = append(c.leaveAt, leavesAt)
	}
	w.after(leavesAt-w.now, func() { w.send(from, to, arrive) })
}
