package drill

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// A running client-go looks up every node that it knows again every 15 s. If it meets a restored
// group before the node has registered again, it must not give the node up.
func TestClientGoKeepsANodeThatIsNewerThanTheBackup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	swap(t, c, "key", "", "old")
	file := backUp(t, c)
	newer, err := c.Add(cluster.Store)
	labtest.Must(t, err)
	labtest.Must(t, newer.Start())
	awaitNodes(t, c, 2)
	gateway, err := stock.Txn(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer gateway.Close()
	cache := gateway.GetRegionCache()
	knows := func() bool {
		for _, node := range cache.GetAllStores() {
			if node.GetAddr() == newer.Addr {
				return true
			}
		}
		return false
	}
	labtest.Await(t, func() error {
		if !knows() {
			return errors.New("client-go has not heard of the new node")
		}
		return nil
	})

	newer.Kill()
	wipe(t, c.Members...)
	restore(t, c, file, c.Members[0], "--ignore-store", newer.Addr)
	labtest.Must(t, c.Members[0].Start())
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
		if !knows() {
			t.Fatal("client-go has given the node up for good")
		}
	}
}
