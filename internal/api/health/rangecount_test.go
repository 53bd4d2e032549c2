package health

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestASlowCountDelaysNobodyAndClaimsNothingOutOfDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			ranges    = 4_000_000
			countTime = time.Minute
		)
		up := availability.Node{
			State: availability.Up, Replicas: 24_000,
			Evidence: placement.Evidence{Serving: new(protocol.Serving)},
		}
		now := situation{
			fence: leadership.Fence{Term: 1}, ranges: ranges, nodes: availability.Nodes{1: up},
		}
		began := time.Now()
		var counter rangeCounter
		expect := func(when string, unknown int) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			now.at = time.Since(began)
			counted := rangeCount{situation: now, Safety: availability.Safety{Served: ranges}}
			counted.until = now.at + 10*countTime
			got, err := counter.get(ctx, now, func() (rangeCount, error) {
				time.Sleep(countTime)
				return counted, nil
			})
			if err != nil || got.Unknown != unknown || got.Served != ranges-unknown {
				t.Errorf("%s: got %+v, %v; want %d unknown", when, got.Safety, err, unknown)
			}
		}
		expect("during the first count", ranges)
		time.Sleep(countTime)
		expect("after a count whose caller had left", 0)
		time.Sleep(9 * countTime)
		expect("while an expired count is renewed", 0)
		now.nodes = availability.Nodes{1: {State: planner.Silent, Replicas: up.Replicas}}
		expect("once a node is silent", up.Replicas)
		time.Sleep(countTime)
		expect("after a count that began before the silence", up.Replicas)
		now.fence.Term++
		expect("in a new term", ranges)
		time.Sleep(countTime)
	})
}

func TestANodeThatNobodyHearsPutsOnlyItsOwnRangesInDoubt(t *testing.T) {
	const replicas = 24_000
	snapshot := func(unheard ...uint64) availability.Nodes {
		node := availability.Node{
			State: availability.Up, Replicas: replicas,
			Evidence: placement.Evidence{Serving: &protocol.Serving{Unheard: unheard}},
		}
		return availability.Nodes{1: node, 2: node, 3: node, 4: node}
	}
	if got := snapshot(4).ReplicasOnWorse(snapshot()); got != replicas {
		t.Errorf("%d ranges are in doubt, want %d", got, replicas)
	}
}
