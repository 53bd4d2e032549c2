package torture

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/lab/checks/bank"
)

// leaveGCToTheCluster stops the bank's own collections. The bank then also audits snapshots on both
// sides of the safe point, each of which must be right or be refused.
func (r *run) leaveGCToTheCluster(ctx context.Context, config *bank.Config) error {
	config.Retain = 0
	config.LookBack = 2*r.GCLifetime + time.Minute
	return r.cluster.SetGCLifetime(ctx, r.GCLifetime)
}
