package engine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write that finds the disk full stops the node. So the node tells the planner how much room it
// really has. That figure is late, and an operator may have stated another, so the node also takes
// no copy that would use up the last of it.

const (
	// MinFreeBytes is the real space below which a node calls itself full, whatever its ranges
	// declare. Copies leave that much free, or an eighth of a smaller disk.
	MinFreeBytes = 256 << 20
	// A copy of over MaxTableBytes must leave 1/ampleShare of the disk free, as the planner does.
	ampleShare = 20
)

var ErrNoSpace = errors.New("this node's disk has no room for the copy")

// SizeOfDisk leaves out the blocks that the file system keeps for itself, as df's percentage does.
func SizeOfDisk(space vfs.DiskUsage) uint64 { return space.UsedBytes + space.AvailBytes }

// SpaceFor says whether a copy may write so many more bytes, and whether the disk would then still
// have ample room. A copy that is too small for a file of its own always fits.
func (v *Volume) SpaceFor(bytes uint64) (fits, isAmple bool) {
	space, err := v.options.FS.GetDiskUsage(v.Incoming)
	if err != nil || bytes < ChunkBytes {
		return true, false
	}
	left := space.AvailBytes - min(bytes, space.AvailBytes)
	return left > min(MinFreeBytes, SizeOfDisk(space)/8), left > SizeOfDisk(space)/ampleShare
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
