// Package reread reads a certificate directory, and lets handshakes share their readings of it.
package reread

import (
	"sync/atomic"
	"time"
)

// Patience is how long a reading may take before its disk is taken to hang.
const Patience = time.Second

// Gate lets one caller at a time read. Its zero value is ready for use.
type Gate struct {
	// current is the reading that is under way, or nil.
	current atomic.Pointer[reading]
}

type reading struct {
	began time.Time
	ended chan struct{}
}

// Do returns after a call of read, by any caller, that began after Do did. An earlier one may be
// from before a renewal. It stops waiting for another's call once that is as old as patience, so a
// hung disk holds up only one caller for good.
func (g *Gate) Do(patience time.Duration, read func()) {
	for range 2 {
		own := &reading{time.Now(), make(chan struct{})}
		if g.current.CompareAndSwap(nil, own) {
			read()
			g.current.Store(nil)
			close(own.ended)
			return
		}
		if other := g.current.Load(); other != nil {
			select {
			case <-other.ended:
			case <-time.After(patience - time.Since(other.began)):
			}
		}
	}
}
