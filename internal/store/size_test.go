package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Pebble's estimate misses the memtable, and counts overwritten values and a neighbour's blocks.
func TestSmallRangeHasItsRealSize(t *testing.T) {
	const (
		ranges     = 4
		valueBytes = 1_000_000
	)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	d, err := engine.Open(vfs.NewMem(), "disk")
	must(err)
	defer d.Close()
	bound := func(i int) []byte { return fmt.Appendf(nil, "k%d", i) }
	expectSizes := func(when string) {
		for i := range ranges {
			size := engine.RangeBytes(d.DB, bound(i), bound(i+1))
			if size < valueBytes || size > valueBytes+100 {
				t.Errorf("%s, range %d has %d bytes for a value of %d", when, i, size, valueBytes)
			}
		}
	}
	for range 2 {
		for i := range ranges {
			value := make([]byte, valueBytes)
			rand.Read(value)
			key, _ := mvcc.Span(append(bound(i), "/ballast"...), nil)
			d.Set(key, value)
		}
		must(d.Commit())
		expectSizes("before a flush")
		must(d.DB.Flush())
		expectSizes("after a flush")
	}
}

// If each copy began with a burst, a series of small ones would exceed the planner's budget.
func TestCopyPaysForItsFirstBytes(t *testing.T) {
	const bytesPerS = 1_000_000
	began := time.Now()
	err := waitForTokens(context.Background(), newCopyLimiter(bytesPerS), bytesPerS/5)
	if err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < 190*time.Millisecond {
		t.Errorf("bytes that are worth 200 ms were paid for in %v", took)
	}
}

func TestOnlyACopyInMemoryIsBoundByMemory(t *testing.T) {
	staged := engine.Staging{Batch: new(pebble.Batch), Spilt: 1 << 30}
	if !staged.HasRoom() {
		t.Error("a range of 1 GiB cannot be copied into a file")
	}
	staged.Spilt = engine.MaxTableBytes
	if staged.HasRoom() {
		t.Error("a sender can fill the disk with one copy")
	}
}
