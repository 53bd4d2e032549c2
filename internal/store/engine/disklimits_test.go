package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheDatabaseGrowsWithItsDataAndStaysWithinTheMachine(t *testing.T) {
	for _, test := range []struct {
		has                diskLimits
		cacheBytes         int64
		files, compactions int
	}{
		{diskLimits{1 << 20, 128 << 30, 1 << 18, 32}, 32 << 20, 1 << 14, 1},
		{diskLimits{512 << 30, 128 << 30, 1 << 18, 16}, 8 << 30, 1 << 14, 8},
		{diskLimits{512 << 30, 2 << 30, 4096, 1}, 256 << 20, 256, 1},
	} {
		options := diskOptions(vfs.NewMem())
		test.has.apply(options)
		_, compactions := options.CompactionConcurrencyRange()
		if options.CacheSize != test.cacheBytes || options.MaxOpenFiles != test.files ||
			compactions != test.compactions {
			t.Errorf("%+v gives a cache of %d bytes, %d files and %d compactions",
				test.has, options.CacheSize, options.MaxOpenFiles, compactions)
		}
	}
}
