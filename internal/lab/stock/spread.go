package stock

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
)

// laidOutKeyFormat gives the start key of a range from its number, in a cluster that was started
// with a layout (see cluster.Config.Ranges).
const laidOutKeyFormat = "k%08d"

// Spread returns n ascending prefixes for transactional keys, spaced evenly over the laid-out
// ranges. certs is a directory, or empty for plaintext.
func Spread(ctx context.Context, addrs []string, certs string, n int) ([]string, error) {
	router, err := Router(addrs, certs)
	if err != nil {
		return nil, err
	}
	defer router.Close()
	last, err := router.Locate(ctx, keycodec.Encode(fmt.Appendf(nil, laidOutKeyFormat, 99_999_999)))
	if err != nil {
		return nil, fmt.Errorf("%w: check that the storage nodes have started", err)
	}
	start, _, _ := keycodec.Decode(last.Start)
	var highest int
	// If the cluster has no layout, this fails and leaves highest at 0.
	fmt.Sscanf(string(start), laidOutKeyFormat, &highest)
	prefixes := make([]string, n)
	for i := range prefixes {
		prefixes[i] = fmt.Sprintf(laidOutKeyFormat+"/%04d", i*(highest+1)/n, i)
	}
	return prefixes, nil
}

// Router opens Meridian's own router.
func Router(addrs []string, certs string) (*client.Router, error) {
	var options []client.Option
	if certs != "" {
		loaded, err := client.LoadCertificates(certs)
		if err != nil {
			return nil, err
		}
		options = append(options, client.WithTLS(loaded.CoordinatorTLS()))
	}
	return client.NewRouter(addrs, options...)
}
