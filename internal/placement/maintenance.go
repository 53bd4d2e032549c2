package placement

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// maxReplicasCheckedAtOnce bounds the check of maintenance that is made under one hold of the map
// lock. A zone has millions of replicas, and lookups would wait for seconds.
const maxReplicasCheckedAtOnce = 20_000

// startMaintenance checks many nodes one at a time, before the change. No other maintenance can
// begin meanwhile, so two that are each safe alone cannot both pass.
func (l *Leader) startMaintenance(
	ctx context.Context, lasting time.Duration, ids []rangemap.NodeID,
) error {
	l.maintenanceMu.Lock()
	defer l.maintenanceMu.Unlock()
	check := func(*rangemap.Map) error { return l.planner.CheckMaintenance(ids...) }
	if l.countReplicasOn(ids) > maxReplicasCheckedAtOnce {
		if err := l.checkMaintenanceByNode(ctx, ids); err != nil {
			return l.Confirmed(ctx, err)
		}
		check = nil
	}
	deadline := l.uptime.after(lasting)
	begin := func(r *registry.Record) { r.SetMaintenance(deadline, lasting) }
	return l.editNodes(ctx, ids, begin, check)
}

func (l *Leader) countReplicasOn(ids []rangemap.NodeID) (replicas int) {
	l.ranges.besideLookups(func(m *rangemap.Map) {
		for _, id := range ids {
			if n := m.Node(id); n != nil {
				replicas += n.Totals.Replicas
			}
		}
	})
	return replicas
}

func (l *Leader) checkMaintenanceByNode(ctx context.Context, ids []rangemap.NodeID) error {
	for i := range ids {
		err := ErrNotLeader
		l.ranges.besideLookups(func(*rangemap.Map) {
			if l.ctx.Err() == nil {
				err = l.planner.CheckMaintenancePart(ids[i:i+1], ids)
			}
		})
		if err != nil || !machine.Sleep(ctx, planSlice) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}
