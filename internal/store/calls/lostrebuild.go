package calls

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// CheckRebuildIsKnown keeps a node away from a generation that has forgotten a rebuild in which it
// took part. That happens only if an operator named all its survivors as switched off, and this one
// has been started after all. The nodes that the rebuild gave up may be serving its keys again, so
// it must get no lease and report no range.
func CheckRebuildIsKnown(ctx context.Context, c *coord.Leader, node, ballot uint64) error {
	isForgotten, err := pdext.HasForgottenRebuild(ctx, c, node, ballot)
	if err != nil && !errors.Is(err, coord.ErrNotBootstrapped) {
		return err
	}
	if isForgotten {
		return fmt.Errorf("node %d took part in a `meridian range recover` that was forgotten "+
			"when it was named in --disk-lost, so it serves nothing: start it on an empty "+
			"directory, or to keep its data instead, see docs/recovery.md", node)
	}
	return nil
}
