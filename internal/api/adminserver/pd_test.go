package adminserver_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	pdhttp "github.com/tikv/pd/client/http"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/api/adminserver"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// expect asks until the answer is the one wanted, since an election may come between.
func expect(t *testing.T, what string, want any, ask func() (any, error)) {
	t.Helper()
	labtest.Await(t, func() error {
		got, err := ask()
		if err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		if !reflect.DeepEqual(got, want) {
			return fmt.Errorf("%s: got %v, want %v", what, got, want)
		}
		return nil
	})
}

// PD's own HTTP client is what pd-ctl and TiDB read these paths with.
//
//suite:smoke
func TestPDsClientReadsTheCluster(t *testing.T) {
	t.Parallel()
	const ranges = 2100 // More than one page.
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 3, Ranges: ranges})
	ctx := labtest.Context(t)
	id := awaitAllReported(t, c).Cluster
	stock.Hush()
	discovery, err := stock.PD(ctx, c.Addrs(), c.Certs(trust.Gateway))
	labtest.Must(t, err)
	defer discovery.Close()
	pd := pdhttp.NewClientWithServiceDiscovery("test", discovery.GetServiceDiscovery(),
		pdhttp.WithTLSConfig(c.Dialer().Identity.ClientTLS()))
	defer pd.Close()

	second := keycodec.Encode([]byte("k00000001"))
	fifth := keycodec.Encode([]byte("k00000004"))
	expect(t, "cluster", id, func() (any, error) {
		cluster, err := pd.GetCluster(ctx)
		return cluster.GetId(), err
	})
	expect(t, "leader", true, func() (any, error) {
		leader, err := pd.GetLeader(ctx)
		return leader.GetName() == labtest.Leader(t, c).Name, err
	})
	expect(t, "members", 3, func() (any, error) {
		members, err := pd.GetMembers(ctx)
		return len(orZero(members).Members), err
	})
	expect(t, "health", true, func() (any, error) {
		health, err := pd.GetHealthStatus(ctx)
		return len(health) == 3 && health[0].Health && health[1].Health && health[2].Health, err
	})
	expect(t, "stores", 3, func() (any, error) {
		stores, err := pd.GetStores(ctx)
		return len(orZero(stores).Stores), err
	})
	expect(t, "store", []any{c.Stores[1].Addr, "Up", int64(ranges)}, func() (any, error) {
		store, err := pd.GetStore(ctx, 2)
		return []any{
			orZero(store).Store.Address, orZero(store).Store.StateName,
			orZero(store).Status.RegionCount,
		}, err
	})
	expect(t, "region by key", fmt.Sprintf("%X", second), func() (any, error) {
		region, err := pd.GetRegionByKey(ctx, append(second, " /+%."...))
		return orZero(region).StartKey, err
	})
	expect(t, "region by ID", []any{fmt.Sprintf("%X", second), 3}, func() (any, error) {
		region, err := pd.GetRegionByID(ctx, 4)
		return []any{orZero(region).EndKey, len(orZero(region).Peers)}, err
	})
	for what, each := range map[string]struct {
		want int
		ask  func() (*pdhttp.RegionsInfo, error)
	}{
		"all": {ranges, func() (*pdhttp.RegionsInfo, error) { return pd.GetRegions(ctx) }},
		"of a span": {3, func() (*pdhttp.RegionsInfo, error) {
			return pd.GetRegionsByKeyRange(ctx, pdhttp.NewKeyRange(second, fifth), -1)
		}},
		"a few": {2, func() (*pdhttp.RegionsInfo, error) {
			return pd.GetRegionsByKeyRange(ctx, pdhttp.NewKeyRange(second, nil), 2)
		}},
		"none": {0, func() (*pdhttp.RegionsInfo, error) {
			return pd.GetRegionsByKeyRange(ctx, pdhttp.NewKeyRange(fifth, second), 2)
		}},
		"on a node": {ranges, func() (*pdhttp.RegionsInfo, error) {
			return pd.GetRegionsByStoreID(ctx, 1)
		}},
	} {
		expect(t, "regions, "+what, []int{each.want, each.want}, func() (any, error) {
			regions, err := each.ask()
			return []int{int(orZero(regions).Count), len(orZero(regions).Regions)}, err
		})
	}
	expect(t, "replicas", 3.0, func() (any, error) {
		config, err := pd.GetReplicateConfig(ctx)
		return config["max-replicas"], err
	})
	expect(t, "hot regions", true, func() (any, error) {
		hot, err := pd.GetHotWriteRegions(ctx)
		return hot != nil, err
	})

	// pd-ctl prints the other paths as they come.
	wildcards := strings.NewReplacer("{id}", "1", "{key...}", "k", "{state}", "down-peer")
	for _, pattern := range adminserver.Patterns() {
		if strings.HasPrefix(pattern, "GET /pd/api/v1/") {
			expect(t, pattern, []any{http.StatusOK, true}, func() (any, error) {
				code, body := send(t, c.Dialer(), c.Members[2].Addr, wildcards.Replace(pattern), "")
				return []any{code, json.Valid([]byte(body))}, nil
			})
		}
	}
}

func orZero[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
