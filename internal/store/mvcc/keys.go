// Package mvcc is what a range holds: raw keys, and the versions and locks of optimistic
// transactions. It owns every Pebble key that begins with 'd'. It has no clock, socket or
// goroutine, so a command has the same effect on every replica. Requests and replies are TiKV's own
// messages: they are the log's format too.
//
// Ranges divide a space of positions. A raw key's position is the key itself; a transactional key's
// is its memcomparable encoding, because that is what the two stock clients ask the coordinator
// for. Both kinds are stored in order of position, so a range is one span of Pebble keys, wherever
// its bounds fall.
package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/nodekit/model"
)

// A Pebble key is dataPrefix, the encoded position, a kind, and for a rollback or a version an
// inverted timestamp.
const (
	dataPrefix = 'd'

	kindLock     = 'l'
	kindRaw      = 'r'
	kindRollback = 'u' // By start timestamp. It refuses a prewrite that arrives late.
	kindVersion  = 'v' // By commit timestamp, newest first.
	kindEnd      = 'z' // Never stored: it sorts after everything at its position.
)

// Range is the part of a range's replicated state that commands depend on.
type Range struct {
	// Start and End bound its positions. An empty End is the end of all keys.
	Start, End []byte
	Watermarks
	// IsReplay is set by a rebuild, for an entry that the range may never have committed.
	IsReplay bool
}

// Watermarks are stored and copied with a range. Both halves of a split inherit them, and a merge
// takes their Max.
type Watermarks struct {
	// Horizon is the highest safe point at which versions were collected here. Older transactions
	// are refused.
	Horizon uint64
	// Newest is the highest timestamp written here: a restored coordinator must start above it.
	Newest uint64
	// Rebuilt is when `meridian range recover` last rebuilt some of these keys, or 0. Apply takes
	// no notice of it, since release 0.1.0 drops it.
	Rebuilt uint64 `json:",omitempty"`
}

// Max returns the watermarks of a range that holds the data of both.
func (m Watermarks) Max(other Watermarks) Watermarks {
	return Watermarks{
		Horizon: max(m.Horizon, other.Horizon), Newest: max(m.Newest, other.Newest),
		Rebuilt: max(m.Rebuilt, other.Rebuilt),
	}
}

func (r Range) contains(position []byte) bool {
	return bytes.Compare(position, r.Start) >= 0 && model.BeforeEnd(position, r.End)
}

// keyAt is the transactional key that lies at position, if any can.
func keyAt(position []byte) ([]byte, bool) {
	key, rest, ok := keycodec.Decode(position)
	return key, ok && len(rest) == 0
}

// endPosition is the position of a transactional key that ends a span. An empty key is no bound.
func endPosition(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return keycodec.Encode(key)
}

// Span is the Pebble keys, from lower up to but excluding upper, that hold the data of the range
// with these bounds.
func Span(start, end []byte) (lower, upper []byte) {
	if len(end) == 0 {
		return stem(start), []byte{dataPrefix + 1}
	}
	return stem(start), stem(end)
}

// stem is the common prefix of all Pebble keys at a position.
func stem(position []byte) []byte { return keycodec.Append([]byte{dataPrefix}, position) }

func pebbleKey(position []byte, kind byte) []byte { return append(stem(position), kind) }

func timedKey(position []byte, kind byte, ts uint64) []byte {
	return binary.BigEndian.AppendUint64(pebbleKey(position, kind), ^ts)
}

func timeOf(timedKey []byte) uint64 { return ^binary.BigEndian.Uint64(timedKey[len(timedKey)-8:]) }

func parseKey(key []byte) (position []byte, kind byte, err error) {
	if len(key) > 0 && key[0] == dataPrefix {
		if position, rest, ok := keycodec.Decode(key[1:]); ok && len(rest) > 0 {
			return position, rest[0], nil
		}
	}
	return nil, 0, fmt.Errorf("stored key %x is corrupt", key)
}
