package pdapi

import (
	"testing"
	"time"
)

func TestStorageNodesHearOfANewLeaderOneByOneAndWithinABound(t *testing.T) {
	var w announcer
	now := time.Now()
	for node := range 320 {
		want := backlogTime + time.Duration(node)*announceGap
		if got := w.nextDelay(now); got != want {
			t.Fatalf("node %d waits for %v, and should for %v", node, got, want)
		}
	}
	for range 100_000 {
		if got := w.nextDelay(now); got > maxAnnounceDelay {
			t.Fatalf("a flood of polls holds a node for %v", got)
		}
	}
	if got := w.nextDelay(now.Add(time.Second)); got != backlogTime {
		t.Fatalf("a second after the flood, a node still waits for %v", got)
	}
}
