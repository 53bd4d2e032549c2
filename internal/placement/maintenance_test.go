package placement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// As just after a restore, no route shows that nodes 2 and 3 share a range.
func TestMaintenanceIsRefusedForANodeWhoseRangesHaveNoRoutes(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	l := g.members[0].leader()
	labtest.Must(t, l.Purge(g.ctx, nil, nil))
	for id, replicas := range map[rangemap.NodeID]int{2: 1, 3: 1, 4: 0} {
		stats := &pdpb.StoreStats{StoreId: uint64(id), RegionCount: uint32(replicas)}
		beat := pdext.Heartbeat{Figures: protocol.Figures{Stats: stats}}
		_, _, err := l.Heartbeat(g.ctx, beat, true)
		labtest.Must(t, err)
	}
	if err := l.Maintain(g.ctx, time.Minute, 2, 3); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("maintenance of both gives %v", err)
	}
	labtest.Must(t, l.Maintain(g.ctx, time.Minute, 4))
}

// The leader has yet to hear how many replicas the nodes have.
func TestMaintenanceWaitsForAHeartbeatWhileRoutesAreMissing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	l := g.members[0].leader()
	labtest.Must(t, l.Purge(g.ctx, nil, nil))
	if err := l.Maintain(g.ctx, time.Minute, 2, 3); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("maintenance of both gives %v", err)
	}
}

// These nodes have too many replicas to be checked under one hold of the lock.
func TestMaintenanceOfManyReplicasIsCheckedToo(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.members[0].tell(many(11_000, 2)...)
	err := g.members[0].leader().Maintain(g.ctx, time.Minute, 1, 2)
	if !errors.Is(err, placement.ErrRefused) {
		t.Errorf("maintenance of both gives %v", err)
	}
}
