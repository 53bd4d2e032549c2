package store

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// oracleInterval is how often a node reads the oracle's time. It is the longest that a jump of the
// node's own steady clock goes uncorrected while the coordinator answers.
const oracleInterval = pdext.OracleInterval

// followOracle keeps a recent timestamp at hand, so that writes go on if the node is cut off.
func (c *coordinator) followOracle(ctx context.Context) {
	for {
		err := c.issued.Refresh(ctx)
		if !machine.Sleep(ctx, maxRetryPause) {
			return
		}
		if err != nil {
			continue
		}
		select {
		case <-time.After(oracleInterval - maxRetryPause):
		case <-c.issued.Marked():
		case <-ctx.Done():
			return
		}
	}
}

// markIfLeading notes that r has just taken over keys, which another node may have served so far.
func (n *node) markIfLeading(r *replica) {
	if r.leads() {
		r.ledSince = n.coordinator.issued.Mark()
	}
}

// noteWatermarks takes those of a replica that is new here, or that has raised them.
func (n *node) noteWatermarks(marks mvcc.Watermarks) {
	n.highestTimestamp = max(n.highestTimestamp, marks.Newest)
	n.coordinator.issued.Stored(max(marks.Newest, marks.Horizon))
}

// timestamp takes one timestamp with PD's own call, so that it works under PD too.
func (c *coordinator) timestamp(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	leader := c.leader()
	stream, err := leader.pd.Tso(ctx)
	if err != nil {
		return 0, err
	}
	if err := stream.Send(&pdpb.TsoRequest{Header: leader.header(), Count: 1}); err != nil {
		return 0, err
	}
	answer, err := stream.Recv()
	if err != nil {
		return 0, err
	}
	millis := timestamp.At(answer.Timestamp.GetPhysical())
	return uint64(millis) + uint64(answer.Timestamp.GetLogical()), nil
}
