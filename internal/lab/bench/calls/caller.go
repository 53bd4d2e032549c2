package calls

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Caller starts an idle group, and runs a blocking load on it at each share of busy time.
func Caller(
	ctx context.Context, config cluster.Config, plan load.BlockingPlan, busy []float64,
) (results []load.BlockingResult, err error) {
	err = onCluster(ctx, config, func(_ *cluster.Cluster, gateway *client.Client) error {
		plan.Ask = func(ctx context.Context) (uint64, error) {
			ts, err := gateway.Timestamp(ctx)
			return uint64(ts), err
		}
		for _, plan.Busy = range busy {
			result, err := load.RunBlocking(ctx, plan)
			if err != nil {
				return err
			}
			results = append(results, result)
			if result.Violations > 0 {
				return fmt.Errorf("an answer was wrong: %s", result.FirstViolation)
			} else if result.Errors > 0 {
				return fmt.Errorf("a call failed: %s", result.FirstError)
			}
		}
		return nil
	})
	return results, err
}
