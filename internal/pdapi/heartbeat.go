package pdapi

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// maxSplitCount is how many regions one split may add.
	maxSplitCount = 1 << 14
	// linger keeps a stream open after its last report, for the rejections that are still to come.
	linger = 100 * time.Millisecond
)

// RegionHeartbeat takes a store's reports, and sends it commands and the reasons why reports were rejected.
// The stream ends with the term.
func (p *Placement) RegionHeartbeat(stream pdpb.PD_RegionHeartbeatServer) error {
	l, err := p.Service.Leader(stream.Context())
	if err != nil {
		return statusOf(err)
	}
	session := l.OpenSession(trust.CallerFrom(stream.Context()))
	// gRPC's Recv and Send return once this handler has, so neither can keep a stream beyond its term.
	ended := make(chan error, 2)
	go func() { ended <- receiveReports(stream, l, session) }()
	go func() { ended <- sendMessages(stream, l, session) }()
	defer session.Close()
	select {
	case err = <-ended:
		return err
	case <-session.Done():
		return statusOf(session.Err())
	}
}

func receiveReports(stream pdpb.PD_RegionHeartbeatServer, l *placement.Leader, session *placement.Session) error {
	for first := true; ; first = false {
		message, err := stream.Recv()
		if err == io.EOF {
			time.Sleep(linger)
			return nil
		} else if err != nil {
			return err
		}
		if err := checkClusterID(l.ClusterID(), message.Header); err != nil {
			return err
		}
		isFresh := fresh(l, message.Header)
		if first && !isFresh {
			session.TellFence()
		}
		err = pdext.Unpack(message, func(r atlas.Range) {
			r.Fresh = isFresh
			session.Report(r)
		})
		if err != nil {
			session.Reject(0, err)
		}
	}
}

func sendMessages(stream pdpb.PD_RegionHeartbeatServer, l *placement.Leader, session *placement.Session) error {
	for {
		message, err := session.Next()
		if err != nil {
			return statusOf(err)
		}
		out := &pdpb.RegionHeartbeatResponse{RegionId: uint64(message.Range)}
		if message.Command != nil {
			out = commandOf(message.Command)
		}
		out.Header = headerOf(l, message.Rejected)
		if err := stream.Send(out); err != nil {
			return err
		}
	}
}

// AskBatchSplit gives a store the IDs for the regions that a split will add, and for their peers.
func (p *Placement) AskBatchSplit(ctx context.Context, r *pdpb.AskBatchSplitRequest) (out *pdpb.AskBatchSplitResponse, err error) {
	out = new(pdpb.AskBatchSplitResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if r.SplitCount == 0 || r.SplitCount > maxSplitCount {
			return l.Confirmed(ctx, fmt.Errorf("%w: a split adds 1 to %d regions, not %d", placement.ErrInvalid, maxSplitCount, r.SplitCount))
		}
		parent := pdext.RangeOf(r.Region)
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
func (p *Placement) ReportBatchSplit(ctx context.Context, r *pdpb.ReportBatchSplitRequest) (*pdpb.ReportBatchSplitResponse, error) {
	header, err := p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.Regions) > maxSplitCount+1 {
			return l.Confirmed(ctx, fmt.Errorf("%w: a split adds at most %d regions", placement.ErrInvalid, maxSplitCount))
		}
		var parts []atlas.Range
		for _, region := range r.Regions {
			parts = append(parts, pdext.RangeOf(region))
		}
		return l.LearnSplit(ctx, parts)
	})
	return &pdpb.ReportBatchSplitResponse{Header: header}, err
}

// AskSplit is the older form of AskBatchSplit.
func (p *Placement) AskSplit(ctx context.Context, r *pdpb.AskSplitRequest) (*pdpb.AskSplitResponse, error) {
	batch, err := p.AskBatchSplit(ctx, &pdpb.AskBatchSplitRequest{Header: r.Header, Region: r.Region, SplitCount: 1})
	out := &pdpb.AskSplitResponse{Header: batch.Header}
	for _, ids := range batch.Ids {
		out.NewRegionId, out.NewPeerIds = ids.NewRegionId, ids.NewPeerIds
	}
	return out, err
}

// ReportSplit is the older form of ReportBatchSplit.
func (p *Placement) ReportSplit(ctx context.Context, r *pdpb.ReportSplitRequest) (*pdpb.ReportSplitResponse, error) {
	batch, err := p.ReportBatchSplit(ctx, &pdpb.ReportBatchSplitRequest{Header: r.Header, Regions: []*metapb.Region{r.Left, r.Right}})
	return &pdpb.ReportSplitResponse{Header: batch.Header}, err
}
