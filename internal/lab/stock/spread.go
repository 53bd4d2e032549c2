package stock

import (
	"context"
	"fmt"

	pd "github.com/tikv/pd/client"
)

// laidOutKeyFormat gives the start key of a range from its number, in a cluster that was started
// with a layout (see cluster.Config.Ranges).
const laidOutKeyFormat = "k%08d"

// Spread returns n ascending prefixes for transactional keys, spaced evenly over the laid-out
// ranges. routes must come from a txnkv.Client, because that one decodes the ranges' bounds.
func Spread(ctx context.Context, routes pd.Client, n int) ([]string, error) {
	last, err := routes.GetRegion(ctx, fmt.Appendf(nil, laidOutKeyFormat, 99_999_999))
	if err != nil {
		return nil, err
	}
	if last == nil || last.Meta == nil {
		return nil, fmt.Errorf("the cluster has no ranges yet: start its storage nodes")
	}
	var highest int
	// If the cluster has no layout, this fails and leaves highest at 0.
	fmt.Sscanf(string(last.Meta.StartKey), laidOutKeyFormat, &highest)
	prefixes := make([]string, n)
	for i := range prefixes {
		prefixes[i] = fmt.Sprintf(laidOutKeyFormat+"/%04d", i*(highest+1)/n, i)
	}
	return prefixes, nil
}
