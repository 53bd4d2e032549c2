package store

import (
	"crypto/rand"
	"encoding/binary"
	"time"
)

// newNonce names a question whose answer must speak of the present. A counter would not do. A
// machine that is put back with its memory counts the same numbers again, and an answer from before
// that may still be on its way.
//
// The kernel reseeds its generator if the hypervisor tells it of the snapshot. Otherwise the nonce
// still differs, unless it is also drawn in the same nanosecond of the machine's clock.
func newNonce(now time.Duration) uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.BigEndian.Uint64(random[:]) + uint64(now)
}
