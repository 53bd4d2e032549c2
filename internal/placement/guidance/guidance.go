// Package guidance is the planner's advice on what storage nodes do without its commands: whom to
// elect, and how fast to bring a returning voter up to date.
//
// The planner could correct every election afterwards. But the loss of a zone ends millions of
// terms at once, and a third of those ranges would be led from far away until it had done so.
//
// It is only advice. Raft's rules alone decide who may lead, so advice that is missing, old or
// different from node to node costs time at worst. No node stores it.
package guidance

import (
	"bytes"
	"encoding/json"
	"hash/fnv"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/client/zone"
)

// maxEncodedBytes bounds what a heartbeat's answer carries. A thousand nodes take about 20 kB.
const maxEncodedBytes = 256 << 10

// Leaders says which zones should lead each key. The zero value ranks all nodes alike.
type Leaders struct {
	// Default is for the keys that are in none of the Spans, which are in order and disjoint.
	Default zone.Order `json:"default,omitempty"`
	Spans   []Span     `json:"spans,omitempty"`
	// Zones has each node's zone, by its ID.
	Zones map[uint64]zone.Name `json:"zones,omitempty"`
}

// A Span is the keys from Start up to End, or to the last key if End is empty.
type Span struct {
	Start []byte     `json:"start,omitempty"`
	End   []byte     `json:"end,omitempty"`
	Order zone.Order `json:"order,omitempty"`
}

// Encoded is Leaders as it travels, which is as JSON.
type Encoded []byte

// Encode gives no advice at all if the rules' keys are so long that it would be too large.
func (l Leaders) Encode() Encoded {
	encoded, _ := json.Marshal(l) // These types cannot fail.
	if len(encoded) > maxEncodedBytes {
		return Leaders{}.Encode()
	}
	return encoded
}

// Decode returns the zero value if the advice is malformed.
func (e Encoded) Decode() (l Leaders) {
	if len(e) > maxEncodedBytes || json.Unmarshal(e, &l) != nil {
		return Leaders{}
	}
	return l
}

// Digest is how a node says which advice it has.
func (e Encoded) Digest() uint64 {
	hash := fnv.New64a()
	hash.Write(e)
	return hash.Sum64()
}

func (l Leaders) orderAt(key []byte) zone.Order {
	i := sort.Search(len(l.Spans), func(i int) bool {
		end := l.Spans[i].End
		return len(end) == 0 || bytes.Compare(key, end) < 0
	})
	if i < len(l.Spans) && bytes.Compare(l.Spans[i].Start, key) <= 0 {
		return l.Spans[i].Order
	}
	return l.Default
}

// KeepBest deletes all but the candidates whose nodes rank best for the range that starts at a key.
func KeepBest[T any](l Leaders, start []byte, candidates []T, nodeOf func(T) uint64) []T {
	order := l.orderAt(start)
	rank := func(candidate T) int { return order.Rank(l.Zones[nodeOf(candidate)]) }
	best := len(order)
	for _, candidate := range candidates {
		best = min(best, rank(candidate))
	}
	return slices.DeleteFunc(candidates, func(candidate T) bool { return rank(candidate) > best })
}
