package calls

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// FollowOracle keeps a recent timestamp at hand, so that writes go on if the node is cut off.
func (c *Client) FollowOracle(ctx context.Context) {
	for {
		err := c.Issued.Refresh(ctx)
		if !machine.Sleep(ctx, coord.MaxRetryPause) {
			return
		}
		if err != nil {
			continue
		}
		select {
		case <-time.After(pdext.OracleInterval - coord.MaxRetryPause):
		case <-c.Issued.Marked():
		case <-ctx.Done():
			return
		}
	}
}

// takeTimestamp uses PD's own call, so that it works under PD too.
func takeTimestamp(ctx context.Context, leader *coord.Leader) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, coord.CallTimeout)
	defer cancel()
	stream, err := leader.PD.Tso(ctx)
	if err != nil {
		return 0, err
	}
	if err := stream.Send(&pdpb.TsoRequest{Header: leader.Header(), Count: 1}); err != nil {
		return 0, err
	}
	answer, err := stream.Recv()
	if err != nil {
		return 0, err
	}
	millis := timestamp.At(answer.Timestamp.GetPhysical())
	return uint64(millis) + uint64(answer.Timestamp.GetLogical()), nil
}
