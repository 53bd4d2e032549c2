package coord

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
)

// OracleInterval is how often a node reads the oracle's time. It is the longest that a jump of the
// node's own steady clock goes uncorrected while the coordinator answers.
const OracleInterval = pdext.OracleInterval

// FollowOracle keeps a recent timestamp at hand, so that writes go on if the node is cut off.
func (c *Client) FollowOracle(ctx context.Context) {
	for {
		err := c.Issued.Refresh(ctx)
		if !machine.Sleep(ctx, maxRetryPause) {
			return
		}
		if err != nil {
			continue
		}
		select {
		case <-time.After(OracleInterval - maxRetryPause):
		case <-c.Issued.Marked():
		case <-ctx.Done():
			return
		}
	}
}

// timestamp takes one timestamp with PD's own call, so that it works under PD too.
func (c *Client) timestamp(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	leader := c.Leader()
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
