package engine

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/machine"
)

// These ratios are estimates, and were not measured (journal/operating-assumptions.md).
const (
	// The cache is 1/cachedShare of the data, which is about the size of its indexes and filters.
	cachedShare = 64
	// One more compaction may run for each bytesPerCompaction of data.
	bytesPerCompaction = 32 << 30
)

// diskLimits is what a storage node has of each resource when it opens its database.
type diskLimits struct {
	dataBytes, memoryBytes, openFiles uint64
	cores                             int
}

func limitsOf(fs vfs.FS, dir string) diskLimits {
	limits := diskLimits{
		memoryBytes: machine.MemoryBytes(),
		openFiles:   machine.MaxOpenFiles(),
		cores:       runtime.GOMAXPROCS(0),
	}
	names, _ := fs.List(dir) // Opening the database reports any fault of the directory.
	for _, name := range names {
		if file, err := fs.Stat(fs.PathJoin(dir, name)); err == nil {
			limits.dataBytes += uint64(file.Size())
		}
	}
	return limits
}

// apply fits Pebble's options to the node. They follow the data, and not the machine alone, so that
// hundreds of small nodes can share one machine.
func (l diskLimits) apply(options *pebble.Options) {
	// The port leaves this share of the descriptors free, and the least that Pebble takes besides.
	options.MaxOpenFiles = int(min(l.openFiles/16, 1<<16))
	wanted := min(l.dataBytes/cachedShare, l.memoryBytes/8)
	options.CacheSize = max(options.CacheSize, int64(wanted))
	most := max(min(1+int(l.dataBytes/bytesPerCompaction), l.cores/2), 1)
	options.CompactionConcurrencyRange = func() (int, int) { return 1, most }
}
