package store

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/machine"
)

// A copy holds a range as it was at one index of its log, and the recipient needs every later entry
// from the leader. If the leader trims those meanwhile, the copy is useless on arrival, and so is
// the next one, for as long as the writes go on. So a leader keeps the backlog of a replica that it
// is filling, beyond maxLogBytes.

// maxBacklogBytes bounds the logs that one node keeps in memory for that purpose, all together. A
// range of 256 MB that is written at 20 MB/s and copied at 10 MB/s needs 512 MB. A node of under
// 4 GiB cannot afford that much, since it would be killed.
var maxBacklogBytes = int(min(1<<30, machine.MemoryBytes()/4))

// backlogStart returns the index after which the log is needed by a replica that is being filled,
// or the highest number if there is no such replica.
func (n *node) backlogStart(r *replica) uint64 {
	start := uint64(math.MaxUint64)
	for id, f := range r.group.followers {
		peer := r.Peer(id)
		if f.needsAfter >= r.Base && peer != nil && n.peers.alive(peer) && !f.down {
			start = min(start, f.needsAfter)
		}
	}
	return start
}

// followBacklog moves the start of a follower's backlog up to what it holds, and ends the backlog
// once the follower has caught up.
func (f *follower) followBacklog(r *replica, id, match uint64) {
	if f.needsAfter == 0 || f.copying != nil {
		return
	}
	f.needsAfter = max(f.needsAfter, match)
	// A follower that is a second behind is not reported so, but at 40 MB/s it still needs more
	// than an ordinary log, of which each trim takes the older half.
	isInNewestQuarter := match+(r.Applied-r.Base)/4 >= r.Applied
	if !slices.Contains(r.behind, id) && r.group.logBytes <= maxLogBytes && isInNewestQuarter {
		f.needsAfter = 0
	}
}

// hasRoomForBacklog is false only for the longest of the oversized logs, and only while they exceed
// maxBacklogBytes together. So one range that no copy can keep up with does not spoil the others.
func (groups *groupSet) hasRoomForBacklog(r *replica) bool {
	total, longest := groups.oversizedLogs()
	return total <= maxBacklogBytes || r.group.logBytes < longest
}

// limitAppend takes out of a message the entries that would lengthen an oversized log, while such
// logs exceed maxBacklogBytes together. Only committed entries can be trimmed, so a false leader
// that commits nothing could otherwise fill the memory. To an honest leader it looks like a loss.
//
// An honest leader must still be able to replace a false one's entries. One entry is enough for
// that, because Raft deletes all that follow it. With more, a false leader could put back those
// that follow, and so replace one after another by a large one.
func (groups *groupSet) limitAppend(r *replica, m *raftpb.Message) {
	g := r.group
	if len(m.Entries) == 0 || g.logBytes <= maxLogBytes {
		return
	}
	if total, _ := groups.oversizedLogs(); total <= maxBacklogBytes {
		return
	}
	if g.isReplacing || m.Entries[0].GetIndex() > r.Last {
		m.Entries = nil
		return
	}
	m.Entries = slices.Delete(m.Entries, 1, len(m.Entries))
	g.isReplacing = true
}

// oversizedLogs measures, in bytes, the logs in memory that are beyond maxLogBytes.
func (groups *groupSet) oversizedLogs() (total, longest int) {
	for other := range groups.awake {
		if size := other.group.logBytes; size > maxLogBytes {
			total += size
			longest = max(longest, size)
		}
	}
	return total, longest
}
