package safety

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/rawkv"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// An operator deletes 200 MB to free the disk, while a client writes a little elsewhere. The
// values are large, so their tombstones are too few to start a compaction.
func TestDeleteRangeGivesTheDiskSpaceBack(t *testing.T) {
	const (
		totalBytes = 200 << 20
		valueBytes = 100_000
	)
	s := startStorage(t, cluster.Config{Stores: 1, Ranges: 1})
	stock.Hush()
	gateway, err := rawkv.NewClient(labtest.Context(t), s.Addrs(), config.Security{})
	s.must(err)
	defer gateway.Close()
	put := func() error { return gateway.Put(t.Context(), []byte("other"), []byte("v")) }
	labtest.Await(t, put)
	for row := 0; row < totalBytes/valueBytes; {
		var keys, values [][]byte
		for ; len(keys)*valueBytes < 2<<20; row++ {
			keys = append(keys, fmt.Appendf(nil, "%07d", row))
			values = append(values, make([]byte, valueBytes))
			rand.Read(values[len(values)-1])
		}
		s.must(gateway.BatchPut(t.Context(), keys, values))
	}
	time.Sleep(10 * time.Second)
	before := s.Stores[0].Usage().DiskBytes
	s.must(gateway.DeleteRange(t.Context(), []byte("0"), []byte("a")))
	for end := time.Now().Add(90 * time.Second); time.Now().Before(end); {
		if s.Stores[0].Usage().DiskBytes < min(before, totalBytes)/2 {
			return
		}
		s.must(put())
		time.Sleep(100 * time.Millisecond)
	}
	list, _ := s.run("range", "list")
	t.Fatalf("the disk held %d MB, and 90 s after all was deleted it holds %d MB:\n%s",
		before>>20, s.Stores[0].Usage().DiskBytes>>20, list)
}
