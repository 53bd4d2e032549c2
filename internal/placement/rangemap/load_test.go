package rangemap

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/nodekit/model"
)

// savedRoutes encodes ranges on 500 nodes in a random order, as a member's file has them.
func savedRoutes(count int) (pieces [][]byte) {
	var encoded []byte
	bound := func(i int) []byte {
		if i%count == 0 {
			return nil
		}
		return keycodec.Encode(fmt.Appendf(nil, "k%08d", i))
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		r := Range{
			ID: RangeID(4*i + 1000), Start: bound(i), End: bound(i + 1),
			Epoch: Epoch{Version: 2, ConfVer: 3},
			Term:  6, Leader: NodeID(i%500 + 1), Bytes: 96e6,
		}
		for k := range 3 {
			node := NodeID((i+k*7)%500 + 1)
			r.Replicas = append(r.Replicas, Replica{ID: uint64(r.ID) + uint64(k) + 1, Node: node})
		}
		encoded = r.Append(encoded)
		if len(encoded) > 2<<20 {
			pieces = append(pieces, encoded)
			encoded = nil
		}
	}
	return append(pieces, encoded)
}

// Each turn gives a million ranges, taken at random from four, a new leader.
func BenchmarkNewLeaders(b *testing.B) {
	const count = 4_000_000
	m := New()
	for _, piece := range savedRoutes(count) {
		_ = m.DecodeAhead(piece, m.Learn)
	}
	order := rand.Perm(count)[:count/4]
	with := func(decode func([]byte, func(Range)) error) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				var encoded []byte
				for _, i := range order {
					r, _ := m.Range(RangeID(4*i + 1000))
					r.Term++
					r.Leader = r.Replicas[r.Term%3].Node
					encoded = r.Append(encoded)
				}
				b.StartTimer()
				_ = decode(encoded, m.LearnLatest)
			}
		}
	}
	b.Run("one by one", with(model.Decode))
	b.Run("prefetched", with(m.DecodeAhead))
	b.Run("all scanned", func(b *testing.B) {
		for b.Loop() {
			var last NodeID
			for r := range m.Scan(nil, nil) {
				last = max(last, r.Replicas[0].Node)
			}
		}
	})
	b.Run("exported", func(b *testing.B) {
		var page []byte
		for b.Loop() {
			for at := m.Stamp() - Stamp(len(order)); at < m.Stamp(); {
				page, at = m.AppendRoutes(page[:0], at, 64<<10)
			}
		}
	})
}

// A follower learns a new cluster's routes in no order of their keys.
func BenchmarkNewRoutes(b *testing.B) {
	pieces := savedRoutes(4_000_000)
	for b.Loop() {
		m := New()
		for _, piece := range pieces {
			_ = m.DecodeAhead(piece, m.Learn)
		}
	}
}
