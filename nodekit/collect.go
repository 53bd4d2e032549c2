package nodekit

import (
	"context"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/locksearch"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/uplink"
)

// collect searches for old locks, and tells the engine what it may collect, until ctx ends.
func (t *tracker) collect(
	ctx context.Context,
	collector Collector,
	report func(context.Context, protocol.LockReport) (*pdpb.GetGCSafePointResponse, error),
) error {
	n := t.node
	var collected uint64
	self := locksearch.Node{
		ID: uint64(n.id), Now: n.now, Report: report,
		Cleared: func(clearance protocol.Clearance, _ bool) {
			if clearance.Cleared > collected {
				collected = clearance.Cleared
				collector.Collect(collected)
			}
		},
	}
	// The note on each range says whether it has been found clear.
	var search locksearch.Search[bool]
	return uplink.Every(ctx, locksearch.Interval, nil, func(ctx context.Context) error {
		err := search.Ask(ctx, self)
		if err == nil && search.Wanted != 0 {
			var led []locksearch.Range[bool]
			for _, r := range t.engine.Led() {
				led = append(led, searchable(r, timedCollector{collector, t}, &search))
			}
			err = search.Pass(ctx, self, led)
		}
		if err != nil {
			slog.Debug("the search for old locks was put off", "node", n.id, "why", err)
		}
		return nil
	})
}

func searchable(r Range, c Collector, search *locksearch.Search[bool]) locksearch.Range[bool] {
	id := protocol.Searched{Range: uint64(r.ID), Version: r.Epoch.Version}
	look := func(ctx context.Context, isClear *bool) (bool, *protocol.OldLock) {
		if *isClear {
			return true, nil
		}
		lock, err := c.OldLock(ctx, r, search.Below, search.Resolves)
		if lock != nil {
			return false, &protocol.OldLock{Range: id.Range, StartTS: lock.StartTS, Key: lock.Key}
		}
		*isClear = err == nil
		return *isClear, nil
	}
	return locksearch.Range[bool]{ID: id, Start: r.Start, Search: look}
}
