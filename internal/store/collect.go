package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/store/collector"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file connects the node to package collector, which resolves old locks and removes old
// versions.

func (p *process) collect(ctx context.Context, ranges *ranges) {
	collector.Run(ctx, collector.Config{
		Node:         p.id,
		Now:          p.Machine.Now,
		Ranges:       ranges,
		Issued:       p.coordinator.Issued,
		Replicas:     p.listForCollector,
		Read:         p.readUnmetered,
		Disk:         p.volume.DB,
		CheckCurrent: p.checkReady,
		Report:       p.reportLocks,
	})
}

func (p *process) listForCollector(ctx context.Context) ([]collector.Replica, error) {
	var replicas []collector.Replica
	err := p.visitReplicas(ctx, func(_ *node, r *replica) {
		listed := collector.Replica{Start: r.Region.StartKey, End: r.Region.EndKey}
		if r.leads() {
			epoch := r.Region.RegionEpoch
			listed.Route = &kvrpcpb.Context{RegionId: r.id(), RegionEpoch: epoch, Peer: r.self}
		}
		replicas = append(replicas, listed)
	})
	if err != nil {
		return nil, err // The loop may still add to the list.
	}
	return replicas, nil
}

func (p *process) readUnmetered(
	ctx context.Context, route kvapi.Route, use func(pebble.Reader, mvcc.Range) error,
) error {
	v := p.readSnapshot(ctx, route)
	if v.err != nil {
		return v.err
	}
	defer v.snapshot.Close()
	if !p.bans.Await(ctx, v.check, v.region) {
		return errors.New("the range may have been rebuilt without this node")
	}
	return use(v.snapshot, v.data)
}

func (p *process) reportLocks(
	ctx context.Context, report protocol.LockReport,
) (*pdpb.GetGCSafePointResponse, error) {
	answer, err := p.coordinator.ReportLocks(ctx, report)
	if err == nil {
		p.safePoint.Store(max(p.safePoint.Load(), answer.SafePoint))
	}
	return answer, err
}
