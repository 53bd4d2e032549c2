package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// A write that finds the disk full stops the node. So the node tells the planner how much room it
// really has. That figure is late, and an operator may have stated another, so the node also takes
// no copy that would use up the last of it.

const (
	// minFreeBytes is the real space below which a node calls itself full, whatever its ranges
	// declare. Copies leave that much free, or an eighth of a smaller disk.
	minFreeBytes = 256 << 20
	// A copy of over maxTableBytes must leave 1/ampleShare of the disk free, as the planner does.
	ampleShare = 20
	// A node whose ranges declare trialBytes stands for a larger machine than it runs on.
	trialBytes = 64 << 20
)

var errNoSpace = errors.New("this node's disk has no room for the copy")

// sizeOfDisk leaves out the blocks that the file system keeps for itself, as df's percentage does.
func sizeOfDisk(space vfs.DiskUsage) uint64 { return space.UsedBytes + space.AvailBytes }

// addSpace completes a heartbeat, whose UsedSize so far is what the ranges declare. It is safe
// outside the node's loop.
func (n *node) addSpace(stats *pdpb.StoreStats) {
	isTrial := n.Layout != nil || stats.UsedSize >= trialBytes
	stats.UsedSize += storedBytes(n.disk.db, nil, nil)
	if space, err := n.Machine.FS.GetDiskUsage(n.Dir); err == nil {
		if !n.CapacityIsStated && !isTrial {
			stats.Capacity = sizeOfDisk(space)
			stats.UsedSize = space.UsedBytes
		}
		if space.AvailBytes < minFreeBytes {
			stats.UsedSize = max(stats.UsedSize, stats.Capacity)
		}
	}
	stats.Available = stats.Capacity - min(stats.UsedSize, stats.Capacity)
}

// spaceFor says whether a copy may write so many more bytes, and whether the disk would then still
// have ample room. A copy that is too small for a file of its own always fits.
func (d *disk) spaceFor(bytes uint64) (fits, isAmple bool) {
	space, err := d.options.FS.GetDiskUsage(d.incoming)
	if err != nil || bytes < chunkBytes {
		return true, false
	}
	left := space.AvailBytes - min(bytes, space.AvailBytes)
	return left > min(minFreeBytes, sizeOfDisk(space)/8), left > sizeOfDisk(space)/ampleShare
}

// removeUnfinishedCopies comes before Pebble opens, which needs space that they may have filled.
// The lock spares those of a process that still runs. If this fails, so will the opening.
func removeUnfinishedCopies(fs vfs.FS, dir string) {
	incoming := fs.PathJoin(dir, incomingDir)
	if names, _ := fs.List(incoming); len(names) == 0 {
		return
	}
	if lock, err := pebble.LockDirectory(dir, fs); err == nil {
		_ = errors.Join(fs.RemoveAll(incoming), lock.Close())
	}
}
