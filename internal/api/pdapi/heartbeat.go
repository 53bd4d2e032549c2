package pdapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// maxSplitCount is how many regions one split may add.
	maxSplitCount = 1 << 14
	// drainTime keeps a stream open after the store's last report. Reports are processed
	// asynchronously, so a rejection may still have to be sent.
	drainTime = 100 * time.Millisecond
)

// RegionHeartbeat receives a store's reports of its ranges. It sends the store commands, and the
// reasons why any reports were rejected. The stream ends with the leader's term.
func (p *Placement) RegionHeartbeat(stream pdpb.PD_RegionHeartbeatServer) error {
	l, err := p.Service.Leader(stream.Context())
	if err != nil {
		return statusOf(err)
	}
	session := l.OpenSession(trust.CallerFrom(stream.Context()))
	// Recv and Send block, and only the handler's return interrupts them. So they run in goroutines
	// of their own, and the handler returns as soon as the term ends.
	ended := make(chan error, 2)
	go func() { ended <- p.receiveReports(stream, l, session) }()
	go func() { ended <- sendMessages(stream, l, session) }()
	defer session.Close()
	select {
	case err = <-ended:
		return err
	case <-session.Done():
		return statusOf(session.Err())
	}
}

// receiveReports feeds a stream's messages to the session. Besides reports, a message may carry
// answers to the leader's questions, or a digest. Package pdext describes both.
func (p *Placement) receiveReports(
	stream pdpb.PD_RegionHeartbeatServer, l *placement.Leader, session *placement.Session,
) error {
	signatures := rate.NewLimiter(maxSignaturesPerS, maxSignaturesPerS)
	ahead := newReadAhead(&p.readAheadBytes)
	defer ahead.close()
	for first := true; ; first = false {
		message, err := stream.Recv()
		if err == io.EOF {
			ahead.now(func() { time.Sleep(drainTime) })
			return nil
		} else if err != nil {
			return err
		}
		if err := checkClusterID(l.ClusterID(), message.Header); err != nil {
			return err
		}
		if err := checkFields(message); err != nil {
			session.Reject(rangemap.RangeID(message.Region.GetId()), err)
			continue
		}
		isFresh := knewFence(l, message.Header)
		if first && !isFresh {
			session.TellFence()
		}
		node, answers, err := protocol.AnswersOf(message)
		if node != 0 {
			err = session.Answer(node, answers)
		}
		if err != nil {
			session.Reject(0, err)
		}
		node, unheard, err := protocol.UnheardOf(message)
		if node != 0 {
			err = session.TakeUnheard(node, unheard)
		}
		if err != nil {
			session.Reject(0, err)
		}
		if signed, found := protocol.SignedConfirmationOf(message); found && signatures.Allow() {
			// The sender has only passed it on, so a bad one is not held against the sender.
			if err := p.takeConfirmation(l, signed); err != nil {
				slog.Debug("ignored a confirmation", "why", err)
			}
		}
		packedBytes, isPack := protocol.PackedBytes(message)
		_, digest, err := protocol.DigestOf(message)
		if !isPack || digest != nil || err != nil {
			ahead.now(func() { takeReports(l, session, message) })
		} else if packedBytes > 0 || protocol.SerialOf(message) != 0 || protocol.HasItems(message) {
			// Any other field means nothing in a pack, and could take more memory than its size.
			pack := &pdpb.RegionHeartbeatRequest{
				Header: message.Header, XXX_unrecognized: message.XXX_unrecognized,
			}
			ahead.later(int64(pack.Size()), func() { takeReports(l, session, pack) })
		}
	}
}

// takeReports gives the session a message's digest and reports. It waits for room in the inbox.
func takeReports(
	l *placement.Leader, session *placement.Session, message *pdpb.RegionHeartbeatRequest,
) {
	if session.Err() != nil {
		return // The node makes up for it on its next stream.
	}
	isFresh := knewFence(l, message.Header)
	node, digest, err := protocol.DigestOf(message)
	// A digest counts only if the node made it after storing this leader's fence (promise P5).
	known, _ := protocol.KnownFence(message.Header)
	var needsChecks bool
	if isFresh && protocol.IsUnchecked(message.Header) {
		needsChecks = !session.TakesUnchecked()
	}
	mayConfirm := known == l.Fence() && !needsChecks
	if digest != nil && mayConfirm {
		err = session.ConfirmDigest(node, digest)
	}
	if err != nil {
		session.Reject(0, err)
	}
	node, items, err := protocol.ItemsOf(message)
	if items != nil && mayConfirm {
		err = session.ConfirmItems(node, items)
	}
	if err != nil {
		session.Reject(0, err)
	}
	err = protocol.Unpack(message, func(r rangemap.Range) {
		r.Fresh = isFresh && !needsChecks
		session.Report(r)
	})
	if err != nil {
		session.Reject(0, err)
	}
	if serial := protocol.SerialOf(message); serial != 0 {
		session.OweReceipt(serial)
	}
}

