// Package keycodec converts between a transactional key and its position among range bounds.
//
// Ranges divide one space of positions, and client.Router looks positions up. A raw key's position
// is the key itself. A transactional key's position is its memcomparable encoding, as in TiKV:
//
//   - The key is cut into groups of 8 bytes. The last group is padded with zeros, and has at least
//     one byte of padding, so a key whose length is a multiple of 8 ends with a group of zeros.
//   - Each group is followed by a marker byte, which is 0xFF less the number of padding bytes.
//
// Encodings sort in the same order as their keys, and none is a prefix of another. A storage node
// can therefore append a version to a position without changing the order of different keys.
package keycodec

import (
	"bytes"
	"slices"
)

const (
	groupSize = 8
	// fullGroup is the marker of a group that has no padding, and so is not the last.
	fullGroup = 0xFF
)

var zeros [groupSize]byte

// Encode returns the position of a transactional key.
func Encode(key []byte) []byte { return Append(nil, key) }

// Append appends the position of a transactional key to dst, and returns the longer slice.
func Append(dst, key []byte) []byte {
	groups := len(key)/groupSize + 1
	dst = slices.Grow(dst, groups*(groupSize+1))
	for len(key) >= groupSize {
		dst = append(dst, key[:groupSize]...)
		dst = append(dst, fullGroup)
		key = key[groupSize:]
	}
	padding := groupSize - len(key)
	dst = append(dst, key...)
	dst = append(dst, zeros[:padding]...)
	return append(dst, byte(fullGroup-padding))
}

// Decode reads the encoded key at the start of position, and returns it with the bytes that follow
// it. If position does not start with a whole encoding, as a raw key need not, ok is false.
func Decode(position []byte) (key, rest []byte, ok bool) {
	key = make([]byte, 0, len(position))
	for len(position) > groupSize {
		group := position[:groupSize]
		padding := fullGroup - int(position[groupSize])
		position = position[groupSize+1:]
		if padding > groupSize || !bytes.HasSuffix(group, zeros[:padding]) {
			return nil, nil, false
		}
		key = append(key, group[:groupSize-padding]...)
		if padding > 0 {
			return key, position, true
		}
	}
	return nil, nil, false
}

// Bound returns a place at or near position where a range may be split. A transactional client
// fails on any range whose bounds it cannot decode, while a raw client accepts every bound, so the
// result is always the position of a transactional key.
func Bound(position []byte) []byte {
	if _, rest, ok := Decode(position); ok {
		return bytes.Clone(position[:len(position)-len(rest)])
	}
	return Encode(position)
}
