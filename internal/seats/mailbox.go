package seats

import "slices"

// An owner that reaches too few of its notaries is given others. But that change needs the word of
// the old ones, and they cannot be excused while they live: they may hold the only proof that the
// owner has been put back. So the coordinator, which hears both ends, carries the owner's probe and
// the notary's answer in their heartbeats. That takes about two seconds, which is too slow for
// anything but the change. To package notary it is only a slow link.

const (
	// MaxLetters bounds the letters of one heartbeat, and those that wait for one node. It is room
	// for those of an owner that is also the notary of twice maxLoad others.
	MaxLetters = 32
	// maxLetterBytes is room for the largest probe.
	maxLetterBytes = 512
)

// Letter is a probe, or an answer to one. Peer is its recipient in a heartbeat, and its sender in
// the answer to a heartbeat.
type Letter struct {
	Peer     uint64
	IsAnswer bool
	Body     []byte
}

// Exchange takes the letters in a heartbeat of a node's present process, and hands out those that
// wait for it. A letter replaces its sender's last one of that kind, and may be lost.
func (t *Table) Exchange(node uint64, sent []Letter) (received []Letter) {
	if t.mailboxes == nil {
		t.mailboxes = map[uint64][]Letter{}
	}
	for _, letter := range sent {
		to := letter.Peer
		delivered := Letter{node, letter.IsAnswer, slices.Clone(letter.Body)}
		if !t.mayReceive(to, delivered) {
			continue
		}
		waiting := slices.DeleteFunc(t.mailboxes[to], func(old Letter) bool {
			return (old.Peer == node && old.IsAnswer == letter.IsAnswer) || !t.mayReceive(to, old)
		})
		if len(waiting) < MaxLetters {
			waiting = append(waiting, delivered)
		}
		t.mailboxes[to] = waiting
	}
	received = t.mailboxes[node]
	delete(t.mailboxes, node)
	return slices.DeleteFunc(received, func(l Letter) bool { return !t.mayReceive(node, l) })
}

// mayReceive admits a letter only between an owner whose seats are changing and a present notary.
func (t *Table) mayReceive(node uint64, letter Letter) bool {
	owner := letter.Peer
	notary := node
	if letter.IsAnswer {
		owner = node
		notary = letter.Peer
	}
	r := t.Of(owner)
	return r.IsChanging() && notary != Log && r.Seats.Has(notary) &&
		len(letter.Body) <= maxLetterBytes
}
