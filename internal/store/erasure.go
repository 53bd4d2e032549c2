package store

import "github.com/ledgerline/meridian/internal/store/engine"

// minErasedBytes is the least that is worth a compaction. It is chosen, not measured.
const minErasedBytes = 8 << 20

// erasure is what commands have deleted of a replica's data.
type erasure struct {
	// bytes counts from when the last compaction was asked for.
	bytes        uint64
	isCompacting bool
}

// tickErasures compares every second, and not at each deletion, because what a replica stores also
// shrinks by itself. A compaction frees nothing that an open snapshot can read, and Pebble frees
// that later.
func (n *node) tickErasures() {
	if n.now%ticksPerSecond != 0 {
		return
	}
	for r := range n.erasing {
		if n.hasReplica(r) && r.erased.bytes >= minErasedBytes {
			n.reclaimErased(r)
		} else {
			delete(n.erasing, r)
		}
	}
}

// reclaimErased has a replica's span compacted once commands have deleted half as much as it
// stores. So a compaction rewrites about as much as it frees. Pebble would go by the size of the
// tombstones, which is nothing beside that of large values.
func (n *node) reclaimErased(r *replica) {
	if r.erased.isCompacting ||
		r.erased.bytes < engine.StoredBytes(n.disk.DB, r.Region.StartKey, r.Region.EndKey)/2 {
		return
	}
	r.erased = erasure{isCompacting: true}
	keys := engine.DataSpan(r.Descriptor)
	p := n.process
	compacted := func(n *node) {
		r.erased.isCompacting = false
		if n.hasReplica(r) {
			// Until the range reports again, the planner takes it for as large as it was.
			r.measured = measurement{}
			n.reports.Add(r)
		}
	}
	r.reclaimLog(n.disk)
	n.afterCommit(func() {
		n.disk.Compact(keys, func() { _ = p.post(p.backgroundCtx, compacted) })
	})
}

// reclaimLog has the span of a replica's log compacted after this iteration, if it takes much
// space. Every value was once in an entry, and the tombstone of a dropped entry is small too.
func (r *replica) reclaimLog(disk *engine.Disk) {
	disk.ReclaimLog(r.id(), minErasedBytes)
}
