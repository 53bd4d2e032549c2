package protocol

import (
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/model"
)

// HeartbeatInterval is how often a node sends its figures.
const HeartbeatInterval = 500 * time.Millisecond

// Figures is what a storage node says of itself in each heartbeat. TiKV gives only Stats.
type Figures struct {
	// Stats has the figures that PD's protocol defines, and names the node.
	Stats *pdpb.StoreStats
	Node
	// Inherited are the copies that the node sends or receives on the orders of an earlier
	// coordinator than the one whose fence it knows. Advancing are those that it sends and that
	// make progress. Each is nil if the node does not tell, and empty if it has none.
	Inherited []model.Copy
	Advancing []model.CopyProgress
	// Serving takes a few kB and seldom changes, so it is nil if the coordinator has it already.
	// ServingDigest is its Digest in either case, or 0 if the node keeps no such lists.
	Serving       *Serving
	ServingDigest uint64
}

// EncodeStats returns a copy of f.Stats that carries the other figures too.
func (f Figures) EncodeStats() *pdpb.StoreStats {
	stats := *f.Stats
	setNode(&stats, f.Node)
	if f.Inherited != nil && len(f.Inherited) <= model.MaxInherited {
		addInheritedCopies(&stats, f.Inherited)
	}
	if f.Advancing != nil {
		addAdvancingCopies(&stats, f.Advancing)
	}
	if f.ServingDigest != 0 {
		addServing(&stats, f.Serving, f.ServingDigest)
	}
	return &stats
}

// FiguresOf bounds every list. A part that is missing or malformed reads as zero.
func FiguresOf(stats *pdpb.StoreStats) Figures {
	f := Figures{
		Stats:     stats,
		Node:      nodeOf(stats),
		Inherited: inheritedCopiesOf(stats),
		Advancing: advancingCopiesOf(stats),
	}
	f.Serving, f.ServingDigest = servingOf(stats)
	return f
}
