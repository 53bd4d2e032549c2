// Package nonce ties an answer to the question that was asked, where it must speak of the present.
//
// A counter would not do, nor would a generator in the process's memory. A machine that is put back
// with its memory draws the same numbers again, and an answer from before that may still be on its
// way. journal/bugs/late-answers.md lists the exchanges that need a nonce, and those that do not.
package nonce

import (
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"
)

// New draws a nonce. now is the machine's steady clock.
//
// The kernel reseeds its generator if the hypervisor tells it of the snapshot. Otherwise the nonce
// still differs, unless it is also drawn in the same nanosecond of that clock.
func New(now time.Duration) uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.BigEndian.Uint64(random[:]) + uint64(now)
}

// maxRemembered is how many of its latest nonces a ledger recognises. An answer to an earlier one
// is as good as lost. It takes 20,000 questions a second to forget one within 3 s.
const maxRemembered = 1 << 16

// Ledger is for an asker that numbers its questions, and must know which one an answer is to. It is
// safe for concurrent use, and its zero value is empty.
type Ledger struct {
	mu      sync.Mutex
	serials map[uint64]uint64
	// drawn has the keys of serials, oldest first.
	drawn []uint64
}

// Draw returns the nonce to send in place of a serial number, which is not 0.
func (l *Ledger) Draw(serial uint64, now time.Duration) uint64 {
	drawn := New(now)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.serials == nil {
		l.serials = map[uint64]uint64{}
	}
	if len(l.drawn) == maxRemembered {
		delete(l.serials, l.drawn[0])
		l.drawn = l.drawn[1:]
	}
	l.serials[drawn] = serial
	l.drawn = append(l.drawn, drawn)
	return drawn
}

// SerialOf returns the serial number for which a nonce was drawn, or 0 if it is unknown.
func (l *Ledger) SerialOf(answered uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.serials[answered]
}
