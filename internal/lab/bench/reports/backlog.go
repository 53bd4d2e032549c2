package reports

import (
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reportqueue"
)

// A node that imitates ours keeps its backlog in the queue that real nodes use, and so waits for
// receipts as they do. Only keepReporting calls these methods.

func (s *session) keepsBacklog() bool { return s.process != nil && s.packed.Load() }

// enqueue makes ranges due. Those that the node did not lead in the earlier era go first.
func (s *session) enqueue(earlier, now era, isDue func(i int) bool) {
	var wasLed map[int]bool
	if earlier != now {
		wasLed = map[int]bool{}
		for i := range s.led(s.index, earlier) {
			wasLed[i] = true
		}
	}
	for i := range s.led(s.index, now) {
		if !isDue(i) {
			continue
		}
		if s.isBusy(i) || s.isChanging(i) || (earlier != now && !wasLed[i]) {
			s.backlog.Add(i, reportqueue.Changed)
		} else {
			s.backlog.Add(i, reportqueue.Bulk)
		}
	}
}

// noteIfAllReported is called after each receipt.
func (s *session) noteIfAllReported() {
	if s.lastPack != 0 && !s.backlog.IsReady() && !s.backlog.AwaitsReceipt(s.lastPack) {
		s.reportedAfter.CompareAndSwap(0, int64(time.Since(s.floodAt)))
	}
}

// sendBacklog sends as much as the receipts allow.
func (s *session) sendBacklog(now era) error {
	for s.backlog.IsReady() {
		var reports []*pdpb.RegionHeartbeatRequest
		for i, urgency := range s.backlog.Take() {
			if report := s.report(i, now); report.Leader.StoreId == s.id() {
				s.backlog.Include(urgency)
				reports = append(reports, report)
			}
			if len(reports) == protocol.PackSize {
				break
			}
		}
		s.lastPack = s.backlog.Seal()
		pack := protocol.AskForReceipt(protocol.Pack(s.header, reports), s.lastPack)
		if err := s.send(pack); err != nil {
			return err
		}
	}
	return nil
}
