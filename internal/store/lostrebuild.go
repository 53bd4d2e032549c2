package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/pdext"
)

// checkRebuildIsKnown keeps a node away from a generation that has forgotten a rebuild in which it
// took part. That happens only if an operator named all its survivors as switched off, and this one
// has been started after all. The nodes that the rebuild gave up may be serving its keys again, so
// it must get no lease and report no range.
func (c *leaderConn) checkRebuildIsKnown(ctx context.Context, node, ballot uint64) error {
	if ballot == 0 || c.fence.Generation <= 1 {
		return nil
	}
	request := &pdpb.GetStoreRequest{Header: c.header(), StoreId: node}
	answer, err := callPD(ctx, c.pd.GetStore, request)
	isUnlisted := errors.Is(err, errRefused) || errors.Is(err, errNotBootstrapped)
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
