package stock

import (
	"context"
	"fmt"

	pd "github.com/tikv/pd/client"
)

// laidOut is how the ranges of a laid-out cluster begin, by their number.
const laidOut = "k%08d"

// Spread is n ascending prefixes for transactional keys, spaced evenly over the laid-out ranges.
// It needs the client of a txnkv.Client, which decodes bounds.
func Spread(ctx context.Context, routes pd.Client, n int) ([]string, error) {
	last, err := routes.GetRegion(ctx, fmt.Appendf(nil, laidOut, 99_999_999))
	if err != nil {
		return nil, err
	}
	if last == nil || last.Meta == nil {
		return nil, fmt.Errorf("the cluster has no ranges yet: start its storage nodes")
	}
	var highest int
	fmt.Sscanf(string(last.Meta.StartKey), laidOut, &highest) // A cluster that was not laid out leaves it 0.
	prefixes := make([]string, n)
	for i := range prefixes {
		prefixes[i] = fmt.Sprintf(laidOut+"/%04d", i*(highest+1)/n, i)
	}
	return prefixes, nil
}
