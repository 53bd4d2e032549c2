package uplink

import (
	"context"
	"log/slog"
	"sync"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
)

// MaxSplitsPlanned bounds the splits that are looking for a key or waiting for IDs. At the bound,
// the stream of commands is not read.
const MaxSplitsPlanned = 16

// sendReports feeds the stream to the coordinator. It starts with a digest or with every range, and
// goes no faster than the leader deals with the reports (package reportqueue).
func (s *session[R]) sendReports(ctx context.Context) error {
	if err := s.node.Call(ctx, (*reporter.Reporter[R]).BeginStream); err != nil {
		return err
	}
	isNamed := false
	for {
		var b reporter.Batch
		err := s.node.Call(ctx, func(p *reporter.Reporter[R]) { b = p.TakeBatch(isNamed) })
		if err != nil {
			return err // The event may still run, so its result must not be read.
		}
		isNamed = isNamed || b.NameSerial != 0
		for _, message := range b.Messages(s.Cluster) {
			if err := s.stream.Send(message); err != nil {
				return err
			}
		}
		select {
		case <-s.ReportsDue:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeCommands reads the coordinator's stream until it fails. No command is acknowledged: the
// coordinator sees in reports what was done, and repeats the rest.
func (s *session[R]) takeCommands(ctx context.Context) error {
	var splits splitter
	splits.running.SetLimit(MaxSplitsPlanned)
	defer splits.running.Wait()
	for {
		command, err := s.stream.Recv()
		if err != nil {
			return err
		}
		fence, _ := protocol.FenceOf(command.Header)
		if err := s.noteFence(ctx, fence); err != nil {
			return err
		}
		questions := protocol.CorroborationRequestsOf(command)
		switch news := newsIn[R](command, fence); {
		case news != nil:
			err = s.node.Post(ctx, news)
		case len(questions) > 0:
			err = s.node.Corroborate(ctx, questions)
		case command.SplitRegion != nil:
			splits.begin(command, func() {
				if err := s.node.Split(ctx, command); err != nil {
					slog.Debug("split refused", "node", s.ID, "range", command.RegionId, "why", err)
				}
			})
		default:
			err = s.node.Obey(ctx, command)
		}
		if err != nil {
			return err
		}
	}
}

// newsIn returns the event by which a Reporter takes a message, or nil if that is not for it.
func newsIn[R comparable](
	message *pdpb.RegionHeartbeatResponse, from model.Fence,
) func(*reporter.Reporter[R]) {
	if differing, answersDigest := protocol.DifferingOf(message); answersDigest {
		takesItems := protocol.InvitesItems(message)
		return func(p *reporter.Reporter[R]) { p.NoteDiffering(from, differing, takesItems) }
	}
	if unconfirmed, answersItems := protocol.UnconfirmedOf(message); answersItems {
		return func(p *reporter.Reporter[R]) { p.NoteUnconfirmed(from, unconfirmed) }
	}
	if protocol.DemandsChecks(message) {
		return func(p *reporter.Reporter[R]) { p.NoteChecksDemanded(from) }
	}
	if receipt := protocol.ReceiptOf(message); receipt != 0 {
		return func(p *reporter.Reporter[R]) { p.NoteReceipt(receipt) }
	}
	if wanted := protocol.WantedOf(message); len(wanted) > 0 {
		return func(p *reporter.Reporter[R]) { p.NoteWanted(wanted) }
	}
	if refusal := message.Header.GetError(); refusal != nil {
		return func(p *reporter.Reporter[R]) { p.NoteRejected(message.RegionId, refusal.Message) }
	}
	return nil
}

// splitter runs splits beside the stream.
type splitter struct {
	running errgroup.Group
	// searching has the IDs of the ranges in which a key to split at is being looked for. That can
	// take longer than the coordinator waits before it repeats the command.
	searching sync.Map
}

func (s *splitter) begin(command *pdpb.RegionHeartbeatResponse, split func()) {
	searches := len(command.SplitRegion.Keys) == 0
	if searches {
		if _, isRepeat := s.searching.LoadOrStore(command.RegionId, true); isRepeat {
			return
		}
	}
	s.running.Go(func() error {
		if searches {
			defer s.searching.Delete(command.RegionId)
		}
		split()
		return nil
	})
}
