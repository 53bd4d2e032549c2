package placement

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A walk for each change would hold the map lock for ten times as long as the changes last.
func TestChangingListsLeaveTheMapLockToOthers(t *testing.T) {
	const (
		nodes    = 500
		changes  = 100
		walkTime = 2 * time.Millisecond
	)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r := newReviews()
		var held time.Duration
		reviewed := map[rangemap.NodeID][]rangemap.NodeID{}
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			r.run(ctx, func(node rangemap.NodeID, peers []rangemap.NodeID) time.Duration {
				if !slices.IsSorted(peers) {
					t.Errorf("the peers of node %d are out of order: %v", node, peers)
				}
				time.Sleep(walkTime)
				held += walkTime
				reviewed[node] = append(reviewed[node], peers...)
				return walkTime
			})
		}()
		began := time.Now()
		for change := range rangemap.NodeID(changes) {
			for node := range rangemap.NodeID(nodes) {
				r.add(node, []rangemap.NodeID{changes - change})
			}
			time.Sleep(time.Second / unheardListsPerS)
		}
		time.Sleep(5 * time.Second)
		stop()
		<-ended
		if lasted := time.Since(began); held > lasted/4 {
			t.Errorf("walks held the lock for %v of %v", held, lasted)
		}
		for node := range rangemap.NodeID(nodes) {
			if len(reviewed[node]) != changes {
				t.Fatalf("%d of node %d's %d changes were reviewed",
					len(reviewed[node]), node, changes)
			}
		}
	})
}
