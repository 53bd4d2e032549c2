package planner

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Raw keys and transactional keys share one order of positions (package keycodec), and
// client-go's txnkv fails on every range that has a bound which it cannot decode. An encoding
// has a marker of 0xF7 or more after each 8 bytes. So there is a decodable bound just below any raw
// key of up to 8 bytes, but usually none between two raw keys that share their first 8.
//
// Release 0.1.1 could part such keys at a raw bound, and no later one does. Two guards keep such a
// bound away from transactional keys, until merges have removed it. They are decodable bounds on
// either side of the raw keys with those first 8 bytes.

// RawPrefixBytes is the length up to which a raw key has a decodable bound just below it.
const RawPrefixBytes = 8

// BoundBelow returns a decodable bound just below a raw key's first RawPrefixBytes, or nil if those
// are all zeros. Apart from that prefix less its trailing zeros, every key in between has eight
// bytes of 0xFF from its ninth on.
func BoundBelow(key []byte) []byte {
	var padded [RawPrefixBytes]byte
	copy(padded[:], key)
	prefix := binary.BigEndian.Uint64(padded[:])
	if prefix == 0 {
		return nil
	}
	return boundAtTopOf(prefix - 1)
}

// boundAtTopOf returns a decodable bound above nearly all the keys with these first 8 bytes.
func boundAtTopOf(prefix uint64) []byte {
	key := binary.BigEndian.AppendUint64(nil, prefix)
	key = binary.BigEndian.AppendUint64(key, math.MaxUint64)
	return keycodec.Encode(key[:len(key)-1]) // A full group would need another after it.
}

// guardsOf returns the guards of a bound in order, or none if it needs none.
func guardsOf(bound []byte) (guards [][]byte) {
	if len(bound) <= RawPrefixBytes {
		return nil
	}
	if _, _, ok := keycodec.Decode(bound); ok {
		return nil
	}
	if below := BoundBelow(bound); below != nil {
		guards = append(guards, below)
	}
	above := keycodec.Encode(bound[:RawPrefixBytes])
	if bytes.Compare(above, bound) < 0 {
		above = boundAtTopOf(binary.BigEndian.Uint64(bound))
	}
	if bytes.Compare(bound, above) < 0 {
		guards = append(guards, above)
	}
	return guards
}

// meetAtGuard says whether merging two neighbours would join a raw bound that remains to keys
// beyond its guard. A decodable bound between the guards can stand in for one.
func meetAtGuard(a, b *rangemap.Range) bool {
	if bytes.Compare(a.Start, b.Start) > 0 {
		return meetAtGuard(b, a)
	}
	if _, _, ok := keycodec.Decode(b.Start); !ok {
		return false
	}
	isPassedFromAbove := func(guard []byte) bool {
		return bytes.Compare(a.Start, guard) < 0 && bytes.Compare(guard, b.Start) <= 0
	}
	return slices.ContainsFunc(guardsOf(a.Start), b.Contains) ||
		slices.ContainsFunc(guardsOf(b.End), isPassedFromAbove)
}
