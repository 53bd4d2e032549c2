package placement

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// maxReplicasCheckedAtOnce bounds the check of maintenance that is made under one hold of the map
// lock. A zone has millions of replicas, and lookups would wait for seconds.
const maxReplicasCheckedAtOnce = 20_000

// startMaintenance believes in a cut link only if it is still reported a little later. A node that
// has just restarted counts as unheard until its peers' next heartbeats, and the leader's next
// call.
func (l *Leader) startMaintenance(
	ctx context.Context, lasting time.Duration, ids []rangemap.NodeID,
) error {
	err := l.tryMaintenance(ctx, lasting, ids)
	mayBeStale := errors.Is(err, planner.ErrReplicasApart) || errors.Is(err, errTooFewKeepers)
	if mayBeStale && machine.Sleep(ctx, EvidenceLifetime) {
		return l.tryMaintenance(ctx, lasting, ids)
	}
	return err
}

// tryMaintenance checks many nodes one at a time, before the change. No other maintenance can
// begin meanwhile, so two that are each safe alone cannot both pass.
func (l *Leader) tryMaintenance(
	ctx context.Context, lasting time.Duration, ids []rangemap.NodeID,
) error {
	l.maintenanceMu.Lock()
	defer l.maintenanceMu.Unlock()
	checkRoll := func(m *rangemap.Map) error {
		return coverOf(l, m, notaryDeadAfter).reachedOnly().checkWithout(ids)
	}
	check := func(m *rangemap.Map) error {
		return cmp.Or(l.planner.CheckMaintenance(ids...), checkRoll(m))
	}
	if l.countReplicasOn(ids) > maxReplicasCheckedAtOnce {
		if err := l.checkMaintenanceByNode(ctx, ids); err != nil {
			return l.Confirmed(ctx, err)
		}
		check = checkRoll
	}
	deadline := l.uptime.after(lasting)
	begin := func(r *registry.Record) { r.SetMaintenance(deadline, lasting) }
	return l.editNodes(ctx, ids, begin, check)
}

// QuorumNeeding returns a quorum of keepers or notaries that has yet to move off the nodes in
// maintenance, and that this one of them is part of. It returns nil once the node may be stopped.
func (l *Leader) QuorumNeeding(id rangemap.NodeID) (*outage.Quorum, error) {
	q, err := l.Quorums()
	if err != nil || !q.Nodes[uint64(id)].IsInMaintenance {
		return nil, err
	}
	loss := q.Faults.And(func(node uint64) bool { return q.Nodes[node].IsInMaintenance })
	for _, quorum := range q.All {
		if slices.Contains(quorum.Machines, uint64(id)) && loss.Stops(l.reachedIn(quorum)) {
			return &quorum, nil
		}
	}
	return nil, nil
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
