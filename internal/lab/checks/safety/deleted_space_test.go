package safety

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// An operator deletes 200 MB to free the disk, while a client writes a little elsewhere. The
// values are large, so their tombstones are too few to start a compaction.
func TestDeletingASpanGivesTheDiskSpaceBack(t *testing.T) {
	const (
		totalBytes = 200 << 20
		valueBytes = 100_000
	)
	s := startStorage(t, cluster.Config{Stores: 1, Ranges: 1})
	db := labtest.DBAs(t, s.Cluster, trust.Admin)
	ctx := t.Context()
	put := func() error { return db.Put(ctx, []byte("other"), []byte("v")) }
	labtest.Await(t, put)
	for first := 0; first < totalBytes/valueBytes; first += 20 {
		s.must(db.Update(ctx, func(change *txn.Txn) error {
			for row := first; row < first+20; row++ {
				value := make([]byte, valueBytes)
				rand.Read(value)
				change.Put(fmt.Appendf(nil, "%07d", row), value)
			}
			return nil
		}))
	}
	time.Sleep(10 * time.Second)
	before := s.Stores[0].Usage().DiskBytes
	_, err := db.DeleteSpan(ctx, []byte("0"), []byte("a"))
	s.must(err)
	now, err := db.Timestamp(ctx)
	s.must(err)
	_, err = db.GC(ctx, now)
	s.must(err)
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
