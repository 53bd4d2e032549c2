package safety

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// These helpers fill a range with as much data as a real one holds.

func rowKey(row int) []byte { return fmt.Appendf(nil, "row/%08d", row) }

// startWithRowRange starts three storage nodes that share the ranges [-inf, "row")
// and ["row", +inf).
func startWithRowRange(t *testing.T) (*storage, *txnkv.Client) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, AdmitsClientGo: true})
	s.mustRun("range", "split", "--key", "row")
	gateway, err := stock.Txn(labtest.Context(t), s.Addrs(), "")
	s.must(err)
	t.Cleanup(func() { gateway.Close() })
	labtest.Await(t, func() error { return putRows(t.Context(), gateway, []byte("other")) })
	return s, gateway
}

func putRows(ctx context.Context, gateway *txnkv.Client, keys ...[]byte) error {
	txn, err := gateway.Begin()
	if err != nil {
		return err
	}
	for _, key := range keys {
		if err := txn.Set(key, []byte("value")); err != nil {
			return err
		}
	}
	return txn.Commit(ctx)
}

func getRow(ctx context.Context, gateway *txnkv.Client, key []byte) error {
	txn, err := gateway.Begin()
	if err == nil {
		_, err = txn.Get(ctx, key)
	}
	return err
}

// rowValues appends a row's value.
type rowValues func(to []byte, row int) []byte

// fillRowRange gives every running storage node the rows that committed transactions would
// have left, with one version for each key. It stops the nodes and writes to their disks, which
// takes seconds where the client takes minutes.
func (s *storage) fillRowRange(gateway *txnkv.Client, rows int, values rowValues) {
	ts, err := gateway.GetTimestamp(s.t.Context())
	s.must(err)
	options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Logger = quietPebbleLogger{pebble.DefaultLogger}
	options.EnsureDefaults()
	dir := s.t.TempDir()
	var tables []string
	var writers errgroup.Group
	tableRows := rows/12 + 1
	for first := 0; first < rows; first += tableRows {
		path := filepath.Join(dir, fmt.Sprint(first))
		tables = append(tables, path)
		writers.Go(func() error {
			return writeRowTable(path, options, first, min(first+tableRows, rows), ts, values)
		})
	}
	s.must(writers.Wait())
	running := slices.DeleteFunc(slices.Clone(s.Stores), func(n *cluster.Node) bool {
		return !n.Running()
	})
	for _, n := range running {
		s.must(n.Stop())
	}
	for _, n := range running {
		var links []string
		for _, table := range tables {
			links = append(links, table+n.Name)
			s.must(os.Link(table, table+n.Name))
		}
		db, err := pebble.Open(filepath.Join(n.DataDir(), "current"), options.Clone())
		s.must(err)
		s.must(db.Ingest(s.t.Context(), links), db.Close(), n.Start())
	}
	s.leadRowsOnFirstNode()
	labtest.Await(s.t, func() error {
		return getRow(s.t.Context(), gateway, rowKey(rows-1))
	})
}

func writeRowTable(
	path string, options *pebble.Options, first, end int, ts uint64, values rowValues,
) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		options.MakeWriterOptions(0, options.FormatMajorVersion.MaxTableFormat()))
	version := kvrpcpb.MvccWrite{Type: kvrpcpb.Op_Put, StartTs: ts - 1}
	for row := first; row < end && err == nil; row++ {
		version.ShortValue = values(version.ShortValue[:0], row)
		key, _ := mvcc.Span(keycodec.Encode(rowKey(row)), nil)
		record, _ := version.Marshal()
		err = table.Set(binary.BigEndian.AppendUint64(append(key, 'v'), ^ts), record)
	}
	return errors.Join(err, table.Close())
}

type quietPebbleLogger struct{ pebble.Logger }

func (quietPebbleLogger) Infof(string, ...any) {}

func (s *storage) leadRowsOnFirstNode() {
	for _, n := range s.Stores {
		if n.Running() {
			_, err := labtest.Run(s.t, "ready", n.Addr, "--wait", "1m")
			s.must(err)
		}
	}
	for _, key := range []string{"other", "rows"} {
		labtest.Await(s.t, func() error {
			r, err := s.route(key)
			if err == nil && r.addr != s.Stores[0].Addr {
				_, err = s.run("range", "transfer", fmt.Sprint(r.region.Id), "--to", "1")
				err = fmt.Errorf("the first node does not lead %q yet: %v", key, err)
			}
			return err
		})
	}
}
