package safety

import (
	"testing"

	"github.com/tikv/client-go/v2/rawkv"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/stockclient"
)

// Two clusters give the same IDs and versions to ranges with different bounds.
func TestOneGuardOptionServesClientsOfTwoClusters(t *testing.T) {
	guard := stockclient.GuardRawRoutes()
	var clients []*rawkv.Client
	for _, bound := range []string{"b", "y"} {
		c := labtest.Start(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
		mustOperate(t, "pause", "--addr", c.AddrFlag())
		labtest.Await(t, func() error {
			_, err := labtest.Run(t, "range", "split", "--key", bound, "--addr", c.AddrFlag())
			return err
		})
		raw, err := rawkv.NewClientWithOpts(t.Context(), c.Addrs(), guard)
		labtest.Must(t, err)
		defer raw.Close()
		for _, key := range []string{"a", "m", "z"} {
			labtest.Await(t, func() error { return raw.Put(t.Context(), []byte(key), []byte("1")) })
		}
		clients = append(clients, raw)
	}
	for _, raw := range clients {
		if keys, _, err := raw.Scan(t.Context(), nil, nil, 10); err != nil || len(keys) != 3 {
			t.Errorf("a scan of three keys got %q and %v", keys, err)
		}
	}
}
