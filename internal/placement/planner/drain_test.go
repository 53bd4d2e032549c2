package planner

import (
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The dry run holds the range map's lock.
func BenchmarkTheDryRunOfARacksDrain(b *testing.B) {
	z := newZones(b, 504, 4e6, "zone")
	var rack []rangemap.NodeID
	for id := rangemap.NodeID(1); id <= 60; id += 3 {
		rack = append(rack, id)
	}
	for b.Loop() {
		if _, err := z.CheckDrain(rack...); err != nil {
			b.Fatal(err)
		}
	}
}
