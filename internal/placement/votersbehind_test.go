package placement_test

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestANodeIsToldOfTheVotersThatItsRangesWaitFor(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f := newFleet(t, false)
	expect := func(node rangemap.NodeID, replicas uint32, behind uint64) {
		t.Helper()
		h := heartbeatOf(uint64(node), incarnation.Incarnation{})
		h.Stats.RegionCount = replicas
		ctx := trust.WithCaller(f.ctx, f.joiner(node, false).Caller)
		labtest.Await(t, func() error {
			reply, _, err := f.leader.Heartbeat(ctx, h, true)
			if err == nil && reply.VotersBehind != behind {
				err = fmt.Errorf("node %d is told of %d, want %d", node, reply.VotersBehind, behind)
			}
			return err
		})
	}
	expect(3, 1, 2)
	expect(3, 3, 0)

	lagging := three()[0]
	learner := &metapb.Peer{Id: 77, StoreId: 4, Role: metapb.PeerRole_Learner}
	lagging.Region.Peers = append(lagging.Region.Peers, learner)
	lagging.Region.RegionEpoch.ConfVer++
	lagging.PendingPeers = lagging.Region.Peers[2:]
	f.takes(f.report(lagging))
	expect(3, 5, 1) // Replicas that are left over must not hide it.
	expect(4, 0, 0) // No majority needs a learner.
}
