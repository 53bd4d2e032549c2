package clienttest

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/config"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// gRPC has a decompressor exactly if its package is linked. The lab's nodes cannot show this bug,
// because their program links client-go, and so that package too.
func TestAStorageNodeCanReadRequestsThatAreCompressed(t *testing.T) {
	root, err := labtest.Root()
	labtest.Must(t, err)
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "./cmd/meridian-store")
	list.Dir = root
	linked, err := list.Output()
	labtest.Must(t, err)
	if !strings.Contains(string(linked), "google.golang.org/grpc/encoding/gzip") {
		t.Error("meridian-store has no decompressor for gzip")
	}
}

func TestClientGoIsServedWithItsGzipOption(t *testing.T) {
	labtest.Heavy(t) // The option is set for the whole process.
	t.Cleanup(config.UpdateGlobal(func(c *config.Config) {
		c.TiKVClient.GrpcCompressionType = "gzip"
	}))
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 2, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	txns, err := stock.Txn(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer txns.Close()
	for _, size := range []int{1, 4 << 20} {
		key := []byte("k")
		value := bytes.Repeat([]byte("x"), size)
		txn, err := txns.Begin()
		labtest.Must(t, err)
		labtest.Must(t, txn.Set(key, value))
		labtest.Must(t, txn.Commit(ctx))
		reader, err := txns.Begin()
		labtest.Must(t, err)
		found, err := reader.Get(ctx, key)
		labtest.Must(t, err)
		if !bytes.Equal(found.Value, value) {
			t.Errorf("a value of %d bytes was read as one of %d", size, len(found.Value))
		}
	}
}