// maxSignaturesPerS bounds the checks of signatures that one stream can cause. A confirmation that
// is dropped is asked for again.
const maxSignaturesPerS = 50

func (p *Placement) takeConfirmation(l *placement.Leader, signed []byte) error {
	statement, signer, err := p.Identity.Verify(signed)
	if err != nil {
		return err
	}
	confirmed, err := pdext.DecodeConfirmation(statement)
	if err != nil {
		return err
	}
	return l.TakeConfirmation(signer, confirmed)
}

func sendMessages(
	stream pdpb.PD_RegionHeartbeatServer, l *placement.Leader, session *placement.Session,
) error {
	for {
		message, err := session.Next()
		if err != nil {
			return statusOf(err)
		}
		out := &pdpb.RegionHeartbeatResponse{RegionId: uint64(message.Range)}
		if message.Command != nil {
			out = commandOf(message.Command)
		}
		if len(message.CorroborationRequests) > 0 {
			protocol.SetCorroborationRequests(out, message.CorroborationRequests)
		}
		if message.Differing != nil {
			protocol.SetDiffering(out, *message.Differing)
			protocol.InviteItems(out)
		}
		if message.Unconfirmed != nil {
			protocol.SetUnconfirmed(out, *message.Unconfirmed)
		}
		if message.DemandsChecks {
			protocol.DemandChecks(out)
		}
		if message.Receipt != 0 {
			protocol.SetReceipt(out, message.Receipt)
		}
		if len(message.Wanted) > 0 {
			protocol.SetWanted(out, message.Wanted)
		}
		out.Header = headerOf(l, message.Rejected)
		if err := stream.Send(out); err != nil {
			return err
		}
	}
}

// AskBatchSplit gives a store the IDs for the regions that a split will add, and for their peers.
func (p *Placement) AskBatchSplit(
	ctx context.Context, r *pdpb.AskBatchSplitRequest,
) (out *pdpb.AskBatchSplitResponse, err error) {
	out = new(pdpb.AskBatchSplitResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if r.SplitCount == 0 || r.SplitCount > maxSplitCount {
			return l.Confirmed(ctx,
				fmt.Errorf("%w: a split adds 1 to %d regions, not %d",
					placement.ErrInvalid, maxSplitCount, r.SplitCount))
		}
		parent := protocol.RangeOf(r.Region)
		if err := l.MaySplit(trust.CallerFrom(ctx), parent); err != nil {
			return l.Confirmed(ctx, err)
		}
		next, err := l.AllocIDs(ctx, uint64(r.SplitCount)*uint64(1+len(parent.Replicas)))
		if err != nil {
			return err
		}
		for range r.SplitCount {
			ids := &pdpb.SplitID{NewRegionId: next}
			for next++; len(ids.NewPeerIds) < len(parent.Replicas); next++ {
				ids.NewPeerIds = append(ids.NewPeerIds, next)
			}
			out.Ids = append(out.Ids, ids)
		}
		return nil
	})
	return out, err
}

// ReportBatchSplit takes the regions that a split has left.
func (p *Placement) ReportBatchSplit(
	ctx context.Context, r *pdpb.ReportBatchSplitRequest,
) (*pdpb.ReportBatchSplitResponse, error) {
	header, err := p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.Regions) > maxSplitCount+1 {
			return l.Confirmed(ctx,
				fmt.Errorf("%w: a split adds at most %d regions",
					placement.ErrInvalid, maxSplitCount))
		}
		var parts []rangemap.Range
		for _, region := range r.Regions {
			parts = append(parts, protocol.RangeOf(region))
		}
		return l.LearnSplit(ctx, parts)
	})
	return &pdpb.ReportBatchSplitResponse{Header: header}, err
}

// AskSplit is the older form of AskBatchSplit.
func (p *Placement) AskSplit(
	ctx context.Context, r *pdpb.AskSplitRequest,
) (*pdpb.AskSplitResponse, error) {
	batch, err := p.AskBatchSplit(ctx, &pdpb.AskBatchSplitRequest{
		Header:     r.Header,
		Region:     r.Region,
		SplitCount: 1,
	})
	out := &pdpb.AskSplitResponse{Header: batch.Header}
	for _, ids := range batch.Ids {
		out.NewRegionId = ids.NewRegionId
		out.NewPeerIds = ids.NewPeerIds
	}
	return out, err
}

// ReportSplit is the older form of ReportBatchSplit.
func (p *Placement) ReportSplit(
	ctx context.Context, r *pdpb.ReportSplitRequest,
) (*pdpb.ReportSplitResponse, error) {
	batch, err := p.ReportBatchSplit(ctx, &pdpb.ReportBatchSplitRequest{
		Header:  r.Header,
		Regions: []*metapb.Region{r.Left, r.Right},
	})
	return &pdpb.ReportSplitResponse{Header: batch.Header}, err
}
