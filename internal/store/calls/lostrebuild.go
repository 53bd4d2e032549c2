package calls

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// CheckRebuildIsKnown keeps a node away from a generation that has forgotten a rebuild in which it
// took part. That happens only if an operator named all its survivors as switched off, and this one
// has been started after all. The nodes that the rebuild gave up may be serving its keys again, so
// it must get no lease and report no range.
func CheckRebuildIsKnown(ctx context.Context, c *coord.Leader, node, ballot uint64) error {
	if ballot == 0 || c.Fence.Generation <= 1 {
		return nil
	}
	request := &pdpb.GetStoreRequest{Header: c.Header(), StoreId: node}
	answer, err := coord.Call(ctx, c.PD.GetStore, request)
	isUnlisted := errors.Is(err, coord.ErrRefused) || errors.Is(err, coord.ErrNotBootstrapped)
	if answer == nil || (err != nil && !isUnlisted) {
		return err
	}
	if known, says := pdext.KnownRebuildIn(answer.XXX_unrecognized); says && known < ballot {
		return fmt.Errorf("node %d took part in a `meridian range recover` that was forgotten "+
			"when it was named in --disk-lost, so it serves nothing: start it on an empty "+
			"directory, or to keep its data instead, see docs/recovery.md", node)
	}
	return nil
}
