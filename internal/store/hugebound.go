package store

import (
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Release 0.1.0 could split a range at a key that is too long for a route or a copy, so that
// neither half was ever looked up or repaired. Each half shortens that bound through its own log,
// so that its replicas agree about every command. Meanwhile the halves may overlap or leave a gap,
// but only where no key can be stored.

// shortBoundsLevel is the format level from which every replica can apply that change.
const shortBoundsLevel = 2

func (n *node) shortenBounds() {
	if n.now%ticksPerSecond != 0 || n.formatLevel() < shortBoundsLevel {
		return
	}
	for r := range n.withHugeBound {
		switch {
		case n.mustAbstain(r):
			// It is tried again in a second.
		case r.IsSliver():
			n.destroy(r, "it can hold no key, and its neighbours take its place")
		case r.serves():
			change := rangedesc.Change{Kind: rangedesc.Shorten, Epoch: r.Region.RegionEpoch}
			n.propose(r, wire.Proposal{Change: &change}, nil)
		}
	}
}
