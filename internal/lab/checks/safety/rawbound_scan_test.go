package safety

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

func TestTransactionalClientsCanWalkAcrossALongRawBound(t *testing.T) {
	knownbug.Expect(t, "raw-bound-scans", "failed to decode region range key")
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.mustRun("range", "split", "--key", "raw:accounts/5000")
	ctx := t.Context()
	txns, err := stock.Txn(ctx, s.Addrs(), "")
	s.must(err)
	defer txns.Close()
	labtest.Await(t, func() error {
		txn, err := txns.Begin()
		if err != nil {
			return err
		}
		s.must(txn.Set([]byte("a"), []byte("1")))
		s.must(txn.Set([]byte("z"), []byte("1")))
		return txn.Commit(ctx)
	})
	now, err := txns.GetTimestamp(ctx)
	s.must(err)
	found := ""
	keys, err := txns.GetSnapshot(now).Iter([]byte("a"), nil)
	for ; err == nil && keys.Valid(); err = keys.Next() {
		found += string(keys.Key())
	}
	if err != nil || found != "az" {
		t.Errorf("the scan found %q: %v", found, err)
	}
	if _, err := txns.GC(ctx, now); err != nil {
		t.Errorf("GC: %v", err)
	}
}
