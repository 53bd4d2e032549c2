package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
)

const (
	// retryReportTicks is how often a report that could not be made, or was rejected, is tried again.
	retryReportTicks = 2 * ticksPerSecond
	// An unchanged range reports this rarely. PD, which has no fence to ask for reports with, expects them more often.
	refreshTicks   = 1800 * ticksPerSecond
	pdRefreshTicks = 60 * ticksPerSecond
)

func (n *node) reportAll() {
	for _, r := range n.replicas {
		if r.leads() {
			n.toReport[r] = true
		}
	}
}

func (n *node) retryReports() {
	maps.Copy(n.toReport, n.reportLater)
	clear(n.reportLater)
}

func (n *node) tickReports() {
	if n.now%retryReportTicks == 0 {
		n.retryReports()
	}
	if n.now%tick(loadWindow/tickInterval) != 0 {
		return
	}
	for _, id := range n.meter.endWindow() {
		if r := n.replicas[id]; r != nil {
			n.toReport[r] = true
		}
	}
	every := refreshTicks
	if n.fence == (leadership.Fence{}) {
		every = pdRefreshTicks
	}
	window, windows := uint64(n.now/tick(loadWindow/tickInterval)), uint64(every/tick(loadWindow/tickInterval))
	for id, r := range n.replicas {
		if r.leads() && id%windows == window%windows {
			n.toReport[r] = true
		}
	}
}

// takeReports describes some of the ranges that are due. A leader that may have been deposed keeps quiet: its
// report would be stamped as fresh. So does one with a replica on a node that has yet to register: it would be rejected.
func (n *node) takeReports() (reports []*pdpb.RegionHeartbeatRequest) {
	registered := func(p *metapb.Peer) bool { return p.StoreId == n.id || n.registered[p.StoreId] }
	for r := range n.toReport {
		delete(n.toReport, r)
		if !n.holds(r) || !r.leads() {
			continue
		}
		if !r.serves() || n.held(r) || !r.Majority(n.alive) || !r.All(registered) {
			n.reportLater[r] = true
			continue
		}
		if reports, r.reportedTo = append(reports, n.report(r)), n.fence; len(reports) == pdext.PackSize {
			break
		}
	}
	return reports
}

func (n *node) report(r *replica) *pdpb.RegionHeartbeatRequest {
	load, now := n.meter.of(r.id()), uint64(n.Machine.Wall().Unix())
	report := &pdpb.RegionHeartbeatRequest{
		Region: r.Region, Leader: r.self, Term: r.Term, ApproximateSize: r.Declared,
		BytesRead: load.readBytes, KeysRead: load.readKeys, BytesWritten: load.writeBytes, KeysWritten: load.writeKeys,
		Interval: &pdpb.TimeInterval{StartTimestamp: now - uint64(loadWindow.Seconds()), EndTimestamp: now},
	}
	for _, p := range r.Region.Peers {
		if slices.Contains(r.behind, p.Id) {
			report.PendingPeers = append(report.PendingPeers, p)
		}
		var downFor time.Duration
		if !n.alive(p) {
			downFor, _ = n.mesh.Silence(p.StoreId, n.Machine.Now())
		} else if r.group != nil && r.group.followers[p.Id].isDown() {
			downFor = time.Duration(n.now-r.group.followers[p.Id].heardAt) * tickInterval
		} else {
			continue
		}
		report.DownPeers = append(report.DownPeers, &pdpb.PeerStats{Peer: p, DownSeconds: max(uint64(downFor.Seconds()), 1)})
	}
	return report
}

func (f *follower) isDown() bool { return f != nil && f.down }

// sendReports starts with every range, and goes no faster than the stream. Meanwhile a range that changes again
// is still reported only once.
func (s *session) sendReports(ctx context.Context) error {
	n := s.node
	for err := n.call(ctx, n.reportAll); ; {
		var reports []*pdpb.RegionHeartbeatRequest
		var known leadership.Fence
		if err == nil {
			err = n.call(ctx, func() { reports, known = n.takeReports(), n.fence })
		}
		if err == nil {
			err = s.send(reports, known)
		}
		if err != nil {
			return err
		}
		select {
		case <-n.reportsDue:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *session) send(reports []*pdpb.RegionHeartbeatRequest, known leadership.Fence) error {
	header := s.fencedHeader(known)
	for _, report := range reports {
		report.Header = header
		report.ApproximateSize += storedBytes(s.node.disk.db, report.Region.StartKey, report.Region.EndKey)
	}
	if len(reports) > 1 && known != (leadership.Fence{}) {
		return s.stream.Send(pdext.Pack(header, reports))
	}
	for _, report := range reports {
		if err := s.stream.Send(report); err != nil {
			return err
		}
	}
	return nil
}
