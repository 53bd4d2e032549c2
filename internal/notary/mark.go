package notary

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ledgerline/meridian/internal/incarnation"
)

// maxPending bounds the marks that are not yet countersigned, all of which go into every probe.
// Further promises share the next mark for which there is room.
const maxPending = 16

// Mark names a point in one branch of a node's history. The zero value is before all others.
type Mark struct {
	Serial uint64 `json:"serial"`
	// Digest covers every promise up to that point, so two branches differ in it.
	Digest uint64 `json:"digest"`
	// Signature shows that the node's own disk made the mark, so that a notary cannot invent one.
	Signature uint64 `json:"signature"`
}

func sign(secret incarnation.Secret, serial, digest uint64) Mark {
	mac := hmac.New(sha256.New, secret)
	mac.Write(appendNumbers([]byte("mark"), serial, digest))
	return Mark{serial, digest, binary.BigEndian.Uint64(mac.Sum(nil))}
}

// Window is the end of one branch of a node's history.
type Window struct {
	// Countersigned is the serial of the last mark that a majority is known to have synced.
	Countersigned uint64
	// Pending is the marks after that one, in order.
	Pending []Mark
}

func (w Window) lastSerial() uint64 { return w.Countersigned + uint64(len(w.Pending)) }

// continues says whether this branch may replace a mark. One from another branch may be replaced
// once this branch is countersigned as far, since that other branch has then lost.
func (w Window) continues(held Mark) bool {
	return held.Serial <= w.Countersigned || slices.Contains(w.Pending, held)
}

// Chain is what a node stores with each promise, in the same atomic write.
type Chain struct {
	Window
	// Digest covers every promise so far.
	Digest uint64
	// IsOwed says that a promise has been made since the last mark.
	IsOwed bool
}

// Probe asks a notary to accept the sender's branch.
type Probe struct {
	// Number is a nonce, which the answer repeats.
	Number uint64
	// IsUrgent asks for an answer at once, and not only after the sync.
	IsUrgent bool
	// Forged is zero, or a mark that some notary holds although no branch has made it.
	Forged Mark
	Window
}

// Accept is a notary's whole decision. It returns the mark to hold in place of held, or false if
// the probe is from another branch, or has been overtaken by a later one.
func (p Probe) Accept(held Mark) (next Mark, ok bool) {
	if held != p.Forged && !p.continues(held) {
		return held, false
	}
	if len(p.Pending) == 0 {
		return held, true
	}
	return p.Pending[len(p.Pending)-1], true
}

// Answer is a notary's answer to a probe.
type Answer struct {
	Number     uint64
	IsAccepted bool
	// Held is the mark that the notary has synced, or else the one for which it refused.
	Held Mark
	// Era changes whenever the notary may have forgotten a mark.
	Era uint64
	// MayMissBans says that the notary cannot vouch that the node has not been given up. It has
	// been long out of touch with the coordinator, or its own disk may be old.
	MayMissBans bool
}
