package mvcc

import (
	"context"
	"testing"
)

// A node waits for this search before it stops, or turns to another coordinator.
func TestTheSearchForTheMiddleCanBeCancelled(t *testing.T) {
	db := openWithRows(t, 100_000)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	before := db.Metrics().BlockCache
	_, err := Middle(ctx, db, nil, nil)
	after := db.Metrics().BlockCache
	blocks := after.Hits + after.Misses - before.Hits - before.Misses
	if err == nil || blocks > 50 {
		t.Errorf("a cancelled search read %d blocks, and ended with %v", blocks, err)
	}
}
